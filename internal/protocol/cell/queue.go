package cell

import (
	"cmp"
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
	// maxExaminedCount limits the search for the station's own orders.
	maxExaminedCount = 1 << 16
	// The orders that have waited together share a block of up to maxBlockAirTime and maxBlockItemCount. A longer block needs
	// less redundancy, but delays its first order. So the limit grows with the class.
	maxBlockAirTime   = 5 * time.Second
	maxBlockItemCount = 128
	// Other orders fill a live block only up to filledBlockAirTime, beyond which they would make the stations' own late.
	filledBlockAirTime = 3 * time.Second
	// A replay waits until no station has dialed for the air time of a few joins, so that a whole cell shares it. That is
	// replayDelayFactor joins for each recent dial. It waits for at most maxReplayDelayFactor joins.
	replayDelayFactor    = 1.2
	maxReplayDelayFactor = 40
	// Up to maxNewCount orders that the base has got within newDuration go ahead of the replay for earlier joins.
	maxNewCount = 16
	newDuration = 3 * time.Minute
	// maxBackdatedCount limits the orders of a replay that the station may hold already.
	maxBackdatedCount = 16
	// liveDuration is how long an order or a block counts as new.
	liveDuration = 30 * time.Second
)

// queued is an order or a rotation that waits for its block.
type queued struct {
	id         record.OrderID
	subject    orderset.Subject
	generation uint32
	kind       itemKind
	size       int
	// liveUntil is wire.Past for an order that the base has got by catch-up.
	liveUntil time.Duration
	// isAwaited means that it supersedes an order of a retained block.
	isAwaited bool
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
	entry := new(orderset.NewEntry(write.Order))
	b.queueOrder(entry, b.targets, queued{liveUntil: liveUntil, isAwaited: b.markOutdatedBlocks(entry)}, false)
	if entry.OneShot && write.Order.Header().Predecessor != 0 && entry.Targets.Matches(b.targets) {
		b.queue.promoteSubject(entry.Subject)
	}
	b.wakeAt(now)
}

// queueOrder puts an order that matches targets ahead of the others. No header waits for a body, since a command
// waits for the header of its signed predecessor, whatever the targets of that.
func (b *Base) queueOrder(entry *orderset.Entry, targets []string, order queued, isReplay bool) {
	q := &b.queue
	if q.isQueued[entry.ID] || len(q.isQueued) == maxQueuedCount || b.config.IsSuppressed != nil && b.config.IsSuppressed(entry.ID) {
		return
	}
	add := func(c class, kind itemKind, payloadSize int) {
		order.id, order.subject, order.kind, order.size = entry.ID, entry.Subject, kind, typicalEnvelopeOverhead+payloadSize
		q.add(lane{c, isReplay}, order)
	}
	ownClass := classLive
	if order.liveUntil == wire.Past && !order.isAwaited {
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
		add(classOther, itemHeader, 0)
		add(classOtherBody, itemOrder, payloadSize)
	}
}

// listReplay returns the orders that a join asks for, for a station with targets. Its own orders displace newer ones for others.
func (b *Base) listReplay(targets []string, completeUntil int64, missingPrefixes []uint64) (entries []*orderset.Entry) {
	held := b.config.OrderSet.HeldIndex()
	for _, prefix := range missingPrefixes {
		if entry, isHeld := held.FindEntryByPrefix(prefix); isHeld && entry.IsReadable() {
			entries = append(entries, &entry)
		}
	}
	entries = append(entries, b.listBackdatedOrders(targets, completeUntil)...)
	var others []*orderset.Entry
	from, examinedCount := orderset.Key{IssuedAt: max(completeUntil+1, b.config.OrderSet.WindowStart())}, 0
	for entry := range held.Descending(orderset.Range{From: from, To: orderset.MaxKey}) {
		if examinedCount++; examinedCount > maxExaminedCount || len(entries) >= maxReplayCount {
			break
		}
		switch {
		case !entry.IsReadable():
		case entry.Targets.Matches(targets):
			entries = append(entries, new(*entry))
		case len(others) < maxReplayCount:
			others = append(others, new(*entry))
		}
	}
	return append(entries, others[:min(len(others), max(maxReplayCount-len(entries), 0))]...)
}

