package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// The tests of this file have a station get or release an order while its successor is already at the witnesses.

// withholdOrders starts or ends a time in which senders transfer no order to the station, as behind a backlog.
func (s *site) withholdOrders(isWithheld bool, senders ...*testPeer) {
	for _, p := range senders {
		p.filterOutgoing = func(l *link.Link, message *link.Message) bool {
			return !isWithheld || l.Certificate().Serial != s.station.getSerial() || message.Kind.Protocol() != wire.KindTransfer
		}
	}
}

// connectToLaggingNeighbor cancels an order that only a neighbor of the offline station has stored, and calls reconnect.
// The station then has the witnesses' datagrams, and no other link than one to that neighbor, which lacks the cancellation.
func (s *site) connectToLaggingNeighbor(header record.Header, reconnect func(neighbor *testPeer)) {
	s.LossRate = 0
	neighbor := s.addPeer(wiredClass, s.relay)
	s.restart(s.station, neighbor)
	s.settle()
	setOffline(true, s.station)
	s.Run(2 * time.Minute) // Its links fail.
	order := s.publish(s.signOrder("open", header))
	s.requireDelivery(order, liveDeadline, neighbor)
	setOffline(true, neighbor)
	s.requirePublication(s.relay, s.signOrder("", record.Header{Tombstone: true}).File, nil)
	s.Run(5 * time.Second)
	s.Filter = func(from, to *virtualnet.Host, datagram []byte) bool {
		if from == neighbor.host || to == neighbor.host {
			return from == s.station.host || to == s.station.host
		}
		return !session.IsInitiation(datagram) || from != s.station.host && to != s.station.host
	}
	for _, p := range append(slices.Clone(s.witnesses), s.relay) {
		if l := p.endpoint.FindLink(s.station.getSerial()); l != nil {
			l.Close(link.ReasonShutdown)
		}
	}
	s.Run(time.Second)
	setOffline(false, s.station, neighbor)
	reconnect(neighbor)
	s.requireDelivery(order, time.Minute, s.station)
}

func TestCancelledOrderOfALaggingNeighborDoesNotRunAfterAStart(t *testing.T) {
	for name, header := range map[string]record.Header{"setpoint": {}, "command": {OneShot: true}} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.connectToLaggingNeighbor(header, func(neighbor *testPeer) { s.restart(s.station, neighbor, s.relay) })
				s.Run(3 * time.Second)
				s.Filter = nil
				s.expectActions(time.Minute)
			})
		})
	}
}

func TestCancelledOrderOfALaggingNeighborDoesNotRunAfterAnOutage(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.connectToLaggingNeighbor(record.Header{}, func(neighbor *testPeer) {
			s.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
				return from != neighbor.host && to != neighbor.host || from == s.station.host || to == s.station.host
			}
			s.withholdOrders(true, s.witnesses...)
			s.withholdOrders(true, s.relay)
		})
		s.Run(time.Second)
		s.Filter = nil
		s.withholdOrders(false, s.peers...)
		s.expectActions(time.Minute)
	})
}

func TestOrderOfALaggingNeighborWaitsOnlyForALimitedTime(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.connectToLaggingNeighbor(record.Header{}, func(neighbor *testPeer) { s.restart(s.station, neighbor) })
		s.expectActions(decision.LowerOrderTimeout+2*time.Second, "open")
	})
}

func TestNewOrderDoesNotWaitForACheckpointAfterAStart(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		var source *testPeer
		s.connectToLaggingNeighbor(record.Header{}, func(neighbor *testPeer) {
			source = neighbor
			s.restart(s.station, neighbor)
		})
		s.Run(2 * time.Second)
		// It was drafted before the start.
		order := s.signOrder("on", record.Header{Subject: "pump", IssuedAt: -time.Minute.Milliseconds()})
		s.publishAt(order, source)
		s.requireDelivery(order, time.Second, s.station)
		s.expectActions(100*time.Millisecond, "on")
	})
}

