package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// All witnesses are honest. Two held the command, lost their disks later and recovered it. The third never had it.
func TestWitnessThatLacksCommandDoesNotOutvoteUndatedListing(t *testing.T) {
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

func TestOneAddressWithSeveralIdentitiesDoesNotCloseSnapshot(t *testing.T) {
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
