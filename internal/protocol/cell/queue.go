package cell

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxQueuedCount limits the orders that wait for a block, and maxReplayCount those that one join adds. A station
	// fetches the others on its link.
	maxQueuedCount = 8192
	maxReplayCount = 1024
	// The orders that have waited together share a block of up to maxBlockAirTime and maxBlockItemCount. A longer block needs
	// less redundancy, but delays its first order. So the limit grows with the class.
	maxBlockAirTime   = 5 * time.Second
	maxBlockItemCount = 128
	// A replay waits until no station has joined for replayDelay, up to maxReplayDelay, so that a whole cell shares it.
	replayDelay    = 4 * time.Second
	maxReplayDelay = 30 * time.Second
	// liveDuration is how long an order or a block counts as new.
	liveDuration = 30 * time.Second
)

// queued is an order or a rotation that waits for its block.
type queued struct {
	id         record.OrderID
	generation uint32
	kind       itemKind
	size       int
	// liveUntil is wire.Past for an order that the base has got by catch-up.
	liveUntil time.Duration
}

// lane identifies the orders that may share a block.
type lane struct {
	class    class
	isReplay bool
}

// lanes lists all lanes by priority.
var lanes = []lane{
	{classLive, false}, {classBacklog, false}, {classBacklog, true}, {classOwnBody, false}, {classOwnBody, true},
	{classOther, false}, {classOther, true}, {classOtherBody, false}, {classOtherBody, true},
}

// queue holds what a base has yet to put into blocks.
type queue struct {
	orders   map[lane][]queued
	isQueued map[record.OrderID]bool
	// generation is that of the chain whose data has been broadcast.
	generation uint32
	// A replay is not sent before replayAt, which is at most replayDeadline. replayerCount stations have asked for it.
	replayAt, replayDeadline time.Duration
	replayerCount            int
	// draft is the block whose orders are being read, or nil.
	draft *draft
}

// draft collects the items of a block.
type draft struct {
	lane
	items       []*item
	unreadCount int
}

func (q *queue) add(l lane, waiting queued) {
	if q.orders == nil {
		q.orders, q.isQueued = map[lane][]queued{}, map[record.OrderID]bool{}
	}
	if q.orders[l] = append(q.orders[l], waiting); waiting.kind == itemOrder {
		q.isQueued[waiting.id] = true
	}
}

func (q *queue) clear() { q.orders, q.isQueued, q.draft = nil, nil, nil }

func (b *Base) hasBacklog() bool {
	return len(b.queue.isQueued) > 0 || b.queue.draft != nil || b.blocks.selectBlock() != nil
}

func (b *Base) hasReplay() bool {
	return slices.ContainsFunc(lanes, func(l lane) bool { return l.isReplay && len(b.queue.orders[l]) > 0 }) ||
		b.queue.draft != nil && b.queue.draft.isReplay
}

func (b *Base) handleAccepted(now time.Duration, write orderset.Write) {
	if b.stationCount == 0 {
		return
	}
	liveUntil := now + liveDuration
	if write.Origin == orderset.OriginCatchUp {
		liveUntil = wire.Past
	}
	b.queueOrder(new(orderset.NewEntry(write.Order)), b.targets, liveUntil, false)
	b.wakeAt(now)
}

// queueOrder puts an order that matches targets ahead of the others. The header of such an order does not wait for its body.
func (b *Base) queueOrder(entry *orderset.Entry, targets []string, liveUntil time.Duration, isReplay bool) {
	q := &b.queue
	if q.isQueued[entry.ID] || len(q.isQueued) == maxQueuedCount || b.config.IsSuppressed != nil && b.config.IsSuppressed(entry.ID) {
		return
	}
	add := func(c class, kind itemKind, payloadSize int) {
		q.add(lane{c, isReplay}, queued{id: entry.ID, kind: kind, size: typicalEnvelopeOverhead + payloadSize, liveUntil: liveUntil})
	}
	ownClass := classLive
	if liveUntil == wire.Past {
		ownClass = classBacklog
	}
	switch isOwn, payloadSize := entry.Targets.Matches(targets), int(entry.PayloadSize); {
	case isOwn && payloadSize <= record.MaxInlinePayloadSize:
		add(ownClass, itemOrder, payloadSize)
	case isOwn:
		add(ownClass, itemHeader, 0)
		add(classOwnBody, itemOrder, payloadSize)
	case payloadSize <= record.MaxInlinePayloadSize:
		add(classOther, itemOrder, payloadSize)
	default:
		add(classOtherBody, itemOrder, payloadSize)
	}
}

