package peer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func TestCellStationLeavesABaseWhoseSiteHasLostItsUplink(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 23, 2, 3)
	f.Run(3 * time.Minute)
	isAtSite := func(host *virtualnet.Host) bool { return host == f.bases[0].host || host.Group.IsValid() }
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		isOnChannel := from == f.bases[1].host && to.Group.IsValid() || from.Group.IsValid() && to == f.bases[1].host
		return isOnChannel || isAtSite(from) == isAtSite(to)
	}
	f.requireDelivery(f.publishOrder(100), 3*time.Minute, f.stations...)
}

func TestBaseDoesNotDialAStationThatItPins(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 24, 1, 1)
	station, base := f.stations[0], f.bases[0]
	f.restart(base, station)
	f.Run(2 * time.Minute)
	f.requireServed(time.Minute, base, station)
	joinCount := station.Status(f.Now()).Cell.Counters.Joins
	if f.Run(5 * time.Minute); station.Status(f.Now()).Cell.Counters.Joins != joinCount {
		t.Errorf("status %+v, expected no join after the first %d", station.Status(f.Now()).Cell, joinCount)
	}
}

func TestCellStationReconcilesWithPeersOfItsSite(t *testing.T) {
	t.Parallel()
	for _, isPinnedByStation := range []bool{true, false} {
		f := newCellFleet(t, 25, 1, 1)
		station, missed := f.stations[0], f.publishOrder(100)
		f.settle()
		f.requireDelivery(f.publishOrder(100), liveDeadline, station)
		f.settle()
		valve := f.addPeer(cellularClass, station)
		if isPinnedByStation {
			f.restart(station, valve)
		} else {
			station.SetLocalNetwork(f.Now(), overlay.LocalNetwork{SiteSubnets: []netip.Prefix{netip.PrefixFrom(valve.host.Address.Addr(), 32)}})
		}
		f.requireDelivery(missed, 2*time.Minute, valve)
	}
}

func TestReplayStartsWithTheOwnOrdersOfAStation(t *testing.T) {
	t.Parallel()
	const laterCount = 1100
	f := newCellFleet(t, 26, 1, 1)
	station, base := f.stations[0], f.bases[0]
	station.Shutdown(f.Now())
	f.Run(time.Second)
	station.host.Offline = true
	own := f.newAction("close", 0)
	f.publishAt(own, base)
	for range laterCount {
		f.Run(50 * time.Millisecond)
		f.publishAt(f.newAgedOrder(record.Header{Subject: "gate", TargetGroups: []string{"south"}}, 0, "open", 0), base)
	}
	f.Run(3 * time.Minute)
	station.host.Offline = false
	f.restart(station)
	f.requireDelivery(own, 20*time.Minute, station)
	if slices.Index(station.deliveries, own.ID) > laterCount/2 {
		t.Error("the station got most orders for other devices before its own")
	}
}
