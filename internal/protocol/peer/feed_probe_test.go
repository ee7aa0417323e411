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