// listBackdatedOrders returns the orders for targets that were issued before completeUntil, but have reached the base after
// the order of that time, latest first. A cancellation is one, since it has the date of the order that it cancels.
func (b *Base) listBackdatedOrders(targets []string, completeUntil int64) (entries []*orderset.Entry) {
	if completeUntil >= noReplay {
		return nil
	}
	from, to := orderset.Key{IssuedAt: b.config.OrderSet.WindowStart()}, orderset.Key{IssuedAt: completeUntil + 1}
	newestArrivedAt, examinedCount := int64(-1), 0
	for entry := range b.config.OrderSet.HeldIndex().Descending(orderset.Range{From: from, To: to}) {
		if examinedCount++; examinedCount > maxExaminedCount {
			break
		}
		switch {
		case !entry.IsAcceptedSinceStart():
		case entry.IssuedAt == completeUntil:
			newestArrivedAt = max(newestArrivedAt, entry.ArrivedAt)
		case entry.ArrivedAt > newestArrivedAt && entry.IsReadable() && entry.Targets.Matches(targets):
			entries = append(entries, new(*entry))
		}
	}
	slices.SortStableFunc(entries, func(a, b *orderset.Entry) int { return cmp.Compare(b.ArrivedAt, a.ArrivedAt) })
	return entries[:min(len(entries), maxBackdatedCount)]
}

// queueReplay queues a result of listReplay.
func (b *Base) queueReplay(now time.Duration, targets []string, entries []*orderset.Entry) {
	q, hadReplay := &b.queue, b.hasReplay()
	if len(entries) == 0 {
		return
	}
	q.withdrawOwnOrders(targets, entries)
	backlog := lane{classBacklog, true}
	earlierCount, newCount := len(q.orders[backlog]), 0
	for index, entry := range entries {
		b.queueOrder(entry, targets, queued{liveUntil: wire.Past}, true)
		if index < maxNewCount && entry.IsAcceptedSinceStart() && now.Milliseconds() < entry.ArrivedAt+newDuration.Milliseconds() {
			newCount = len(q.orders[backlog]) - earlierCount
		}
	}
	if waiting := q.orders[backlog]; newCount > 0 {
		q.orders[backlog] = slices.Concat(waiting[earlierCount:][:newCount], waiting[:earlierCount], waiting[earlierCount+newCount:])
	}
	if !hadReplay {
		q.replayDeadline, q.replayerCount = now+maxReplayDelayFactor*computeJoinAirTime(b.rate), 0
	}
	q.replayerCount++
	b.postponeReplay(now)
	b.wakeAt(now)
}

// withdrawOwnOrders removes the entries that match targets from the lanes of the orders for other devices, where the replay
// for another station has put them. The caller must queue them again.
func (q *queue) withdrawOwnOrders(targets []string, entries []*orderset.Entry) {
	isOwn := map[record.OrderID]bool{}
	for _, entry := range entries {
		if q.isQueued[entry.ID] && entry.Targets.Matches(targets) {
			isOwn[entry.ID] = true
		}
	}
	for _, l := range lanes {
		if len(isOwn) == 0 || l.class != classOther && l.class != classOtherBody {
			continue
		}
		q.orders[l] = slices.DeleteFunc(q.orders[l], func(order queued) bool {
			if isOwn[order.id] {
				delete(q.isQueued, order.id)
			}
			return isOwn[order.id]
		})
	}
}

func (b *Base) postponeReplay(now time.Duration) {
	dialCount := min(b.dials.add(now, dialMemory, 0), busyDialCount)
	if 2*b.joiners.add(now, joinerMemory, 0) > float64(b.stationCount) { // Most stations are new, so more will come.
		dialCount = 2 * busyDialCount
	}
	delay := time.Duration(replayDelayFactor * dialCount * float64(computeJoinAirTime(b.rate)))
	b.queue.replayAt = min(now+delay, b.queue.replayDeadline)
}

