package peer

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// storeOrderWithoutRunning leaves the order "open" pending on the station's disk, and takes the station offline.
func (s *site) storeOrderWithoutRunning(header record.Header) {
	s.station.actuator.isPaused = true
	s.publish(s.signOrder("open", header))
	setOffline(true, s.station)
}

// blockStationSessions leaves the station only the datagrams of its start.
func (s *site) blockStationSessions() {
	s.Filter = func(from, to *virtualnet.Host, datagram []byte) bool {
		return !session.IsInitiation(datagram) || from != s.station.host && to != s.station.host
	}
}

func TestOrderOnDiskThatWasCancelledDuringAnOutageDoesNotRun(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		header record.Header
		// uplinkDelay is the time from the start until the station can send.
		uplinkDelay time.Duration
		// sessionDelay is the further time for which it reaches only the witnesses' datagrams.
		sessionDelay time.Duration
	}{
		"setpoint":                        {record.Header{}, 0, 0},
		"command":                         {record.Header{OneShot: true}, 0, 0},
		"setpoint and a late session":     {record.Header{}, 0, 3 * time.Second},
		"command and a late session":      {record.Header{OneShot: true}, 0, 3 * time.Second},
		"setpoint and a late uplink":      {record.Header{}, 3 * time.Second, 0},
		"command and a far later uplink":  {record.Header{OneShot: true}, time.Minute, 0},
		"expiring setpoint, later uplink": {record.Header{ExpiresAt: time.Hour.Milliseconds()}, time.Minute, 0},
	} {
		for seed := range uint64(siteSeedCount) {
			t.Run(fmt.Sprint(name, "/seed ", seed), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, seed, cellularClass)
				s.storeOrderWithoutRunning(test.header)
				s.publish(s.signOrder("", record.Header{Tombstone: true}))
				s.restartStation()
				s.station.actuator.isPaused = false
				s.Run(test.uplinkDelay)
				setOffline(false, s.station)
				s.blockStationSessions()
				s.Run(test.sessionDelay)
				s.Filter = nil
				s.expectActions(2 * time.Minute)
			})
		}
	}
}

func TestOrderOnDiskWaitsForTheCatchUpOnlyForALimitedTime(t *testing.T) {
	for name, test := range map[string]struct {
		disturb func(*site)
		timeout time.Duration
	}{
		"undisturbed":  {func(*site) {}, fence.MinWaitTime - time.Second},
		"no witnesses": {func(s *site) { s.hideWitnesses(s.witnesses...) }, fence.MinWaitTime + 3*time.Second},
		"cut off":      {func(s *site) { setOffline(true, s.station) }, fence.MinWaitTime + time.Second},
		"no sessions":  {(*site).blockStationSessions, fence.MaxWaitTime},
	} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.storeOrderWithoutRunning(record.Header{})
				setOffline(false, s.station)
				test.disturb(s)
				s.restartStation()
				s.station.actuator.isPaused = false
				s.expectActions(test.timeout, "open")
			})
		})
	}
}

// pausedNode keeps the first datagrams of a pause, as the socket of a stopped process does.
type pausedNode struct {
	frozenNode
	queue []backloggedDatagram
	// isFull makes it drop further datagrams.
	isFull bool
}

func (n *pausedNode) HandlePacket(now time.Duration, from netip.AddrPort, data []byte) {
	if !n.isFull {
		n.queue = append(n.queue, backloggedDatagram{now, from, slices.Clone(data)})
	}
}

func TestOrderInTheSocketOfAPausedStationDoesNotRunAfterItsCancellation(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("half")
		node, socket := s.station.host.Node, new(pausedNode)
		s.station.host.Node = socket
		s.requirePublication(s.relay, s.signOrder("open", record.Header{}).File, nil)
		s.Run(5 * time.Second)
		socket.isFull = true
		s.requirePublication(s.relay, s.signOrder("", record.Header{Tombstone: true}).File, nil)
		s.Run(10 * time.Second)
		s.station.host.Node = node
		for _, queued := range socket.queue {
			s.station.HandleQueuedPacket(s.Now(), queued.from, queued.data, starts.Arrival{Delay: s.Now() - queued.dueAt})
		}
		// The cancellation is behind a backlog, so the answers to the start come first.
		s.Filter = func(_, to *virtualnet.Host, datagram []byte) bool {
			return to != s.station.host || session.IsSignal(datagram, byte(starts.KindAnswer))
		}
		s.Run(8 * time.Second)
		s.Filter = nil
		s.expectActions(time.Minute, "half")
	})
}
