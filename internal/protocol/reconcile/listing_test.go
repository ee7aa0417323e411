package reconcile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var narrowband = record.LinkClass{UplinkKbit: 20, DownlinkKbit: 25, MTU: 1280, Metered: true}

func (n *node) markUnsealed(orders []credentials.Order) {
	n.unsealed = map[record.OrderID]bool{}
	for _, order := range orders {
		n.unsealed[order.ID] = true
	}
}

// The seal refuses an order before any signature check, so anyone can create such orders and list them as the newest.
func TestUnsealedListingsDoNotStarveCatchUp(t *testing.T) {
	genuine, unsealed := newOrders(100, credentials.Epoch-day, 1000, 128), newOrders(600, credentials.Epoch, 1, 1000)
	for _, hostileCount := range []int{1, 3} {
		t.Run(fmt.Sprint(hostileCount, " hostile partners"), func(t *testing.T) {
			f := newFleet(t, 1)
			honest, returning := f.addNode(cellular, genuine), f.addNode(narrowband, nil)
			returning.markUnsealed(unsealed)
			for range hostileCount {
				returning.dial(f.addNode(cellular, unsealed))
			}
			f.waitUntil(time.Minute, "a listing", func() bool { return returning.transfer.CountListed() > 0 })
			returning.dial(honest)
			t.Logf("fetched in %v, with %d bytes", returning.waitForOrders(len(genuine), time.Minute), returning.host.ReceivedBytes)
		})
	}
}

// Honest peers hold unsealed orders too, after a rotation in another partition. A backoff for each would stop the catch-up.
func TestUnsealedOrdersDoNotSuspendTheOnlySources(t *testing.T) {
	sealed, unsealed := newOrders(100, credentials.Epoch-day, 1000, 128), newOrders(200, credentials.Epoch, 1, 128)
	for _, holderCount := range []int{1, 3} {
		t.Run(fmt.Sprint(holderCount, " holders"), func(t *testing.T) {
			f := newFleet(t, 1)
			returning := f.addNode(narrowband, nil)
			returning.markUnsealed(unsealed)
			for range holderCount {
				returning.dial(f.addNode(cellular, slices.Concat(sealed, unsealed)))
			}
			t.Logf("fetched in %v", returning.waitForOrders(len(sealed), catchUpDeadline))
		})
	}
}

// falsifyIssueTimes makes a digest or an answer claim that the newest orders were issued at about issuedAt.
func falsifyIssueTimes(message *link.Message, issuedAt int64) {
	switch message.Kind {
	case KindDigest:
		digest, _ := DecodeDigest(message.Body)
		digest.Until = issuedAt
		message.Body = digest.Encode()
	case KindAnswer:
		answer, _ := DecodeAnswer(message.Body)
		for index := range answer.Ranges[0].Entries {
			answer.Ranges[0].Entries[index].IssuedAt = issuedAt - int64(index)
		}
		message.Body = answer.Encode()
	}
}

// A partner lists genuine IDs with issue times beyond every honest digest, so that it seems to be their only holder.
// It then serves them slowly, or not at all.
func TestFalseIssueTimesDoNotExcludeHonestSources(t *testing.T) {
	for _, test := range []struct {
		name       string
		orderCount int
		isServing  bool
		timeout    time.Duration
	}{
		{"silent", 16, false, 10 * time.Second}, {"slow", 200, true, 20 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, orders := newFleet(t, 1), newOrders(test.orderCount, credentials.Epoch, 1, 1000)
			hostile, honest, returning := f.addNode(radio, orders), f.addNode(cellular, orders), f.addNode(cellular, nil)
			hostile.filter = func(_ *link.Link, message *link.Message) bool {
				const falseTime = credentials.Epoch + day
				if q := returning.activeQuery; message.Kind == KindAnswer && (q == nil || q.Ranges[0].Keys.To.IssuedAt <= falseTime) {
					return false // The false times would be outside the range.
				}
				falsifyIssueTimes(message, falseTime)
				return test.isServing || message.Kind != transfer.KindEnvelope
			}
			returning.dial(hostile)
			f.waitUntil(time.Minute, "a listing", func() bool { return returning.transfer.CountListed() > 0 })
			returning.dial(honest)
			t.Logf("fetched in %v", returning.waitForOrders(len(orders), test.timeout))
		})
	}
}

// After a short outage, each partner that claimed to be ahead and never answered cost five retransmission timeouts.
func TestSilentPartnerBrieflyDelaysAShortListing(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(30, credentials.Epoch, 1, 128)
	silent, honest, returning := f.addNode(cellular, orders), f.addNode(cellular, orders), f.addNode(cellular, nil)
	silent.filter = func(_ *link.Link, message *link.Message) bool { return message.Kind == KindDigest }
	returning.config.IsBlocked = func(l *link.Link) bool {
		return l.Certificate().Serial == honest.serial && returning.progress.queryCount == 0
	}
	silent.host.Delay = time.Second
	returning.dial(honest, silent)
	f.waitUntil(time.Minute, "the first query", func() bool { return returning.progress.queryCount == 1 })
	f.waitUntil(time.Second, "the second query", func() bool { return returning.progress.queryCount == 2 })
}
