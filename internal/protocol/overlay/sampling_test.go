package overlay

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

var routerClass = record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 8000, MTU: 1280}

// newDescriptor returns a public relay at an address that the test fleets do not route.
func newDescriptor(serial uint32) descriptor {
	host := netip.AddrFrom4([4]byte{198, 18, byte(serial >> 8), byte(serial)})
	return descriptor{address: netip.AddrPortFrom(host, 7400), serial: serial, stratum: stratumPublic}
}

func newTestRegistry(limit int) *registry {
	return &registry{limit: limit, computeRank: new(addressBook).computeRank, random: rand.New(rand.NewPCG(1, 2))}
}

// Peer stores have grown without bound, and lost their working contacts, when a neighbor advertised endless records.
func TestEndlessPeerRecordsKeepBookBoundedAndContactsIntact(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(40, newGroup("peer", 16, 1, cellularLink)))
	f.runUntil(0)
	victim := f.nodes[5]
	known, attacker := slices.Clone(victim.book.candidates), victim.chosen[0]
	var serials []uint32
	for _, c := range known {
		if c.failureCount == 0 {
			serials = append(serials, c.serial)
		}
	}
	reply := answer{observed: victim.getAddress(), population: maxPopulation, descriptors: make([]descriptor, maxDescriptorCount)}
	for serial := uint32(1000); serial < 1_001_000; {
		for index := range reply.descriptors {
			reply.descriptors[index] = newDescriptor(serial)
			reply.descriptors[index].stratum = stratum(serial) % stratumCount
			serial++
		}
		attacker.pendingQueryCount = 1 // the worst case: every answer counts as requested
		if err := victim.HandleMessage(f.getTime(), attacker.link, KindAnswer, reply.encode()); err != nil {
			t.Fatal(err)
		}
	}
	if added, limit := len(victim.book.candidates)-len(known), gossipQuota*int(stratumCount); added > limit {
		t.Errorf("entries from one neighbor: %d, expected at most %d", added, limit)
	}
	for _, serial := range serials {
		if victim.book.findCandidate(serial) == nil {
			t.Errorf("working contact %d was evicted", serial)
		}
	}
	victim.flush()
	f.runUntil(time.Minute)
	f.requireConnected(f.nodes)
	if size := len(victim.savedState); size > 2048 {
		t.Errorf("saved state size %d, expected at most 2048", size)
	}
}

func TestGossipCannotDisplaceOrRedirectWorkingEntries(t *testing.T) {
	book := addressBook{limits: poolLimits}
	limit := uint32(poolLimits[stratumPublic])
	for serial := range limit {
		book.addDescriptor(newDescriptor(serial), 1, true, int(limit))
	}
	for source := range uint32(1000) {
		redirected := newDescriptor(5000 + source)
		book.addDescriptor(redirected, 100+source, false, gossipQuota)
		redirected.serial = source % limit
		book.addDescriptor(redirected, 100+source, false, gossipQuota)
	}
	for serial := range limit {
		if c := book.findCandidate(serial); c == nil || c.address != newDescriptor(serial).address {
			t.Fatalf("entry %d is %+v after hostile gossip", serial, c)
		}
	}
	book.candidates[0].recordFailure(0)
	if book.addDescriptor(newDescriptor(9999), 7, false, gossipQuota) == nil {
		t.Error("gossip did not replace an entry that has failed")
	}
}

func TestRegistrySampleIgnoresRepeatedRegistration(t *testing.T) {
	for _, limit := range []int{500, 5000} {
		r := newTestRegistry(limit)
		isHostile := func(serial uint32) bool { return serial%5 == 0 }
		for round := range 20 {
			for serial := range uint32(2000) {
				if round == 0 || isHostile(serial) {
					r.register(0, newDescriptor(serial), nil, link.ConvertClass(routerClass))
				}
			}
		}
		hostileCount, totalCount := 0, 0
		for client := range uint32(300) {
			for _, d := range r.buildAnswer(0, 10_000+client, addressFamilies{}, sampleSizes).descriptors {
				hostileCount += int(encodeBool(isHostile(d.serial)))
				totalCount++
			}
		}
		if share := float64(hostileCount) / float64(totalCount); share < 0.15 || share > 0.25 || len(r.lists[stratumPublic].entries) > limit {
			t.Errorf("limit %d: hostile share %.3f, expected about 0.2; entry count %d", limit, share, len(r.lists[stratumPublic].entries))
		}
	}
}

func TestRegistryOmitsExpiredEntries(t *testing.T) {
	r := newTestRegistry(100)
	r.register(0, newDescriptor(1), nil, link.ConvertClass(routerClass))
	r.register(time.Hour, newDescriptor(2), nil, link.ConvertClass(routerClass))
	if sample := r.buildAnswer(registrationLifetime, 3, addressFamilies{}, sampleSizes).descriptors; len(sample) != 1 || sample[0].serial != 2 {
		t.Errorf("sample %+v, expected only serial 2", sample)
	}
}

