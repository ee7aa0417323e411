package link

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Priority orders all traffic of the uplink. A lower value is always sent first.
type Priority uint8

// The priorities. All but PriorityControl are paced at the remote downlink's rate. From PriorityBody on,
// traffic is bulk, and obeys the congestion window.
const (
	PriorityControl Priority = iota
	PriorityOrder
	PriorityBody
	PriorityCatchUp
	PrioritySurvey

	priorityCount
)

// MaxMessageSize limits the combined length of Message.Body and Message.Tail.
const MaxMessageSize = 80 << 10

// maxQueuedBytes limits the unsent and unacknowledged bytes of one link. Send refuses more.
var maxQueuedBytes = [priorityCount]int{256 << 10, 256 << 10, 256 << 10, 1 << 20, 256 << 10}

// GetQueueLimit returns the value of Link.QueuedBytes up to which Send accepts messages of a priority.
func GetQueueLimit(priority Priority) int { return maxQueuedBytes[priority] }

const (
	// maxTotalQueuedBytes limits the queues of all links. Above it, a link may queue only pressuredQueuedBytes
	// for each priority, so links that do not acknowledge cannot take the memory that the others need.
	maxTotalQueuedBytes  = 8 << 20
	pressuredQueuedBytes = 8 << 10

	// maxAbandonedSize is the size of the largest message that Cancel abandons halfway.
	maxAbandonedSize = 2 << 10

	// frameAccountingSize is charged for each queued frame on top of its data, so empty messages are limited too.
	frameAccountingSize = 16
)

// Message is what a protocol package sends. Messages are reliable by default and unordered.
// A duplicate is rare but possible, so handlers must be idempotent.
type Message struct {
	Kind     wire.Kind
	Priority Priority
	// Body and Tail are sent as one byte string. The link retains them, and nobody may modify them afterwards.
	Body, Tail []byte
	// RebuildBody, unless it is nil, replaces Body at each transmission, for a message that states the current time.
	// The message must fit one packet at any MTU, and have no OrderPrefix.
	RebuildBody func(now time.Duration) []byte
	// Unreliable turns retransmission off. It has no effect on a message that must be fragmented.
	Unreliable bool
	// Unacknowledged implies Unreliable, and also saves the acknowledgement, which is as large as a short message.
	// Congestion control does not see such a message, so its protocol must limit the rate.
	Unacknowledged bool
	// Copies is the number of extra transmissions, in separate packets, that do not wait for a loss.
	// A retransmission has as many. See Link.ComputeCopies.
	Copies int
	// ExpiresAt, unless it is 0, is when an unreliable message that has not been sent is discarded.
	// Any time for which the process is starved postpones that.
	ExpiresAt time.Duration
	// Delay is how long the message may wait to share a packet with others.
	Delay time.Duration
	// Yields lets later order data of PriorityOrder go first, unless that yields too.
	Yields bool
	// IsBarrier holds back all priorities but PriorityControl until this message, or a later barrier, is acknowledged.
	// The message must be reliable, of PriorityControl, and fit one packet.
	IsBarrier bool
	// Key identifies the message to Cancel.
	Key uint64
	// OrderPrefix is the ID prefix of the order whose envelope or payload the message carries, or 0.
	// See Config.BuildWrapper.
	OrderPrefix uint64
}

// frame is a queued message, or one fragment of it.
type frame struct {
	next         *frame
	orderMessage *orderMessage // nil unless the frame is unfinished and carries order data
	body, tail   []byte
	rebuildBody  func(now time.Duration) []byte
	key          uint64
	number       uint64 // message number, for duplicate detection; 0 if unreliable
	// For a fragment: the size of the message, the size of every fragment but the last, and this one's index.
	messageSize, stride, index int32
	expiresAt                  time.Duration
	kind, encodedKind          wire.Kind
	priority                   Priority
	copies, retryCopies        uint8
	inFlightCount              uint8 // packets that carry it and are neither acknowledged nor lost
	lossCount                  uint8 // see maxFrameLossCount
	queued, started, finished  bool
	unacknowledged             bool
}

func (f *frame) getDataSize() int { return len(f.body) + len(f.tail) }

func (f *frame) isLivePiece() bool {
	return f.priority == PriorityBody && f.number == 0 && f.orderMessage != nil
}

// frameQueue is a singly linked queue. Finished frames are skipped when they reach its head.
type frameQueue struct{ head, tail *frame }