func TestCarriedCommandThatWasCancelledDoesNotRunAtTheReconnection(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.LossRate = 0
		setOffline(true, s.station)
		s.restartStation()
		s.settle()
		command := s.publishCommand("flush")
		s.publishAt(command, s.station)
		s.publish(s.signOrder("", record.Header{Tombstone: true}))
		s.requireHeld(decision.StatusAwaitsTime)
		setOffline(false, s.station)
		s.blockStationSessions()
		if !s.RunUntil(5*time.Minute, func() bool { return s.getEvidence().IsConfirmed }) {
			s.t.Fatal("the witnesses have not confirmed the start in 5 minutes")
		}
		s.Run(time.Second)
		s.Filter = nil
		s.expectActions(2 * time.Minute)
	})
}

// adoptOmittedCommand lets a supplement for a command on the station's disk overtake all orders by 3 s.
func (s *site) adoptOmittedCommand(isCancelled bool) {
	s.LossRate, s.station.actuator.isPaused = 0, true
	setOffline(true, s.station)
	command := s.signOrder("flush", record.Header{OneShot: true})
	s.publishAt(command, s.station)
	s.rotateAt(s.relay)
	s.settle()
	setOffline(false, s.station)
	s.Run(3 * time.Minute)
	s.requireUnsealed(s.station, command, true)
	s.station.actuator.isPaused = false
	s.withholdOrders(true, s.peers...)
	if isCancelled {
		s.publishAt(s.signOrder("", record.Header{Tombstone: true}), s.relay)
	}
	s.Run(time.Second)
	s.requirePublication(s.relay, s.keys.Adopt(command.ID), nil)
	s.Run(3 * time.Second)
	s.requireUnsealed(s.station, command, false)
	s.withholdOrders(false, s.peers...)
}

func TestSupplementDoesNotReleaseACancelledCommand(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.adoptOmittedCommand(true)
		s.expectActions(time.Minute)
	})
}

func TestAdoptedCommandRunsAfterOneCheckpoint(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.adoptOmittedCommand(false)
		s.expectActions(2*time.Second, "flush")
	})
}

func TestOrderInTheTunnelOfAPausedStationDoesNotRunAfterItsCancellation(t *testing.T) {
	t.Parallel()
	f := newTunnelPath(t, 1)
	node, socket := f.station.host.Node, new(pausedNode)
	f.station.host.Node = socket
	f.publishAt(f.newAction("open", 0), f.source)
	f.Run(5 * time.Second)
	socket.isFull = true
	f.publishAt(f.newAction("close", 0), f.source)
	f.Run(15 * time.Second)
	f.station.host.Node = node
	for _, queued := range socket.queue {
		f.station.HandleTunneledPacket(f.Now(), queued.from, queued.data)
	}
	f.Filter = func(_, to *virtualnet.Host, _ []byte) bool { return to != f.station.host } // for longer than any wait
	f.Run(time.Minute)
	f.Filter = nil
	f.Run(3 * time.Minute)
	f.requireActions(f.station, "close")
}

func TestTunneledGatewayRelaysAnOrderWhoseNamesNeverCome(t *testing.T) {
	t.Parallel()
	f := newTunnelPath(t, 1)
	pump := f.addStation(cellularClass, f.station)
	f.restartStation(pump)
	f.settle()
	f.source.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		return message.OrderPrefix == 0 || message.Kind == transfer.KindEnvelope || message.Kind == transfer.KindPiece
	}
	f.setOutage(true)
	order := f.newAction("open", 0)
	f.publishAt(order, f.source)
	f.Run(3 * time.Second)
	f.setOutage(false)
	if f.Run(5 * time.Second); pump.orderSet.Contains(order.ID) {
		t.Error("the pump has the order 5 s after the outage, expected the gateway to hold it")
	}
	f.requireDelivery(order, 6*time.Second, pump)
}
