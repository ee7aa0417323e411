package reconcile

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

const silenceSeedCount = 3

// Regression: a slow peer waited most of a minute for a partner that had stopped.
func TestSlowPeerLeavesASilentPartnerAfterTwoTimeouts(t *testing.T) {
	orders := newOrders(12, credentials.Epoch, 1000, 512)
	for name, kind := range map[string]wire.Kind{"query": KindQuery, "request": transfer.KindRequest} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(silenceSeedCount) {
				f := newFleet(t, seed)
				slow := f.addNode(radio, nil)
				slow.host.Delay = 500 * time.Millisecond
				slow.dial(f.addNode(cellular, orders), f.addNode(cellular, orders))
				var stopped *link.Link
				hasAskedOther := false
				slow.filter = func(l *link.Link, message *link.Message) bool {
					if message.Kind == kind && stopped == nil {
						stopped, f.nodes[l.Certificate().Serial-1].host.Offline = l, true
					}
					hasAskedOther = hasAskedOther || message.Kind == kind && l != stopped
					return true
				}
				f.waitUntil(catchUpDeadline, "the first "+name+", and the other partner's digest", func() bool {
					for l, p := range slow.partners.All() {
						if stopped != nil && l != stopped && p.hasDigest {
							return true
						}
					}
					return false
				})
				start := f.Now()
				f.waitUntil(catchUpDeadline, "a "+name+" to the other partner", func() bool { return hasAskedOther })
				silence := f.Now() - max(start, min(stopped.UnansweredSince(), f.Now()))
				expectAtMost(t, "time without an acknowledgement", silence, 2*stopped.RetransmitTimeout()+100*time.Millisecond)
				slow.waitForOrders(1, start+20*time.Second-f.Now())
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
	sender.sendDigest(f.Now(), sender.partners.Get(l), StageProbe)
	f.Run(20 * time.Millisecond)
	f.LossRate = 0
	sender.accept(newOrders(1, credentials.Epoch, 1000, 128)...)
	sender.sendDigest(f.Now(), sender.partners.Get(l), StageProbe)
	f.waitUntil(time.Second, "the newer digest", func() bool { return p.digest.Count == 1 })
	if f.RunUntil(5*time.Second, func() bool { return p.digest.Count != 1 }) {
		t.Errorf("the partner's digest has count %d, expected it to remain 1", p.digest.Count)
	}
}