func (q *frameQueue) pushBack(f *frame) {
	f.queued, f.next = true, nil
	if q.head == nil {
		q.head = f
	} else {
		q.tail.next = f
	}
	q.tail = f
}

func (q *frameQueue) pushFront(f *frame) {
	f.queued, f.next = true, q.head
	if q.head == nil {
		q.tail = f
	}
	q.head = f
}

func (q *frameQueue) pop() *frame {
	f := q.head
	q.head, f.next, f.queued = f.next, nil, false
	if q.head == nil {
		q.tail = nil
	}
	return f
}

// peek returns the first unfinished frame, or nil.
func (q *frameQueue) peek() *frame {
	for q.head != nil && q.head.finished {
		q.pop()
	}
	return q.head
}

// postponeYielding moves the frames with Message.Yields to the end, and keeps their order.
func (q *frameQueue) postponeYielding() {
	var others, yielding frameQueue
	for q.peek() != nil {
		if f := q.pop(); f.orderMessage != nil && f.orderMessage.Yields {
			yielding.pushBack(f)
		} else {
			others.pushBack(f)
		}
	}
	for yielding.peek() != nil {
		others.pushBack(yielding.pop())
	}
	*q = others
}

// Send queues a message. It returns false if the link is closed, or the message is above a size or queue limit.
func (l *Link) Send(message Message) bool {
	if isWithheld := l.endpoint.config.IsWithheld; l.closed || isWithheld != nil && isWithheld(l, message.Kind) {
		return false
	}
	if filter := l.endpoint.config.FilterOutgoing; filter != nil {
		filtered := message // only this copy escapes to the heap
		if !filter(l, &filtered) {
			return true
		}
		message = filtered
	}
	if isHeld, isKept := l.holdMessage(message); isHeld {
		return isKept
	}
	return l.queueMessage(message)
}

func (l *Link) queueMessage(message Message) bool {
	wrapper := l.buildWrapper(&message)
	size, queued := len(wrapper)+len(message.Body)+len(message.Tail), l.sender.queuedBytes[message.Priority]
	if size > MaxMessageSize || queued+size > maxQueuedBytes[message.Priority] ||
		(l.endpoint.queuedBytes > maxTotalQueuedBytes && queued > pressuredQueuedBytes) {
		return false
	}
	if observe := l.endpoint.config.OnSend; observe != nil {
		observe(message.Kind, message.Body, message.Tail)
	}
	template := frame{
		kind: message.Kind, encodedKind: message.Kind, priority: message.Priority, key: message.Key,
		copies: uint8(message.Copies), retryCopies: uint8(message.Copies),
		expiresAt: l.endpoint.starvation.convertToRunningTime(message.ExpiresAt), rebuildBody: message.RebuildBody,
	}
	if message.OrderPrefix != 0 {
		template.orderMessage = &orderMessage{message, len(wrapper)}
	}
	if wrapper != nil {
		template.encodedKind = wire.KindSuccessor
		message.prepend(wrapper)
	}
	stride := l.MaxUnfragmentedSize()
	fragmented := size > stride
	template.unacknowledged = message.Unacknowledged && !fragmented
	if fragmented || !message.Unreliable && !message.Unacknowledged {
		l.sender.lastMessageNumber++
		template.number = l.sender.lastMessageNumber
	}
	if fragmented {
		stride = l.maxPlaintextSize - maxFragmentFrameOverhead
		template.messageSize, template.stride = int32(size), int32(stride)
	}
	queue := &l.sender.queues[message.Priority]
	if message.Delay > 0 {
		queue = &l.sender.delayed
		l.sender.delayedUntil = min(l.sender.delayedUntil, l.endpoint.now+message.Delay)
	}
	frames := make([]frame, max((size+stride-1)/stride, 1))
	if template.orderMessage != nil {
		l.endpoint.orderFrameCounts[message.OrderPrefix] += len(frames)
	}
	body, tail := message.Body, message.Tail
	for index := range frames {
		f := &frames[index]
		*f = template
		f.index = int32(index)
		bodySize := min(len(body), stride)
		tailSize := min(len(tail), stride-bodySize)
		f.body, f.tail, body, tail = body[:bodySize], tail[:tailSize], body[bodySize:], tail[tailSize:]
		l.accountQueuedBytes(f.priority, f.getDataSize()+frameAccountingSize)
		l.sender.indexFrame(f)
		queue.pushBack(f)
	}
	if message.IsBarrier {
		l.sender.barrier = &frames[0]
	}
	if message.Priority == PriorityOrder && message.OrderPrefix != 0 && !message.Yields {
		queue.postponeYielding()
	}
	l.markDirty()
	return true
}

