package netmodel

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// The defaults of Linux.
const (
	// TCPHeaderExcess is by how much a TCP header with timestamps exceeds a UDP header.
	TCPHeaderExcess = 32 - 8

	initialTimeout       = time.Second
	minTimeoutMargin     = 200 * time.Millisecond
	maxTimeout           = 120 * time.Second
	acknowledgementDelay = 40 * time.Millisecond
	initialWindow        = 10
	// windowDecrease is that of Reno. CUBIC and BBR yield less to random loss.
	windowDecrease = 0.5
	// quickAcknowledgementCount segments after an opening or a gap are acknowledged at once.
	quickAcknowledgementCount = 16
)

// Message is one write to a TCP connection. The receiver gets it with its last byte.
type Message struct {
	// Size includes the framing of the layers above TCP.
	Size int
	Data []byte
}

// Segment is one TCP packet. Sequence numbers count segments from 1, which is the SYN.
type Segment struct {
	// Number is 0 for a pure acknowledgement. Size is that of the payload.
	Number, Size int
	messages     []Message // those that end here
	// cumulative is the last segment received in order, and selective lists the later ones.
	cumulative int
	selective  []int
	// timestamp is the send time, and echo that of the first segment which cumulative newly covers.
	timestamp, echo time.Duration
}

func (s *Segment) covers(number int) bool {
	return number <= s.cumulative || slices.Contains(s.selective, number)
}

type sentSegment struct {
	Segment
	isAcknowledged, isLost, isRetransmitted bool
}

// TCP is one end of a connection, with Linux's loss recovery: selective acknowledgements, RACK, the tail loss probe,
// and a retransmission timeout that doubles. It omits flow control, pacing and the undoing of a spurious recovery.
// The caller runs Poll after each other call, and at NextDeadline.
type TCP struct {
	segmentSize int
	// stallTimeout is TCP_USER_TIMEOUT.
	stallTimeout time.Duration

	queue       []Message
	queuedBytes int
	sentOffset  int // of queue[0]
	sent        []sentSegment
	lastNumber  int

	window, threshold float64 // in segments
	// recoveryEnd is the last segment that was sent before the window was reduced.
	recoveryEnd                        int
	roundTrip, variation, minRoundTrip time.Duration
	backoffCount                       int
	// deliveredSentAt and deliveredNumber identify the most recently sent segment that has been acknowledged.
	deliveredSentAt                          time.Duration
	deliveredNumber                          int
	timeoutAt, probeAt, reorderAt, stalledAt time.Duration
	hasProbed                                bool

	receivedNumber int
	echo           time.Duration
	outOfOrder     []Segment
	acknowledgeAt  time.Duration
	quickCount     int
}

// NewTCP returns an end whose first Poll sends its SYN.
func NewTCP(mtu int, stallTimeout time.Duration) *TCP {
	const never = scenario.Forever
	return &TCP{
		segmentSize: mtu - HeaderSize - TCPHeaderExcess, stallTimeout: stallTimeout, window: initialWindow, threshold: 1 << 20,
		minRoundTrip: never, deliveredSentAt: -never, timeoutAt: never, probeAt: never, reorderAt: never, stalledAt: never,
		acknowledgeAt: never, quickCount: quickAcknowledgementCount,
	}
}

// Write queues a message.
func (t *TCP) Write(message Message) {
	t.queue, t.queuedBytes = append(t.queue, message), t.queuedBytes+message.Size
}

// CountQueuedBytes returns the bytes that have been written and never sent.
func (t *TCP) CountQueuedBytes() int { return t.queuedBytes }

// NextDeadline returns the time of the next Poll.
func (t *TCP) NextDeadline() time.Duration {
	return min(t.timeoutAt, t.probeAt, t.reorderAt, t.stalledAt, t.acknowledgeAt)
}

func (t *TCP) isEstablished() bool { return t.roundTrip > 0 }

func (t *TCP) getTimeout() time.Duration {
	timeout := initialTimeout
	if t.isEstablished() {
		timeout = t.roundTrip + max(4*t.variation, minTimeoutMargin)
	}
	return min(timeout<<min(t.backoffCount, 10), maxTimeout)
}

func (t *TCP) countInFlight() (count int) {
	for _, segment := range t.sent {
		if !segment.isAcknowledged && !segment.isLost {
			count++
		}
	}
	return count
}

