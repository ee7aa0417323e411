package cell

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A block names the successors that its base held when it was built. Its content cannot change, since stations keep its shards.
// So a base gives the successor a later block before it repairs an outdated one, and marks those shards. A station
// that completes a block from such a shard waits for the later blocks before it accepts an own order.
// A notice after the repair names the superseded orders, and so releases the others.

// maxNoticeCount prefixes fit one packet.
const maxNoticeCount = 48

// markOutdatedBlocks reports whether successor supersedes an order of a retained block at some station.
func (b *Base) markOutdatedBlocks(successor *orderset.Entry) (isFound bool) {
	if successor.OneShot || !successor.Targets.Matches(b.targets) {
		return false
	}
	isSuperseded := func(id record.OrderID) bool {
		entry, isKnown := b.config.OrderSet.Index().Find(id)
		return isKnown && successor.CanSupersede(&entry) && slices.ContainsFunc(b.keyHolders, func(holder *record.Certificate) bool {
			targets := b.listTargets(holder)
			return entry.Targets.Matches(targets) && successor.Targets.Matches(targets)
		})
	}
	for _, retained := range b.blocks.retained {
		for _, id := range retained.orderIDs {
			if !isSuperseded(id) {
				continue
			}
			if isFound = true; !slices.Contains(retained.supersededPrefixes, id.Prefix()) {
				retained.supersededPrefixes = append(retained.supersededPrefixes, id.Prefix())
			}
		}
	}
	return isFound
}

// isNextShardOutdated exempts the first transmission of a live block, like a packet that a link has given to its modem.
// Otherwise a stream of successors would leave no time to collect orders into blocks.
func (k *block) isNextShardOutdated() bool {
	return len(k.supersededPrefixes) > 0 && (k.class != classLive || k.sentCount >= k.firstCount)
}

// numberSuccessors reports whether each successor that markOutdatedBlocks has found is in a block that frames announce.
// If not, addBlock follows. A block that is not full yet only gets its number, since short blocks would saturate the channel.
func (b *Base) numberSuccessors(now time.Duration) bool {
	q, live := &b.queue, lane{class: classLive}
	isAwaited := func(order queued) bool { return order.isAwaited }
	for q.draft == nil && slices.ContainsFunc(q.orders[live][b.countBlockOrders(live):], isAwaited) {
		b.buildBlock(now, classBacklog)
	}
	if q.draft == nil && slices.ContainsFunc(q.orders[live], isAwaited) {
		b.blocks.isNextReserved = true
	}
	return q.draft == nil
}

// mayLackSuccessor reports whether a later block may hold a successor that it does not name, and whose header is not verified.
func (s *Station) mayLackSuccessor(it *heldItem) bool {
	return slices.ContainsFunc(s.receiver.partials, func(p *partial) bool { return it.awaitsBlock(p.number) && p.class <= classBacklog }) ||
		slices.ContainsFunc(s.held.unverifiedBlocks, it.awaitsBlock)
}

// dropItemsAwaiting follows the loss of the block with number. The replay or the comparison after it brings those orders again.
func (s *Station) dropItemsAwaiting(number uint32) {
	h := &s.held
	h.items = slices.DeleteFunc(h.items, func(it *heldItem) bool {
		if it.awaitsBlock(number) {
			h.byteCount -= it.getSize()
		}
		return it.awaitsBlock(number)
	})
}

func (it *heldItem) awaitsBlock(number uint32) bool {
	return it.blockNumber < number && number < it.awaitedUntil
}

// scheduleNotice follows an outdated shard of k that ends a repair.
func (b *Base) scheduleNotice(k *block) {
	if count := len(k.supersededPrefixes); count < len(k.orderIDs) && count <= maxNoticeCount {
		b.blocks.noticed = k
	}
}

// sendNotice reports whether it has sent a frame.
func (b *Base) sendNotice(now time.Duration) bool {
	k := b.blocks.noticed
	if b.blocks.noticed = nil; k == nil || len(k.supersededPrefixes) > maxNoticeCount {
		return false
	}
	b.sendFrame(now, &frame{
		isBeacon: true, number: b.blocks.getOldestNumber(), allowance: b.computeAllowance(now),
		proofKind: KindNotice, data: appendPrefixes(binary.BigEndian.AppendUint32(nil, k.number), k.supersededPrefixes),
	})
	return true
}

// handleNotice releases only the items that are held already, since a later successor would make the notice incomplete.
func (s *Station) handleNotice(now time.Duration, body []byte) error {
	reader := wire.NewReader(body)
	number, supersededPrefixes := reader.Uint32(), readPrefixes(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	for _, it := range s.held.items {
		if it.blockNumber == number && it.order != nil && !slices.Contains(supersededPrefixes, it.order.ID().Prefix()) {
			it.awaitedUntil = 0
		}
	}
	s.wakeHeldItems(now)
	return nil
}