// Cancel stops sending and retransmitting the messages of the given kind and key.
// A long message whose transmission has started is completed, because its receiver would keep the fragments for minutes.
func (l *Link) Cancel(kind wire.Kind, key uint64) {
	l.cancelFrames(key, maxAbandonedSize, func(f *frame) bool { return f.kind == kind && f.key == key })
}

// CancelKind is Cancel for all messages of a kind. It completes those above maxSize whose transmission has started.
// It returns the sorted keys of the messages that were pending.
func (l *Link) CancelKind(kind wire.Kind, maxSize int) (keys []uint64) {
	l.cancelFrames(0, min(maxSize, maxAbandonedSize), func(f *frame) bool {
		if f.kind == kind && !f.finished {
			keys = append(keys, f.key)
		}
		return f.kind == kind
	})
	slices.Sort(keys)
	return slices.Compact(keys)
}

// cancelFrames finishes the selected frames. Unless key is 0, all of them have that key.
func (l *Link) cancelFrames(key uint64, maxSize int, isSelected func(*frame) bool) {
	var unstartedNumber uint64
	l.visitFramesOfKey(key, func(f *frame) {
		if !isSelected(f) {
			return
		}
		if f.index == 0 && !f.started {
			unstartedNumber = f.number
		}
		if int(f.messageSize) <= maxSize || f.number == unstartedNumber {
			l.finishFrame(f)
		}
	})
}

// IsPending reports whether a message of the given kind and key is unsent or unacknowledged.
func (l *Link) IsPending(kind wire.Kind, key uint64) bool {
	return l.IsPendingAtPriority(kind, key, priorityCount-1)
}

// IsPendingAtPriority is like IsPending, but ignores messages that are less urgent than priority.
func (l *Link) IsPendingAtPriority(kind wire.Kind, key uint64, priority Priority) (isPending bool) {
	l.visitFramesOfKey(key, func(f *frame) {
		isPending = isPending || f.kind == kind && f.key == key && f.priority <= priority && !f.finished
	})
	return isPending
}

func (l *Link) visitFrames(visitFrame func(*frame)) {
	visit := func(f *frame) {
		l.endpoint.iterationCount++
		visitFrame(f)
	}
	for f := l.sender.delayed.head; f != nil; f = f.next {
		visit(f)
	}
	for priority := range l.sender.queues {
		for f := l.sender.queues[priority].head; f != nil; f = f.next {
			visit(f)
		}
	}
	for _, packet := range l.sender.packets {
		for _, f := range packet.frames {
			visit(f)
		}
	}
}

// refreshFrame applies Message.RebuildBody.
func (l *Link) refreshFrame(now time.Duration, f *frame) {
	if f.rebuildBody != nil {
		oldSize := len(f.body)
		f.body = f.rebuildBody(now)
		l.accountQueuedBytes(f.priority, len(f.body)-oldSize)
	}
}

// finishFrame ends the life of a frame that was acknowledged, canceled or sent unreliably.
func (l *Link) finishFrame(f *frame) {
	if !f.finished {
		l.accountQueuedBytes(f.priority, -f.getDataSize()-frameAccountingSize)
		l.endpoint.releaseOrderFrame(f)
		l.sender.unindexFrame(f)
		f.finished, f.body, f.tail = true, nil, nil
	}
}

func (l *Link) accountQueuedBytes(priority Priority, change int) {
	l.sender.queuedBytes[priority] += change
	if priority == PriorityCatchUp && l.sender.queuedBytes[priority] > 0 {
		l.endpoint.catchUpLinks.Put(l, &struct{}{})
	} else if priority == PriorityCatchUp {
		l.endpoint.catchUpLinks.Delete(l)
	}
	if priority != PriorityBody { // all links share the bytes of a live body
		l.endpoint.queuedBytes += change
	}
}

// releaseDelayed moves every delayed frame to the queue of its priority.
func (l *Link) releaseDelayed() {
	for l.sender.delayed.peek() != nil {
		f := l.sender.delayed.pop()
		l.sender.queues[f.priority].pushBack(f)
	}
	l.sender.delayedUntil = wire.Never
}

func (l *Link) hasPacedFrames() bool {
	for priority := PriorityOrder; priority < priorityCount; priority++ {
		if l.sender.queues[priority].peek() != nil {
			return true
		}
	}
	return false
}