func TestDescriptorThatContradictsCertificateIsDropped(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(2, newGroup("cone", 1, 0, cellularLink, "nat"), newGroup("router", 1, 1, cellularLink)))
	f.configure = func(_ int, config *Config) { config.Bootstrap = nil }
	f.runUntil(0)
	n, router := f.nodes[0], f.nodes[1]
	for _, d := range []descriptor{
		{address: router.getAddress(), serial: 77, stratum: stratumPublic},
		{address: router.getAddress(), serial: router.device.Certificate.Serial, stratum: stratumHub},
	} {
		n.learnDescriptor(f.getTime(), d, 9, false, gossipQuota)
		n.wakeAt(f.getTime())
		n.flush()
		f.runUntil(f.now + 20*time.Second)
		if c := n.book.findCandidate(d.serial); c != nil || len(n.chosen) > 0 {
			t.Errorf("descriptor %+v: book entry %+v, chosen link count %d, expected none", d, c, len(n.chosen))
		}
	}
}

func TestBanListIsBounded(t *testing.T) {
	var bans banSet[uint32]
	for serial := range uint32(3 * maxBanCount) {
		bans.add(time.Second, serial)
	}
	if len(bans.expiries) != maxBanCount || !bans.contains(time.Second, 3*maxBanCount-1) || bans.contains(time.Second, 0) {
		t.Errorf("ban count %d, expected the newest %d", len(bans.expiries), maxBanCount)
	}
}

func TestRemotePeerCannotAdvertiseLocalAddresses(t *testing.T) {
	source := netip.MustParseAddrPort("198.18.0.1:7400")
	for text, expected := range map[string]bool{
		"198.18.0.2:7400": true, "10.0.0.1:7400": true, "[2001:db8::1]:7400": true, "198.18.0.2:0": false, "127.0.0.1:53": false,
		"0.0.0.0:7400": false, "224.0.0.1:7400": false, "255.255.255.255:7400": false, "169.254.1.1:80": false,
	} {
		if actual := isUsableAddress(netip.MustParseAddrPort(text), source); actual != expected {
			t.Errorf("isUsableAddress(%s) = %v, expected %v", text, actual, expected)
		}
	}
}

// FuzzInput feeds one input to every decoder of a live overlay: link messages, signals and the saved state.
func FuzzInput(f *testing.F) {
	fleet := newFleet(f, newScenario(20, newGroup("public", 3, 1, cellularLink), newGroup("cone", 2, 0, cellularLink, "nat")))
	fleet.runUntil(0)
	n := fleet.nodes[0]
	translated := newDescriptor(9)
	translated.stratum, translated.rendezvous = stratumNAT, []netip.AddrPort{senderAddress}
	f.Add((&answer{observed: n.getAddress(), descriptors: []descriptor{newDescriptor(8), translated}}).encode())
	f.Add(appendAddresses([]byte{queryRegistry | querySample}, []netip.AddrPort{n.getAddress()}))
	f.Add(wire.AppendAddrPort(append(ping{}.appendTo([]byte{signalIntroduce}), 0, 0, 0, 4), n.getAddress()))
	f.Add(n.savedState)
	f.Fuzz(func(t *testing.T, input []byte) {
		now := fleet.getTime()
		n.HandleSignal(now, newDescriptor(1).address, input)
		for l, state := range n.links.All() {
			state.pendingQueryCount, state.isWelcomed, state.requestBudget = 1, false, wire.NewBudget(1, requestBurst)
			for kind := KindWelcome; kind <= KindPunch+1; kind++ {
				_ = n.HandleMessage(now, l, kind, input) // an error only closes the link
			}
			l.Cancel(KindAnswer, 0)
		}
		config := n.config
		config.SavedState, config.Endpoint = input, new(link.Endpoint)
		for _, o := range []*Overlay{n.Overlay, New(now, config)} {
			if len(o.book.candidates) > o.book.limits.getTotal() {
				t.Fatalf("book size %d, limit %d", len(o.book.candidates), o.book.limits.getTotal())
			}
		}
	})
}

func TestRegistrySurvivesRestart(t *testing.T) {
	t.Parallel()
	s := newMixedScenario()
	s.Groups[0].SeedCount = 1 // so that every relay registers at the same peer
	f := newFleet(t, s)
	f.runUntil(5 * time.Minute)
	seed := f.nodes[0]
	if seed.saver.saveAt != wire.Never {
		f.runUntil(seed.saver.saveAt + f.plan.Start)
	}
	expected := seed.getRegistry().buildAnswer(f.getTime(), 0, addressFamilies{}, sampleSizes).population
	seed.start()
	if actual := seed.getRegistry().buildAnswer(f.getTime(), 0, addressFamilies{}, sampleSizes).population; actual != expected || expected < 34 {
		t.Errorf("population %d after the restart, %d before, expected equal and at least 34 of the 36 relays", actual, expected)
	}
}
