package reconcile

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

const silenceSeedCount = 3

// A slow peer waited most of a minute for a partner that had stopped, since its other timeouts allow for queues and retransmissions.
func TestSlowPeerLeavesASilentPartnerAfterTwoTimeouts(t *testing.T) {
	orders := newOrders(12, credentials.Epoch, 1000, 512)
	for name, test := range map[string]struct {
		kind      wire.Kind
		isWaiting func(*partner) bool
	}{
		"query":   {KindQuery, func(p *partner) bool { return p.comparison != nil && p.comparison.query != nil }},
		"request": {KindRequest, func(p *partner) bool { return len(p.transfers) > 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(silenceSeedCount) {
				f := newFleet(t, seed)
				slow := f.addNode(radio, nil)
				slow.host.Delay = 500 * time.Millisecond
				slow.dial(f.addNode(cellular, orders), f.addNode(cellular, orders))
				var stopped *partner
				slow.filter = func(l *link.Link, message *link.Message) bool {
					if message.Kind == test.kind && stopped == nil {
						stopped, f.nodes[l.Certificate().Serial-1].host.Offline = slow.partners.Get(l), true
					}
					return true
				}
				f.waitUntil(catchUpDeadline, "the first "+name, func() bool { return stopped != nil })
				f.waitUntil(catchUpDeadline, "the timeout", func() bool { return !test.isWaiting(stopped) })
				silence := f.Now() - min(stopped.link.UnansweredSince(), f.Now())
				expectAtMost(t, "time without an acknowledgement", silence, 2*stopped.link.RetransmitTimeout()+100*time.Millisecond)
				slow.waitForOrders(len(orders), catchUpDeadline)
			}
		})
	}
}

// The retransmission of a lost digest arrived after a newer digest, and hid the orders that the newer one had revealed.
func TestRetransmittedDigestDoesNotReplaceANewerOne(t *testing.T) {
	f := newFleet(t, 1)
	f.LossRate = 0
	sender, receiver := f.addNode(cellular, nil), f.addNode(cellular, nil)
	sender.dial(receiver)
	f.Run(time.Minute)
	receiver.filter = func(*link.Link, *link.Message) bool { return false } // so that no reply causes a further digest
	l, p := sender.endpoint.FindLink(receiver.serial), receiver.partners.Get(receiver.endpoint.FindLink(sender.serial))

	f.LossRate = 1
	sender.SendDigest(f.Now(), l)
	f.Run(20 * time.Millisecond)
	f.LossRate = 0
	sender.accept(newOrders(1, credentials.Epoch, 1000, 128)...)
	sender.SendDigest(f.Now(), l)
	f.waitUntil(time.Second, "the newer digest", func() bool { return p.digest.Count == 1 })
	if f.RunUntil(5*time.Second, func() bool { return p.digest.Count != 1 }) {
		t.Errorf("the partner's digest has count %d, expected it to remain 1", p.digest.Count)
	}
}
