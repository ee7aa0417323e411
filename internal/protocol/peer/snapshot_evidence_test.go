package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// All witnesses are honest. Two held the command, lost their disks later and recovered it. The third never had it.
func TestWitnessThatLacksCommandDoesNotOutvoteUndatedListing(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, stale := f.addRelays(0), f.addPeer(wiredClass)
	station := f.addStation(cellularClass, relays...)
	f.settle()
	f.publishAt(f.newCommand(0), relays[0])
	f.Run(time.Hour)
	station.host.Offline = true
	f.restore(station, nil, relays[0], relays[1], stale)
	f.Run(time.Second)
	f.restore(relays[0], nil, relays[2])
	f.restore(relays[1], nil, relays[2])
	f.requireEndOfRecovery(time.Minute, relays[:2]...)
	station.host.Offline = false
	f.requireEndOfRecovery(2*time.Minute, station)
	f.requireActions(station, "sound")
}

// The same without a stale witness: the author's clock was 4 minutes ahead.
func TestIssueTimeDoesNotRepeatCommand(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	station := f.addStation(cellularClass, relays...)
	f.settle()
	f.publishAt(f.newCommand(4*time.Minute), relays[0])
	f.Run(time.Minute)
	station.host.Offline = true
	f.restore(station, nil, relays[0], relays[1])
	f.Run(time.Second)
	for _, w := range relays[:2] {
		w.setClock(0)
		f.restore(w, nil, relays[2])
	}
	f.requireEndOfRecovery(time.Minute, relays[:2]...)
	station.host.Offline = false
	f.requireEndOfRecovery(2*time.Minute, station)
	f.requireActions(station, "sound")
}

// The two witnesses that close the snapshot lost their disks after the publication, so only the third can date the command.
func TestFurtherWitnessDatesCommandThatTheQuorumCannot(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	station := f.addStation(cellularClass, relays...)
	f.settle()
	station.host.Offline = true
	f.restore(station, nil, relays...)
	f.Run(20 * time.Second)
	f.publishAt(f.newCommand(0), relays[2])
	f.Run(time.Minute)
	for _, w := range relays[:2] {
		f.restore(w, nil, relays[2])
	}
	f.requireEndOfRecovery(time.Minute, relays[:2]...)
	station.filterIncoming = func(l *link.Link, kind wire.Kind, _ []byte) bool {
		return kind != witness.KindListing || l.Address() != relays[2].host.Address || !station.Status(f.Now()).Witnesses.IsSnapshotOpen
	}
	station.host.Offline = false
	f.requireEndOfRecovery(2*time.Minute, station)
	f.requireActions(station, "sound again")
}

func TestSilentFirstNeighborsDoNotKeepSnapshotOpen(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	bootstrap := f.addPeer(wiredClass)
	relays := f.addRelays(1)
	f.settle()
	f.restore(bootstrap, nil)
	for range 8 {
		f.addPeer(wiredClass, bootstrap).filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			return kind != witness.KindListingRequest
		}
	}
	if f.Run(time.Minute); !bootstrap.Status(f.Now()).Witnesses.IsSnapshotOpen {
		t.Fatal("the snapshot closed without an answer")
	}
	for _, relay := range relays {
		f.restart(relay, bootstrap)
	}
	f.requireEndOfRecovery(2*time.Minute, bootstrap)
}

func TestOneAddressWithSeveralIdentitiesDoesNotCloseSnapshot(t *testing.T) {
	t.Parallel()
	f, station, witnesses := newWipedStation(t, 1)
	hostile := witnesses[0]
	for range 3 {
		stolen := f.addPeer(wiredClass)
		stolen.host.Offline = true
		config := hostile.config
		config.Index, config.State, config.Pinned = nil, nil, nil
		config.Certificate, config.DeviceKey = stolen.config.Certificate, stolen.config.DeviceKey
		f.startCore(hostile, config, nil)
		hostile.host.Offline = false
		f.Run(3 * time.Minute)
	}
	f.requireActions(station)
}