// Poll runs the timers, and calls send with each segment that may leave. It returns false once the connection has failed.
func (t *TCP) Poll(now time.Duration, send func(Segment)) bool {
	if now >= t.stalledAt {
		return false
	}
	if now >= t.reorderAt {
		t.detectLosses(now)
	}
	if now >= t.probeAt {
		t.probeAt, t.hasProbed, t.timeoutAt = scenario.Forever, true, now+t.getTimeout()
		if !t.sendNew(now, send) {
			t.transmit(now, &t.sent[len(t.sent)-1], true, send)
		}
	} else if now >= t.timeoutAt {
		t.handleTimeout(now)
	}
	room := int(t.window) - t.countInFlight()
	for index := range t.sent {
		if segment := &t.sent[index]; segment.isLost && room > 0 {
			t.transmit(now, segment, true, send)
			room--
		}
	}
	for ; room > 0 && t.sendNew(now, send); room-- {
		t.scheduleProbe(now)
	}
	if now >= t.acknowledgeAt {
		send(t.addAcknowledgement(Segment{}))
	}
	return true
}

func (t *TCP) handleTimeout(now time.Duration) {
	if t.backoffCount == 0 && t.isEstablished() {
		t.reduceWindow()
	}
	t.window, t.recoveryEnd, t.probeAt = 1, t.lastNumber, scenario.Forever
	for index := range t.sent {
		t.sent[index].isLost = !t.sent[index].isAcknowledged
	}
	t.backoffCount++
	t.timeoutAt = now + t.getTimeout()
}

func (t *TCP) isRecovering() bool { return len(t.sent) > 0 && t.sent[0].Number <= t.recoveryEnd }

func (t *TCP) reduceWindow() {
	if !t.isRecovering() {
		t.threshold, t.recoveryEnd = max(float64(int(t.window*windowDecrease)), 2), t.lastNumber
		t.window = t.threshold
	}
}

func (t *TCP) scheduleProbe(now time.Duration) {
	if t.probeAt = scenario.Forever; len(t.sent) == 0 || !t.isEstablished() || t.hasProbed || t.isRecovering() {
		return
	}
	delay := 2*t.roundTrip + 2*time.Millisecond
	if len(t.sent) == 1 {
		delay = 2*t.roundTrip + minTimeoutMargin
	}
	t.probeAt = min(now+delay, t.timeoutAt)
}

func (t *TCP) sendNew(now time.Duration, send func(Segment)) bool {
	if t.lastNumber > 0 && (!t.isEstablished() || len(t.queue) == 0) {
		return false
	}
	t.lastNumber++
	segment := Segment{Number: t.lastNumber}
	for t.isEstablished() && len(t.queue) > 0 && segment.Size < t.segmentSize {
		size := min(t.queue[0].Size-t.sentOffset, t.segmentSize-segment.Size)
		segment.Size, t.sentOffset, t.queuedBytes = segment.Size+size, t.sentOffset+size, t.queuedBytes-size
		if t.sentOffset == t.queue[0].Size {
			segment.messages, t.queue, t.sentOffset = append(segment.messages, t.queue[0]), t.queue[1:], 0
		}
	}
	t.sent = append(t.sent, sentSegment{Segment: segment})
	t.transmit(now, &t.sent[len(t.sent)-1], false, send)
	return true
}

func (t *TCP) transmit(now time.Duration, segment *sentSegment, isRetransmission bool, send func(Segment)) {
	segment.timestamp, segment.isLost, segment.isRetransmitted = now, false, isRetransmission
	if segment == &t.sent[0] {
		t.timeoutAt = now + t.getTimeout()
	}
	if isRetransmission && t.isEstablished() {
		t.stalledAt = min(t.stalledAt, now+t.stallTimeout)
	}
	send(t.addAcknowledgement(segment.Segment))
}

func (t *TCP) addAcknowledgement(segment Segment) Segment {
	segment.cumulative, segment.echo, t.acknowledgeAt = t.receivedNumber, t.echo, scenario.Forever
	for _, received := range t.outOfOrder {
		segment.selective = append(segment.selective, received.Number)
	}
	return segment
}

