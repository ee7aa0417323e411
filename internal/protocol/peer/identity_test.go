package peer

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func hasLink(from, to *testPeer) bool { return from.endpoint.FindLink(to.getSerial()) != nil }

// setIdentity restarts p with the certificate and key of device.
func (f *testFleet) setIdentity(p *testPeer, device credentials.Device, pinned ...*testPeer) {
	p.config.Certificate, p.config.DeviceKey, p.config.Link = device.Certificate, device.Key, device.Certificate.Link
	f.restart(p, pinned...)
}

// addConnectedRelays returns three wired peers that are each other's neighbors.
func (f *testFleet) addConnectedRelays() (relays []*testPeer) {
	for range 3 {
		relays = append(relays, f.addPeer(wiredClass, relays...))
	}
	return slices.Clip(relays)
}

// retireEnrollmentKey publishes a rotation at entry that keeps only the certificates of issued, and returns the old keys.
func (f *testFleet) retireEnrollmentKey(entry *testPeer, issued []*testPeer, sealed ...credentials.Order) *credentials.Network {
	previous, draft := f.keys, record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed...)}
	for _, p := range issued {
		draft.IssuedCertificates = append(draft.IssuedCertificates, p.config.Certificate)
	}
	var file *record.File
	f.keys, file = previous.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true, Draft: draft})
	f.requirePublication(entry, file, nil)
	return previous
}

// provokeBans makes hostile send a forged order to each of relays, and then stop.
func (f *testFleet) provokeBans(hostile *testPeer, relays []*testPeer) {
	f.t.Helper()
	// A token that a minted certificate's device key has not signed would close the link first.
	hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind.Protocol() != wire.KindWitness }
	for _, relay := range relays {
		f.restart(hostile, relay)
		f.Run(liveDeadline)
		pushEnvelope(hostile, relay, forgeSignature(f.newOrder(100)))
		if !f.RunUntil(liveDeadline, func() bool { return len(relay.banned) > 0 }) {
			f.t.Fatalf("peer %d did not ban the sender of a forged order", relay.getSerial())
		}
	}
	hostile.host.Offline = true
}

func TestMintedCertificateNeitherReplacesNorBansTheRealDevice(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addConnectedRelays()
	station, hostile := f.addPeer(cellularClass, relays...), f.addPeer(wiredClass)
	f.settle()
	template := *station.config.Certificate // with the station's serial number and DeviceKey
	template.LinkKey = hostile.config.Certificate.LinkKey
	minted, err := f.keys.Chain.IssueCertificate(template, f.keys.EnrollmentKey.Signer)
	if err != nil {
		t.Fatal(err)
	}
	original := relays[0].endpoint.FindLink(station.getSerial())
	f.setIdentity(hostile, credentials.Device{Certificate: minted, Key: hostile.config.DeviceKey})
	if f.provokeBans(hostile, relays); !original.IsOpen() {
		t.Error("the minted certificate closed the station's link")
	}
	f.restart(station, relays...)
	f.requireDelivery(f.publishNewOrder(relays[0]), liveDeadline, station)
}

func TestBanOfAStolenKeyDoesNotApplyToItsReplacement(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addConnectedRelays()
	stolen, replacement := f.addPeer(cellularClass), f.addPeer(cellularClass)
	f.provokeBans(stolen, relays)
	f.setIdentity(replacement, f.keys.Enroll(record.Certificate{Serial: stolen.getSerial(), Name: "replacement", Link: cellularClass}), relays...)
	f.requireDelivery(f.publishNewOrder(relays[0]), liveDeadline, replacement)
}

// retiredFleet has a leaf that has just restarted without the pages of a retired enrollment key. Its relays are offline.
type retiredFleet struct {
	*testFleet
	retired       *credentials.Network
	relays        []*testPeer
	leaf, hostile *testPeer
}

func newRetiredFleet(t *testing.T, seed uint64) retiredFleet {
	f := retiredFleet{testFleet: newTestFleet(t, seed)}
	f.relays = f.addConnectedRelays()
	f.leaf, f.hostile = f.addPeer(record.LinkClass{UplinkKbit: 250, DownlinkKbit: 1000, MTU: 1280}, f.relays...), f.addPeer(wiredClass)
	f.settle()
	f.retired = f.retireEnrollmentKey(f.relays[0], append(f.relays, f.leaf))
	f.requireDelivery(f.publishNewOrder(f.relays[0]), liveDeadline, f.leaf)
	f.hostile.config.Chain = f.keys.Chain
	for _, relay := range f.relays {
		relay.host.Offline = true
	}
	delete(f.leaf.states, "pages-2-2")
	f.restart(f.leaf, f.relays...)
	return f
}

func (f retiredFleet) requireDeliveryAfterOutage() {
	f.t.Helper()
	for _, relay := range f.relays {
		relay.host.Offline = false
	}
	f.requireDelivery(f.publishNewOrder(f.relays[0]), 2*time.Minute, f.leaf)
}

func TestRetiredEnrollmentKeyReadsNoOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newRetiredFleet(t, seed)
		f.hostile.states["pages-2-2"] = f.relays[0].states["pages-2-2"] // so that it accepts the leaf
		messageCounts := map[wire.Kind]int{}
		f.hostile.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			messageCounts[kind.Protocol()]++
			return kind != chain.KindPageRequest
		}
		f.setIdentity(f.hostile, f.retired.Enroll(record.Certificate{Serial: 2, Name: "minted", Link: meteredClass}), f.leaf)
		f.Run(10 * time.Second)
		f.requireDeliveryAfterOutage()
		if f.Run(time.Minute); len(f.hostile.deliveries) > 0 || len(messageCounts) != 1 || messageCounts[wire.KindChain] == 0 {
			t.Errorf("seed %d: the minted certificate got orders %v and messages %v, expected only chain messages", seed, f.hostile.deliveries, messageCounts)
		}
	}
}

func TestRetiredEnrollmentKeyCausesNoBan(t *testing.T) {
	t.Parallel()
	invalidPage := wire.AppendLengthPrefixed(binary.AppendUvarint([]byte{2, record.SetFirstRetirement}, 0), make([]byte, 32))
	for seed := range uint64(10) {
		f := newRetiredFleet(t, seed)
		for _, relay := range f.relays {
			f.setIdentity(f.hostile, f.retired.Enroll(record.Certificate{Serial: relay.getSerial(), Name: "minted", Link: wiredClass}), f.leaf)
			if f.RunUntil(5*time.Second, func() bool { return hasLink(f.hostile, f.leaf) }) {
				f.hostile.sendTo(f.leaf, link.Message{Kind: chain.KindPages, Body: invalidPage, Copies: 3})
				f.Run(time.Second)
			}
		}
		f.hostile.host.Offline = true
		f.requireDeliveryAfterOutage()
		if refusedCount := f.leaf.counters.MalformedMessages; len(f.leaf.banned) > 0 || refusedCount == 0 {
			t.Errorf("seed %d: bans %v after %d invalid pages, expected none after at least 1", seed, f.leaf.banned, refusedCount)
		}
	}
}
