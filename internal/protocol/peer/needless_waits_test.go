package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// newThirdClockWait returns a station that holds caughtUp for a third clock, and its only witness that is up.
func newThirdClockWait(t *testing.T) (f *testFleet, station, remote *testPeer, caughtUp credentials.Order) {
	f = newTestFleet(t, 1)
	f.LossRate = 0
	witnesses := f.addClockedWitnesses(0, 0, 0)
	station = f.addClockedStation(0, witnesses...)
	station.setWitnesses(witnesses...)
	f.settle()
	setOffline(true, station)
	caughtUp = f.newExpiringOrder("caught up", time.Hour)
	f.publishAt(caughtUp, witnesses[0])
	f.Run(3 * time.Minute)
	setOffline(true, witnesses[1:]...)
	setOffline(false, station)
	f.restart(station, witnesses[0])
	f.requireDelivery(caughtUp, liveDeadline, station)
	return f, station, witnesses[0], caughtUp
}

// Regression: a later order of its subject overtook a command while the page of a new seal was on its way.
func TestMissingSealDoesNotHideAHoldWithATimeout(t *testing.T) {
	t.Parallel()
	f, station, remote, caughtUp := newThirdClockWait(t)
	_, rotation := f.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1})
	remote.PublishRotation(f.Now(), 0, rotation, chain.RotationOptions{AbandonsOrders: true})
	f.Run(time.Second)
	if assessment := station.assessOrder(caughtUp.ID); assessment.Hold != eligibility.HoldUnsealed || !assessment.HasHoldTimeout() {
		t.Errorf("assessment %+v, expected HoldUnsealed and a timeout", assessment)
	}
	if f.Run(liveDeadline); station.assessOrder(caughtUp.ID).HasHoldTimeout() {
		t.Errorf("assessment %+v after %v, expected the timeout to have passed", station.assessOrder(caughtUp.ID), liveDeadline)
	}
}

func TestLiveOrderDoesNotShareTheWaitOfOthersForAThirdClock(t *testing.T) {
	t.Parallel()
	f, station, remote, caughtUp := newThirdClockWait(t)
	live := f.newExpiringOrder("live", time.Hour)
	f.publishAt(live, remote)
	f.requireDelivery(live, time.Second, station)
	f.Run(time.Second)
	if holds := [2]eligibility.Hold{station.assessOrder(caughtUp.ID).Hold, station.assessOrder(live.ID).Hold}; holds[0] != eligibility.HoldClock || holds[1] == eligibility.HoldClock {
		t.Errorf("holds %v, expected HoldClock only for the order that came by catch-up", holds)
	}
}

// newDistantStation returns a station whose timeouts last seconds, and its only witness.
func newDistantStation(t *testing.T) (f *testFleet, station, remote *testPeer) {
	f = newTestFleet(t, 1)
	f.LossRate = 0
	remote, station = f.addClockedWitnesses(0)[0], f.addStation(narrowbandClass)
	station.setClock(0)
	station.host.Delay = 2 * time.Second
	f.restart(station, remote)
	f.Run(3 * time.Minute)
	if station.endpoint.FindLink(remote.getSerial()) == nil {
		t.Fatal("the station has no link to its witness")
	}
	return f, station, remote
}

func TestOutageCollectsNoRepetitionsOfAHeaderRequest(t *testing.T) {
	t.Parallel()
	f, station, remote := newDistantStation(t)
	l := station.endpoint.FindLink(remote.getSerial())
	requestCount := 0
	station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == successor.KindHeaderRequest {
			requestCount++
		}
		return true
	}
	setOffline(true, remote)
	station.successors.RequestHeader(station.now, l, 1)
	if f.Run(time.Minute); requestCount != 1 || !l.IsOpen() {
		t.Errorf("%d requests are queued, link open: %t; expected 1 on an open link", requestCount, l.IsOpen())
	}
}

func TestEndOfAnOutageEndsTheBackoffOfOtherLinks(t *testing.T) {
	t.Parallel()
	f, station, remote := newDistantStation(t)
	neighbor := f.addPeer(wiredClass, remote, station)
	f.Run(3 * time.Minute)
	l := station.endpoint.FindLink(remote.getSerial())
	setOffline(true, station)
	station.endpoint.ProbeAll()
	f.Run(50 * time.Second)
	timeoutCount := l.CountSilentTimeouts()
	f.RunUntil(time.Minute, func() bool { return l.CountSilentTimeouts() > timeoutCount })
	f.Run(time.Second / 2) // The probes of the new backoff are lost.
	setOffline(false, station)
	neighbor.endpoint.ProbeAll()
	if timeout := 3*station.host.Delay + time.Second/2; !f.RunUntil(timeout, l.IsResponsive) || !l.IsOpen() {
		t.Errorf("no answer from the witness %v after the outage, expected one within a round trip of the neighbor's packet", timeout)
	}
}