// queueReplay queues the newest orders that were issued after completeUntil, for a station with targets.
func (b *Base) queueReplay(now time.Duration, targets []string, completeUntil int64) {
	q, count, hadReplay := &b.queue, 0, b.hasReplay()
	from := orderset.Key{IssuedAt: max(completeUntil+1, b.config.OrderSet.WindowStart())}
	for entry := range b.config.OrderSet.HeldIndex().Descending(orderset.Range{From: from, To: orderset.MaxKey}) {
		if count++; count > maxReplayCount {
			break
		} else if entry.IsReadable() {
			b.queueOrder(entry, targets, wire.Past, true)
		}
	}
	if count == 0 {
		return
	}
	if !hadReplay {
		q.replayDeadline, q.replayerCount = now+maxReplayDelay, 0
	}
	q.replayerCount++
	b.postponeReplay(now)
	b.wakeAt(now)
}

func (b *Base) postponeReplay(now time.Duration) {
	b.queue.replayAt = min(now+replayDelay, b.queue.replayDeadline)
}

// HandleChainChanged queues each new rotation behind the orders that it seals, and ahead of those that need it.
func (b *Base) HandleChainChanged(now time.Duration) {
	q, generation := &b.queue, b.config.Chain.Chain().Generation()
	for number := q.generation + 1; number <= generation && b.stationCount > 0; number++ {
		_, data := b.config.Chain.GetRotationData(number)
		q.add(lane{class: classLive}, queued{kind: itemRotation, generation: number, size: len(data)})
		b.wakeAt(now)
	}
	q.generation = generation
}

// buildBlock starts a block of the most urgent lane, unless that lane is not ahead of limit.
func (b *Base) buildBlock(now time.Duration, limit class) {
	q := &b.queue
	if q.draft != nil {
		return
	}
	index := slices.IndexFunc(lanes, func(l lane) bool {
		return l.class < limit && len(q.orders[l]) > 0 && (!l.isReplay || b.isDue(now, q.replayAt))
	})
	if index < 0 {
		return
	}
	d, waiting := &draft{lane: lanes[index]}, q.orders[lanes[index]]
	sizeLimit := min(b.rate.ComputeBytesIn(maxBlockAirTime*time.Duration(1+2*min(d.class, 2))), maxBlockSize/2)
	for size := 0; d.unreadCount < min(len(waiting), maxBlockItemCount); d.unreadCount++ {
		if size += waiting[d.unreadCount].size; size > sizeLimit && d.unreadCount > 0 {
			break
		}
	}
	q.draft, q.orders[d.lane], waiting = d, waiting[d.unreadCount:], waiting[:d.unreadCount]
	d.items = make([]*item, len(waiting))
	finishItem := func(now time.Duration, index int, it *item) {
		if d.items[index], d.unreadCount = it, d.unreadCount-1; d.unreadCount == 0 && q.draft == d {
			q.draft = nil
			b.addBlock(now, d.lane, slices.DeleteFunc(d.items, func(it *item) bool { return it == nil || it.data == nil }))
		}
	}
	for index, order := range waiting {
		if order.kind == itemRotation {
			key, data := b.config.Chain.GetRotationData(order.generation)
			finishItem(now, index, &item{kind: itemRotation, key: key, data: data})
			continue
		} else if order.kind == itemOrder {
			delete(q.isQueued, order.id)
		}
		b.config.OrderSet.Read(now, order.id, func(now time.Duration, result orderset.ReadResult) {
			finishItem(now, index, b.buildItem(now, order, result))
		})
	}
}

func (b *Base) buildItem(now time.Duration, order queued, stored orderset.ReadResult) *item {
	it := &item{kind: order.kind, isLive: now < order.liveUntil, data: stored.Envelope}
	if order.kind == itemOrder {
		it.payload = stored.Payload
		it.successors, it.lowerOrders = b.config.Successors.ListNames(now, order.id.Prefix(), b.targets)
	}
	if len(it.successors)+len(it.lowerOrders) > maxNameCount { // The stations fetch it on their links, which name fewer.
		return nil
	}
	return it
}