// Receive processes a segment, and returns the messages that it completes in order.
func (t *TCP) Receive(now time.Duration, segment Segment) (messages []Message) {
	t.handleAcknowledgement(now, segment)
	if segment.Number == 0 {
		return nil
	}
	if segment.Number == t.receivedNumber+1 && t.acknowledgeAt == scenario.Forever || segment.Number == 1 {
		t.echo = segment.timestamp
	}
	if segment.Number != t.receivedNumber+1 || len(t.outOfOrder) > 0 {
		t.quickCount = quickAcknowledgementCount
	}
	if t.quickCount > 0 || t.acknowledgeAt != scenario.Forever {
		t.acknowledgeAt, t.quickCount = now, max(t.quickCount-1, 0)
	} else {
		t.acknowledgeAt = now + acknowledgementDelay
	}
	index, isDuplicate := slices.BinarySearchFunc(t.outOfOrder, segment.Number, func(s Segment, number int) int { return s.Number - number })
	if segment.Number > t.receivedNumber && !isDuplicate {
		t.outOfOrder = slices.Insert(t.outOfOrder, index, segment)
	} else if segment.Number == 1 && len(t.sent) > 0 && t.sent[0].Number == 1 { // A repeated SYN repeats its answer.
		t.sent[0].isLost = true
	}
	for ; len(t.outOfOrder) > 0 && t.outOfOrder[0].Number == t.receivedNumber+1; t.outOfOrder = t.outOfOrder[1:] {
		messages = append(messages, t.outOfOrder[0].messages...)
		t.receivedNumber++
	}
	return messages
}

func (t *TCP) handleAcknowledgement(now time.Duration, acknowledgement Segment) {
	isWindowLimited, isFastRecovery := 2*t.countInFlight() >= int(t.window), t.isRecovering() && t.window >= t.threshold
	t.sampleRoundTrip(now, acknowledgement)
	for index := range t.sent {
		segment := &t.sent[index]
		if segment.isAcknowledged || !acknowledgement.covers(segment.Number) {
			continue
		}
		segment.isAcknowledged, segment.isLost = true, false
		if segment.timestamp >= t.deliveredSentAt && (!segment.isRetransmitted || now-segment.timestamp >= t.minRoundTrip) {
			t.deliveredSentAt, t.deliveredNumber = segment.timestamp, segment.Number
		}
		if isWindowLimited && !isFastRecovery && t.window < t.threshold {
			t.window++
		} else if isWindowLimited && !isFastRecovery {
			t.window += 1 / t.window
		}
	}
	if len(t.sent) > 0 && t.sent[0].isAcknowledged {
		t.sent = t.sent[acknowledgement.cumulative+1-t.sent[0].Number:]
		t.backoffCount, t.hasProbed, t.stalledAt = 0, false, scenario.Forever
		if t.timeoutAt = scenario.Forever; len(t.sent) > 0 {
			t.timeoutAt = now + t.getTimeout()
		}
		t.scheduleProbe(now)
	}
	t.detectLosses(now)
}

// sampleRoundTrip times the oldest newly acknowledged segment. So a lost acknowledgement lengthens the timeout.
func (t *TCP) sampleRoundTrip(now time.Duration, acknowledgement Segment) {
	index := slices.IndexFunc(t.sent, func(segment sentSegment) bool {
		return !segment.isAcknowledged && acknowledgement.covers(segment.Number) && (!segment.isRetransmitted || segment.Number <= acknowledgement.cumulative)
	})
	if index < 0 {
		return
	}
	sample := max(now-t.sent[index].timestamp, time.Microsecond)
	if t.sent[index].isRetransmitted {
		sample = max(now-acknowledgement.echo, sample)
	}
	if t.minRoundTrip = min(t.minRoundTrip, sample); !t.isEstablished() {
		t.roundTrip, t.variation = sample, sample/2
		return
	}
	change := ((t.roundTrip - sample).Abs() - t.variation) / 4
	if sample < t.roundTrip && change > 0 {
		change /= 8
	} else if change < 0 { // Linux keeps the maximum of a round trip, and decays towards that.
		change /= 4
	}
	t.variation += change
	t.roundTrip += (sample - t.roundTrip) / 8
}

// detectLosses marks each segment that a later one has overtaken by more than a quarter of the round trip.
func (t *TCP) detectLosses(now time.Duration) {
	t.reorderAt = scenario.Forever
	for index := range t.sent {
		segment := &t.sent[index]
		isOvertaken := segment.timestamp < t.deliveredSentAt || segment.timestamp == t.deliveredSentAt && segment.Number < t.deliveredNumber
		if segment.isAcknowledged || segment.isLost || !isOvertaken {
			continue
		}
		if lostAt := segment.timestamp + t.roundTrip + t.minRoundTrip/4; now < lostAt {
			t.reorderAt = min(t.reorderAt, lostAt)
		} else {
			segment.isLost, t.probeAt = true, scenario.Forever
			t.reduceWindow()
		}
	}
}
