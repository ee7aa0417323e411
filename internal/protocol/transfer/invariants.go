package transfer

import (
	"errors"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// CheckInvariants recomputes every index and counter, and returns an error if one differs.
// Its cost is proportional to the state. The simulator and the tests call it between events.
func (t *Transfer) CheckInvariants() error {
	items := t.missing.listItems()
	problems := []error{t.checkMissingSet(items), t.server.cache.checkSize()}
	holderCounts, createdCounts, awaitedBytes := make(map[*neighbor][claimCount]int), make(map[*neighbor]int), 0
	for _, it := range items {
		problems = append(problems, t.checkItem(it))
		createdCounts[it.creator]++
		for _, r := range it.requests {
			if !r.isOverdue {
				awaitedBytes += r.getOpenCount() * r.getPacketCredit()
			}
		}
		for _, h := range it.holders {
			counts := holderCounts[h.neighbor]
			counts[h.claim]++
			holderCounts[h.neighbor] = counts
		}
	}
	for _, n := range t.neighbors {
		problems = append(problems, t.checkSource(n, holderCounts[n]))
		delete(holderCounts, n)
		if count := n.unverifiedCount + n.otherOfferCount; count != createdCounts[n] || n.unverifiedCount > maxOfferAllowance {
			problems = append(problems, fmt.Errorf("unverifiedCount is %d, expected %d within the allowance", count, createdCounts[n]))
		}
	}
	if awaitedBytes != t.window.awaitedBytes {
		problems = append(problems, fmt.Errorf("the window awaits %d bytes, expected %d", t.window.awaitedBytes, awaitedBytes))
	}
	if len(holderCounts) > 0 {
		problems = append(problems, fmt.Errorf("%d closed links are holders of missing orders", len(holderCounts)))
	}
	return errors.Join(problems...)
}

func (t *Transfer) checkMissingSet(items []*item) error {
	s := &t.missing
	listedCount, partialBytes := 0, 0
	for _, it := range items {
		if it.listing != nil {
			listedCount++
		}
		if it.body != nil {
			partialBytes += it.order.Header().PayloadSize
		}
	}
	isUnsorted := func(queue []*item) bool { return !slices.IsSortedFunc(queue, compareRanks) }
	switch {
	case len(items) != len(s.byPrefix), listedCount != len(s.listed):
		return fmt.Errorf("the queues have %d items with %d listings, and the indexes %d with %d",
			len(items), listedCount, len(s.byPrefix), len(s.listed))
	case slices.ContainsFunc(s.queues[:], isUnsorted), !slices.IsSortedFunc(s.listed, compareListings):
		return errors.New("a queue of the missing set is not sorted")
	case partialBytes != s.partialBytes, partialBytes > 2*maxPartialBytes:
		return fmt.Errorf("partialBytes is %d, expected %d and at most %d", s.partialBytes, partialBytes, 2*maxPartialBytes)
	case len(items) > 0 && min(t.scheduleAt, t.expireAt, t.ranking.reviewAt) == wire.Never:
		return fmt.Errorf("%d orders are missing, and no timer is set", len(items))
	}
	return nil
}

func (t *Transfer) checkItem(it *item) error {
	switch {
	case t.missing.byPrefix[it.prefix] != it, it.stage != it.computeStage():
		return fmt.Errorf("item %016x is not indexed, or is in stage %d instead of %d", it.prefix, it.stage, it.computeStage())
	case it.order == nil && it.countClaims() == 0:
		return fmt.Errorf("item %016x is neither verified nor claimed", it.prefix)
	case it.order != nil && t.config.OrderSet.Contains(it.order.ID()):
		return fmt.Errorf("order %s is both held and missing", it.order.ID())
	}
	for _, r := range it.requests {
		if !slices.Contains(r.source.requests, r) || it.findHolder(r.source) == nil {
			return fmt.Errorf("request %d for item %016x is unknown to its source", r.tag, it.prefix)
		}
	}
	return nil
}

func (t *Transfer) checkSource(n *neighbor, holderCounts [claimCount]int) error {
	awaitedBytes := 0
	for _, r := range n.requests {
		if t.missing.byPrefix[r.item.prefix] != r.item || r.getOpenCount() <= 0 {
			return fmt.Errorf("request %d to serial %d is settled, or has outlived its item", r.tag, n.link.Certificate().Serial)
		}
		if !r.isOverdue {
			awaitedBytes += r.getOpenCount() * r.packetSize
		}
	}
	if awaitedBytes != n.awaitedBytes || holderCounts != n.holderCounts {
		return fmt.Errorf("serial %d has awaitedBytes %d and holderCounts %v, expected %d and %v",
			n.link.Certificate().Serial, n.awaitedBytes, n.holderCounts, awaitedBytes, holderCounts)
	}
	return nil
}

func (c *orderCache) checkSize() error {
	byteCount := 0
	for _, order := range c.orders {
		byteCount += order.size
	}
	if byteCount != c.byteCount || byteCount > maxCachedBytes {
		return fmt.Errorf("the cache counts %d bytes, expected %d and at most %d", c.byteCount, byteCount, maxCachedBytes)
	}
	return nil
}
