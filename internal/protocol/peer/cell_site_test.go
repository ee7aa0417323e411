package peer

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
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

// The setpoint is also for the station, or its successor has a body, or the base knows the site only from its saved state.
func TestCellStationRelaysNoSetpointThatWasSupersededForItsSite(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"common setpoint", "large successor", "restarted base", "replay"} {
		t.Run(variant, func(t *testing.T) {
			f := newCellFleet(t, 27, 1, 2)
			station, base := f.stations[0], f.bases[0]
			pump := f.addStation(cellularClass, station)
			f.setGroups(pump, []string{"north"})
			f.restart(pump, station)
			f.restart(station, pump)
			f.requireServed(3*time.Minute, base, station)
			f.settle()
			north := record.Header{Subject: "gate", TargetGroups: []string{"north"}}
			f.publishAt(f.newAgedOrder(north, 0, "stop", 0), base)
			if f.settle(); variant == "restarted base" || variant == "replay" {
				f.blockStationLinks()
			}
			if variant == "restarted base" {
				f.restart(base)
				f.settle()
			}
			first, successorSize := north, 900
			if variant == "common setpoint" {
				first.TargetGroups = nil
			} else if variant != "restarted base" {
				successorSize = 20_000
			}
			f.isLost = func(p *testPeer, _ []byte) bool { return p == station }
			superseded := f.newAgedOrder(first, 0, "open", 900)
			f.publishAt(superseded, base)
			f.Run(3 * time.Second)
			f.publishAt(f.newAgedOrder(north, 0, "close", successorSize), base)
			if f.Run(4 * time.Second); variant == "replay" {
				f.restart(base)
			}
			f.isLost = nil
			f.requireDelivery(superseded, 2*time.Minute, pump)
			f.settle()
			f.requireActions(pump, "stop", "close")
		})
	}
}

func TestBroadcastNamesTheSuccessorsForTheSiteOfAStation(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 28, 1, 1)
	station := f.stations[0]
	pump := f.addStation(cellularClass, station)
	f.setGroups(pump, []string{"north"})
	f.restart(pump, station)
	f.settle()
	north := record.Header{Subject: "gate", TargetGroups: []string{"north"}}
	older := f.newAgedOrder(north, 0, "open", 0)
	f.Run(time.Second)
	isRepairAllowed := f.publishUnheard(station, f.newAgedOrder(north, 0, "close", 0))
	f.publishAt(older, f.witnesses[0])
	f.Run(5 * time.Second)
	*isRepairAllowed = true
	f.requireDelivery(older, time.Minute, pump)
	f.settle()
	f.requireActions(pump, "close")
}

func TestBodyForTheSiteDoesNotDelayAnOwnOrderOfAStation(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 29, 1, 1)
	station, base := f.stations[0], f.bases[0]
	valve := f.addStation(cellularClass, station)
	f.setGroups(valve, []string{"north"})
	f.restart(valve, station)
	f.restart(station, valve)
	f.requireServed(3*time.Minute, base, station)
	f.settle()
	f.isLost = func(*testPeer, []byte) bool { return true }
	own := f.newAgedOrder(record.Header{Subject: "gate"}, 0, "close", 0)
	f.publishAt(own, base)
	f.Run(time.Second)
	body := f.newAgedOrder(record.Header{Subject: "gate", TargetGroups: []string{"north"}}, 0, "open", 60_000)
	f.publishAt(body, base)
	f.Run(time.Second)
	f.isLost = nil
	if !f.RunUntil(5*time.Minute, func() bool { return station.orderSet.Contains(own.ID) }) {
		t.Fatal("the station lacks its order after 5 minutes")
	}
	var violation error
	if station.orderSet.Contains(body.ID) {
		violation = fmt.Errorf("the station has got its own order only after the %d bytes for its site", len(body.Payload))
	}
	knownbug.ExpectFailure(t, "B3601", violation)
}
