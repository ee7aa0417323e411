package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
)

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