// The history has 75 commands a day. The new commands were signed up to 19 days before their publication.
func TestNewOrderWithOldIssueTimeWaitsOnlyForTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	for index := range 1500 {
		header := record.Header{Subject: "dose", OneShot: true, IssuedAt: credentials.Epoch - int64(index)*4*288_000}
		f.publishAt(f.keys.SignOrder(header, []byte{0xff}), relays...)
		f.Run(20 * time.Millisecond)
	}
	f.settle()
	station := f.addStation(uhfClass)
	f.restore(station, nil, relays...)
	f.RunUntil(time.Hour, func() bool { return !station.Status(f.Now()).Witnesses.IsSnapshotOpen })
	f.Run(10 * time.Second)
	var orders []credentials.Order
	for _, days := range []time.Duration{1, 3, 7, 19} {
		orders = append(orders, f.newCommand(-days*24*time.Hour))
		f.publishAt(orders[len(orders)-1], relays[0])
	}
	start := f.Now()
	for _, order := range orders {
		f.requireDelivery(order, time.Hour, station)
	}
	for index, order := range orders {
		if f.requireLive(order, time.Hour, station); f.Now()-start > liveDeadline {
			t.Errorf("order %d reached the consumer after %v", index, f.Now()-start)
		}
	}
}

// "close" is the bound of two recovering witnesses. The station's catch-up is slow, and it has "open" from elsewhere.
func TestBoundOfRecoveringWitnessStillSupersedes(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(40)
	station := f.addStation(cellularClass, relays...)
	f.settle()
	open := f.newAction("open", 0)
	f.publishAt(open, relays...)
	f.settle()
	f.publishAt(f.newAction("close", 0), relays...)
	f.settle()
	blockCatchUp := func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindReconcile }
	station.host.Offline = true
	for _, w := range relays[1:] {
		w.filterIncoming = blockCatchUp
		f.restore(w, nil, relays[0])
	}
	f.Run(20 * time.Second)
	f.publishAt(f.newOrder(100), relays...)
	f.Run(40 * time.Second)
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind.Protocol() == witness.KindListing.Protocol() || kind.Protocol() == wire.KindOverlay || kind.Protocol() == wire.KindChain
	}
	relays[0].filterOutgoing = func(l *link.Link, m *link.Message) bool { // Its further pages are delayed.
		listing, _ := witness.DecodeListing(m.Body)
		return m.Kind != witness.KindListing || l.Certificate().Serial != station.getSerial() || len(listing.Bound) > 0
	}
	f.restore(station, nil, relays...)
	station.host.Offline = false
	f.publishAt(open, station)
	f.Run(20 * time.Second)
	t.Logf("witness recovering %t, snapshot open %t", relays[1].IsRecovering(), station.Status(f.Now()).Witnesses.IsSnapshotOpen)
	relays[1].filterIncoming, relays[2].filterIncoming = nil, nil
	f.Run(3 * time.Minute)
	f.requireActions(station, "open", "close")
}

// The command is drafted a day early, and published 60 s after the station's start, while two witnesses still recover.
func TestNewCommandIsNotSkippedForALatePageOfAWipedWitness(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(3)
	station := f.addStation(cellularClass, relays...)
	f.settle()
	for _, w := range relays[1:] {
		w.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindReconcile }
		f.restore(w, nil, relays[0])
	}
	f.restore(station, nil, relays...)
	f.Run(time.Minute)
	f.publishAt(f.newCommand(-24*time.Hour), relays[0])
	f.Run(10 * time.Second)
	relays[1].filterIncoming, relays[2].filterIncoming = nil, nil
	f.requireEndOfRecovery(5*time.Minute, station)
	if len(station.actuator.actions) != 1 {
		t.Errorf("actions %q, expected the command", station.actuator.actions)
	}
}

// Regression: the answer of a recovering witness never counted as that of a recovered one while the snapshot was open,
// so the station waited for the witness that was offline.
func TestWitnessThatRecoversAfterItsAnswerClosesSnapshot(t *testing.T) {
	t.Parallel()
	for name, isMutual := range map[string]bool{"station": false, "witness of its witness": true} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			witnesses := f.addRelays(0)
			intact, wiped, offline := witnesses[0], witnesses[1], witnesses[2]
			station := f.addStation(wiredClass, witnesses...)
			f.settle()
			for _, order := range []credentials.Order{f.newAction("close", 0), f.newCommand(0)} {
				f.publishAt(order, witnesses...)
				f.requireDelivery(order, liveDeadline, station)
			}
			f.settle()
			setOffline(true, offline)
			isWithheld := true
			wiped.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return !isWithheld || kind != transfer.KindEnvelope }
			if wiped.setWitnesses(intact); isMutual {
				wiped.setWitnesses(intact, station)
			}
			f.restore(wiped, nil, intact)
			station.setWitnesses(witnesses...)
			f.restore(station, nil, witnesses...)
			station.actuator.actions = nil
			f.Run(20 * time.Second)
			f.requireOpenSnapshot(station, 1)
			isWithheld = false
			f.requireEndOfRecovery(2*time.Minute, wiped)
			f.requireEndOfRecovery(10*time.Second, station)
			f.requireActions(station, "close")
		})
	}
}
