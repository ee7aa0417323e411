package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/broadcast"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

// dropRequests extends p's outgoing filter, so that only probes show which relays are running.
func dropRequests(p *testPeer) {
	filter := p.filterOutgoing
	p.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		return filter(l, message) && message.Kind != broadcast.KindRequest
	}
}

// Whatever stops a feeder may stop other relays just after their last announcement. Each cost a round trip as the next feeder.
func TestPacketInFlightDoesNotAnswerASuccessorProbe(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newServedFleet(t, seed, class)
		others := f.listOtherRelays()
		dropRequests(f.target)
		f.feeder.host.Offline = true
		order := f.publishOrders(1, 128, others[2:]...)[0]
		f.Run(100 * time.Millisecond)
		f.publishAt(order, others[:2]...) // so they are the last to be heard
		f.Run(time.Millisecond)
		others[0].host.Offline, others[1].host.Offline = true, true
		if f.waitForNextFeeder(); f.feeder.host.Offline {
			t.Errorf("the next feeder is stopped relay %d, expected one of the 3 running ones", f.feeder.getSerial())
		}
		f.requireDelivery(order, liveDeadline, f.target)
	})
}

func TestSuccessorIsNotChosenBeforeItsProbeCanReturn(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newServedFleet(t, seed, class)
		others := f.listOtherRelays()
		dropRequests(f.target)
		f.feeder.host.Offline = true
		order := f.publishOrders(1, 128, others[0])[0]
		f.Run(time.Millisecond)
		others[0].host.Offline = true
		f.Run(100 * time.Millisecond)
		f.publishAt(order, others[1:]...)
		if f.waitForNextFeeder(); f.feeder.host.Offline {
			t.Errorf("the next feeder is stopped relay %d, expected one of the 4 running ones", f.feeder.getSerial())
		}
		f.requireDelivery(order, liveDeadline, f.target)
	})
}
