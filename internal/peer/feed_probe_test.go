package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/broadcast"
	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/record"
)

// Whatever stops a feeder may stop other relays just after their last announcement. Each cost a round trip as the next feeder.
func TestPacketInFlightDoesNotAnswerASuccessorProbe(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newServedFleet(t, seed, class)
		others, trackFeeder := f.listOtherRelays(), f.target.filterOutgoing
		f.target.filterOutgoing = func(l *link.Link, message *link.Message) bool { // so that only probes show who is running
			return trackFeeder(l, message) && message.Kind != broadcast.KindRequest
		}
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

// Whatever stops a feeder may stop other relays just after their last announcement. Each cost a round trip as the next feeder.
func TestSuccessorIsNotChosenBeforeItsProbeCanReturn(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newServedFleet(t, seed, class)
		others, trackFeeder := f.listOtherRelays(), f.target.filterOutgoing
		f.target.filterOutgoing = func(l *link.Link, message *link.Message) bool { // so that only probes show who is running
			return trackFeeder(l, message) && message.Kind != broadcast.KindRequest
		}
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