// HandleChainChanged queues each new rotation behind the orders that it seals, and ahead of those that need it.
func (b *Base) HandleChainChanged(now time.Duration) {
	b.checkHead(now)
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
	if lanes[index].class == classLive {
		b.fillLiveBlock(now)
	}
	d, waiting := &draft{lane: lanes[index], unreadCount: b.countBlockOrders(lanes[index])}, q.orders[lanes[index]]
	q.draft, q.orders[d.lane], waiting = d, waiting[d.unreadCount:], waiting[:d.unreadCount]
	d.items = make([]*item, len(waiting))
	finishItem := func(now time.Duration, index int, it *item) {
		if d.items[index], d.unreadCount = it, d.unreadCount-1; d.unreadCount == 0 && q.draft == d {
			q.draft = nil
			b.addBlock(now, d.lane, slices.DeleteFunc(d.items, func(it *item) bool { return it.data == nil || !b.addNames(now, it) }))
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
			finishItem(now, index, buildItem(now, order, result))
		})
	}
}

// countBlockOrders returns how many of the orders that wait in l fit its next block.
func (b *Base) countBlockOrders(l lane) (count int) {
	waiting := b.queue.orders[l]
	sizeLimit := min(b.rate.ComputeBytesIn(maxBlockAirTime*time.Duration(1+2*min(l.class, 2))), maxBlockSize/2)
	for size := 0; count < min(len(waiting), maxBlockItemCount); count++ {
		if size += waiting[count].size; size > sizeLimit && count > 0 {
			break
		}
	}
	return count
}

// fillLiveBlock lets older orders, and those that target no station, share the next live block. A short block needs up to three times
// its size, so a stream of them would leave those orders no air time.
func (b *Base) fillLiveBlock(now time.Duration) {
	orders, live := b.queue.orders, lane{class: classLive}
	room := b.rate.ComputeBytesIn(filledBlockAirTime)
	for _, order := range orders[live] {
		room -= order.size
	}
	for _, other := range []lane{{classBacklog, false}, {classBacklog, true}, {classOther, false}} {
		if other.isReplay && now < b.queue.replayAt {
			continue
		}
		for ; len(orders[other]) > 0 && orders[other][0].size <= room; orders[other] = orders[other][1:] {
			orders[live], room = append(orders[live], orders[other][0]), room-orders[other][0].size
		}
	}
}

func buildItem(now time.Duration, order queued, stored orderset.ReadResult) *item {
	it := &item{id: order.id, kind: order.kind, isLive: now < order.liveUntil, data: stored.Envelope}
	if order.kind == itemOrder {
		it.payload = stored.Payload
	}
	return it
}

// addNames reports whether the successors of it fit. If not, the stations fetch it on their links, which name fewer.
// The highest lower orders fill the remaining room.
func (b *Base) addNames(now time.Duration, it *item) bool {
	if it.kind != itemOrder {
		return true
	}
	successors, lowerOrders := b.config.Successors.ListNames(now, it.id.Prefix(), b.keyHolders, b.listSites())
	if len(successors) > maxNameCount {
		return false
	}
	it.successors, it.lowerOrders = successors, lowerOrders[:min(len(lowerOrders), maxNameCount-len(successors))]
	b.queue.promoteOrders(slices.Concat(it.successors, it.lowerOrders), it.isLive)
	return true
}

// promoteOrders moves the orders with prefixes to the front of the backlog, or if isLive to the live lane.
// A station holds the order that has named them until they arrive.
func (q *queue) promoteOrders(prefixes []uint64, isLive bool) {
	for _, l := range []lane{{classBacklog, false}, {classBacklog, true}} {
		if len(prefixes) == 0 || len(q.orders[l]) == 0 {
			continue
		}
		var named, others []queued
		for _, order := range q.orders[l] {
			if slices.Contains(prefixes, order.id.Prefix()) {
				named = append(named, order)
			} else {
				others = append(others, order)
			}
		}
		if live := (lane{class: classLive}); isLive {
			q.orders[live], q.orders[l] = append(q.orders[live], named...), others
		} else {
			q.orders[l] = append(named, others...)
		}
	}
}

// promoteSubject moves the envelopes of subject that target no station to the backlog, which precedes all bodies.
// Any of them may be in the chain of signed predecessors for which a command waits.
func (q *queue) promoteSubject(subject orderset.Subject) {
	for _, isReplay := range []bool{false, true} {
		other := lane{classOther, isReplay}
		if len(q.orders[other]) == 0 {
			continue
		}
		q.orders[other] = slices.DeleteFunc(q.orders[other], func(order queued) bool {
			if order.subject == subject {
				q.add(lane{classBacklog, isReplay}, order)
			}
			return order.subject == subject
		})
	}
}
