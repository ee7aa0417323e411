package session

import (
	"bytes"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"
)

// flood sends copies of one initiation with fresh indexes to a victim. It reads the victim's cookies
// directly, which models an attacker that has proven every address that it uses.
type flood struct {
	victim       *testNode
	template     []byte
	provesSource bool
	getSource    func(sequence int) netip.AddrPort
	sequence     int
}

func newFlood(fleet *testFleet, victim *testNode, getSource func(sequence int) netip.AddrPort) *flood {
	attacker := fleet.addNode()
	attacker.host.Offline = true
	attacker.dial(victim)
	return &flood{victim: victim, template: attacker.sent[0], provesSource: true, getSource: getSource}
}

func (f *flood) sendInitiations(now time.Duration, count int) {
	for range count {
		f.sequence++
		from := f.getSource(f.sequence)
		var cookie [cookieSize]byte
		if f.provesSource {
			cookie = f.victim.cookieMAC.computeCookie(now, from)
		}
		datagram := append(appendHeader(nil, typeInitiation, uint32(f.sequence)&indexMask), f.template[headerSize:len(f.template)-cookieSize-macSize]...)
		f.victim.HandleDatagram(now, from, f.victim.networkMAC.appendMAC(append(datagram, cookie[:]...), nil))
	}
	f.victim.sent = nil
}

// The flood replays a valid certificate, which is the most expensive initiation that an outsider can send.
func TestPeersJoinThroughAFloodedBootstrapPeer(t *testing.T) {
	const (
		tick                      = 20 * time.Millisecond
		fullJoinRate              = 5  // per tick: 250 a second
		floodPerTick              = 50 // 2,500 a second
		settlingTicks, joinsTicks = 200, 100
	)
	sharedHost := makeAddress(0, 0).Addr()
	cases := map[string]struct {
		getSource          func(sequence int) netip.AddrPort
		joinsPerTick       int
		isForged, isShared bool
	}{
		"100 proven addresses":         {getSource: func(n int) netip.AddrPort { return makeAddress(n%100, 1) }, joinsPerTick: fullJoinRate},
		"every port of 10 addresses":   {getSource: func(n int) netip.AddrPort { return makeAddress(n%10, n/10) }, joinsPerTick: fullJoinRate},
		"forged source addresses":      {getSource: func(n int) netip.AddrPort { return makeAddress(n, 1) }, isForged: true, joinsPerTick: fullJoinRate},
		"4 ports of the joiners' NAT":  {getSource: func(n int) netip.AddrPort { return makeAddress(0, n%4) }, isShared: true, joinsPerTick: 1},
		"every address of an IPv6 /56": {getSource: makeIPv6Address, joinsPerTick: fullJoinRate},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t, 0.2)
			fleet.useCountingDH = true
			var log bytes.Buffer
			victim := fleet.addNode(func(c *Config) { c.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
			attack := newFlood(fleet, victim, c.getSource)
			attack.provesSource = !c.isForged
			runTicks := func(tickCount int, step func()) (cpuShare float64) {
				victim.operationCount = 0
				for range tickCount {
					step()
					for range floodPerTick { // Evenly spaced: gaps between bursts would let any policy pass.
						attack.sendInitiations(fleet.Now(), 1)
						fleet.Run(tick / floodPerTick)
					}
				}
				return float64(victim.operationCount) * victim.config.PublicKeyCost.Seconds() / (time.Duration(tickCount) * tick).Seconds()
			}
			runTicks(settlingTicks/2, func() {})
			if share := runTicks(settlingTicks/2, func() {}); share > anonymousCPUShare+sharedCPUShare {
				t.Errorf("the flood alone takes %.1f%% of a core", 100*share)
			}
			var joiners []*testNode
			share := runTicks(joinsTicks, func() {
				for range c.joinsPerTick {
					joiner := fleet.addNode()
					if c.isShared {
						joiner.host.Address = netip.AddrPortFrom(sharedHost, uint16(1000+len(joiners)))
					}
					joiner.host.Delay += time.Duration(len(joiners)) * 7 * time.Microsecond
					joiner.dial(victim)
					joiners = append(joiners, joiner)
				}
			})
			runTicks(250, func() {})
			joinedCount := 0
			for _, joiner := range joiners {
				joinedCount += len(joiner.established)
			}
			t.Logf("%d of %d joined; CPU %.1f%%", joinedCount, len(joiners), 100*share)
			if joinedCount < len(joiners)*99/100 || share > 0.2 {
				t.Errorf("expected 99%% to join within 7 s, and at most 20%% CPU")
			}
			if lineCount := strings.Count(log.String(), "\n"); lineCount > 1 {
				t.Errorf("%d log lines, expected at most one summary", lineCount)
			}
		})
	}
}

func makeIPv6Address(sequence int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 7: byte(sequence), 14: byte(sequence >> 16), 15: byte(sequence >> 8)}), 1)
}

func TestFloodFromUnlimitedAddressesHasBoundedCostAndState(t *testing.T) {
	fleet := newTestFleet(t, 0)
	fleet.useCountingDH = true
	victim := fleet.addNode()
	attack := newFlood(fleet, victim, func(n int) netip.AddrPort { return makeAddress(n, 1) })
	const duration = 15 * time.Second
	for fleet.Now() < duration {
		attack.sendInitiations(fleet.Now(), 20)
		fleet.Run(20 * time.Millisecond)
	}
	if share := float64(victim.operationCount) * victim.config.PublicKeyCost.Seconds() / duration.Seconds(); share > 0.17 {
		t.Errorf("CPU share %.2f, limit 0.17", share)
	}
	if len(victim.sessions) != maxPendingCount {
		t.Errorf("%d pending sessions, expected the limit of %d", len(victim.sessions), maxPendingCount)
	}
	fleet.Run(2 * historyPeriod)
	fleet.connect(fleet.addNode(), victim)
	if a := &victim.admission; len(victim.sessions) != 1 || len(a.byAddress.current)+len(a.byAddress.previous)+len(a.byPrefix.previous) != 0 {
		t.Errorf("%d sessions and %d tracked addresses after the flood, expected 1 and 0", len(victim.sessions), len(a.byAddress.previous))
	}
}

func TestOneIdentityCannotKeepTheProvenBudget(t *testing.T) {
	budgets := newAdmission(70 * time.Microsecond)
	provenCount := 0
	for port := range 1000 {
		now, from := time.Duration(port)*10*time.Millisecond, makeAddress(1, port)
		granted := budgets.admitProven(now, from)
		budgets.recordSuccess(now, granted, from, 5)
		if granted == grantProven {
			provenCount++
		}
	}
	if expected := maxUnfinishedPerPrefix + maxSuccessesPerIdentity; provenCount != expected {
		t.Errorf("%d handshakes from the proven budget, expected %d", provenCount, expected)
	}
}

func TestCookieIsBoundToItsAddressAndExpires(t *testing.T) {
	secret, address := newAuthenticator([32]byte{1}), makeAddress(1, 1)
	cookie := secret.computeCookie(-time.Second, address)
	if !secret.verifyCookie(cookiePeriod-time.Second, address, cookie[:]) {
		t.Error("the cookie expired within one period")
	}
	if secret.verifyCookie(2*cookiePeriod, address, cookie[:]) || secret.verifyCookie(0, makeAddress(1, 2), cookie[:]) {
		t.Error("the cookie is valid after two periods, or for another port")
	}
}
