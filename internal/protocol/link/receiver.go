package link

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// numberWindowSize is how many recent packet or message numbers a link remembers.
	numberWindowSize = 256
	// maxCountedGap limits the losses that one gap in the packet numbers counts for, since an outage is no congestion.
	maxCountedGap = 8
	// acknowledgementRepeatCount acknowledgements report each packet, so that losing a few causes no retransmission.
	acknowledgementRepeatCount = 5
	// maxUnacknowledgedCount packets are acknowledged without further delay.
	maxUnacknowledgedCount = 12

	// Sending an acknowledgement costs several times as much CPU as receiving a packet, so those that short packets
	// cause have budgets: one for each link, and sharedAcknowledgementRate a second for all. A link that has exhausted
	// both gets one in each linkAcknowledgementInterval. The downlink rate already bounds the number of longer packets.
	maxShortPacketSize          = 480
	linkAcknowledgementInterval = time.Second
	linkAcknowledgementBurst    = 16
	sharedAcknowledgementRate   = 500
)

// numberWindow is the set of received numbers among the most recent numberWindowSize.
type numberWindow struct {
	largest uint64
	bits    [numberWindowSize / 64]uint64
}

func (w *numberWindow) contains(number uint64) bool {
	return number <= w.largest && w.largest-number < numberWindowSize && w.bits[number%numberWindowSize/64]>>(number%64)&1 == 1
}

func (w *numberWindow) add(number uint64) {
	if number > w.largest && number-w.largest >= numberWindowSize {
		*w = numberWindow{largest: number}
	}
	for w.largest < number {
		w.largest++
		w.bits[w.largest%numberWindowSize/64] &^= 1 << (w.largest % 64)
	}
	if w.largest-number < numberWindowSize {
		w.bits[number%numberWindowSize/64] |= 1 << (number % 64)
	}
}

// receiver is the receiving half of a link.
type receiver struct {
	// stride is that of the latest fragment, or 0.
	stride          int
	strideExpiresAt time.Duration

	packets, messages   numberWindow
	largestArrivedAt    time.Duration
	acknowledgeAt       time.Duration
	unacknowledgedCount int
	budgetFullAt        time.Duration // when the link's acknowledgement budget has refilled
	isDeferring         bool          // the pending acknowledgement is over budget
	// reportedLargest holds the largest packet number of the last acknowledgements, oldest first.
	reportedLargest [acknowledgementRepeatCount]uint64

	// delayedUntil is maxFreshDelay after the last packet that took that much longer than the fastest.
	delayedUntil time.Duration

	partials       []*partialMessage
	partialBytes   int
	isInSplitFrame bool
}

func (l *Link) buildAcknowledgement(now time.Duration) acknowledgement {
	r := &l.receiver
	largest := r.packets.largest
	bitmap := l.endpoint.bitmap[:(min(largest-r.reportedLargest[0], numberWindowSize)+7)/8]
	clear(bitmap)
	for bit := range min(uint64(8*len(bitmap)), largest) {
		if r.packets.contains(largest - 1 - bit) {
			bitmap[bit/8] |= 1 << (bit % 8)
		}
	}
	arrivedAt := l.getStatedArrival()
	return acknowledgement{largest: largest, arrival: convertToTimestamp(arrivedAt), delay: now - arrivedAt, bitmap: bitmap}
}

func (l *Link) handleAcknowledgementSent() {
	r := &l.receiver
	r.acknowledgeAt, r.unacknowledgedCount = wire.Never, 0
	copy(r.reportedLargest[:], r.reportedLargest[1:])
	r.reportedLargest[acknowledgementRepeatCount-1] = r.packets.largest
}

// handlePacket processes the plaintext of an authenticated packet.
func (l *Link) handlePacket(now time.Duration, packetNumber uint64, plaintext []byte) {
	r := &l.receiver
	l.lastHeardAt, l.confirmedAt = now, min(l.confirmedAt, now)
	if now-l.path.minRoundTrip-l.path.packetTime >= l.sender.unansweredSince {
		// an earlier packet may have been on its way, or in a queue
		l.sender.unansweredSince = wire.Never
	}
	if len(plaintext) > 2*r.stride { // The remote end has raised its path MTU again.
		r.stride = 0
	}
	l.handleRemoteActivity(now)
	l.markDirty()
	if l.isRepresentative() {
		l.endpoint.recordArrival(now, len(plaintext)+l.getPacketOverhead())
	}
	if packetNumber > r.packets.largest {
		l.endpoint.downlink.recordLossRun(min(packetNumber-r.packets.largest, maxCountedGap) - 1)
		for gap := min(packetNumber-r.packets.largest, maxCountedGap); gap > 0; gap-- {
			l.endpoint.recordLoss(now, &l.endpoint.access.downlink, l, gap > 1)
		}
	} else { // it was only reordered
		l.endpoint.access.downlink.loss.lost = max(l.endpoint.access.downlink.loss.lost-1, 0)
	}
	if r.packets.add(packetNumber); packetNumber == r.packets.largest {
		r.largestArrivedAt = now
	}
	needsAcknowledgement, err := l.handleFrames(now, packetNumber, plaintext)
	switch {
	case errors.Is(err, wire.ErrMisbehavior):
		l.Close(ReasonBanned)
	case err != nil:
		l.Close(ReasonMalformed)
	case needsAcknowledgement:
		l.scheduleAcknowledgement(now, len(plaintext))
	}
}

func (l *Link) scheduleAcknowledgement(now time.Duration, plaintextSize int) {
	r := &l.receiver
	if plaintextSize > maxShortPacketSize {
		r.isDeferring = false
	} else if r.acknowledgeAt == wire.Never {
		if r.isDeferring = !l.takeAcknowledgementToken(now); r.isDeferring {
			r.acknowledgeAt = now + linkAcknowledgementInterval
			r.budgetFullAt += linkAcknowledgementInterval
		}
	}
	if r.isDeferring {
		return
	}
	r.acknowledgeAt = min(r.acknowledgeAt, now+l.path.getAcknowledgementDelay())
	if r.unacknowledgedCount++; r.unacknowledgedCount >= maxUnacknowledgedCount {
		r.acknowledgeAt = now
	}
}

// newAcknowledgementBudget returns the shared budget. A slow CPU gets less: about 1% of its time,
// as sending a packet costs a tenth of a public-key operation.
func newAcknowledgementBudget(publicKeyCost time.Duration) wire.Budget {
	return wire.NewBudget(min(sharedAcknowledgementRate, 0.1/max(publicKeyCost, time.Microsecond).Seconds()),
		2*sharedAcknowledgementRate)
}

// takeAcknowledgementToken draws on the link's own budget, and then on the one that all links share.
func (l *Link) takeAcknowledgementToken(now time.Duration) bool {
	r := &l.receiver
	fullAt := max(r.budgetFullAt, now) + linkAcknowledgementInterval
	if fullAt-now > linkAcknowledgementBurst*linkAcknowledgementInterval {
		return l.endpoint.acknowledgementBudget.Take(now, 1)
	}
	r.budgetFullAt = fullAt
	return true
}

// RefillAcknowledgementBudget follows a delivery that cannot be forged or repeated. A flood exhausts the shared budget,
// and deferred acknowledgements make the remote peer take the link for unresponsive, and hold back its next order.
func (l *Link) RefillAcknowledgementBudget() { l.receiver.budgetFullAt = 0 }

func (l *Link) handleFrames(now time.Duration, packetNumber uint64, plaintext []byte) (needsAcknowledgement bool, err error) {
	reader := wire.NewReader(plaintext)
	for reader.Len() > 0 && err == nil && !l.closed {
		switch frameType := reader.Byte(); {
		case frameType == frameUnacknowledged:
			err = l.handleDataFrame(now, reader.Byte(), reader)
		case frameType == frameFragment || frameType >= byte(kindTrainRequest):
			needsAcknowledgement, err = true, l.handleDataFrame(now, frameType, reader)
		case frameType == framePing:
			needsAcknowledgement = true
		case frameType == frameAcknowledgement:
			// After the acknowledgement of an unsent packet, every loss would look like reordering and never time out.
			if a := readAcknowledgementFrame(reader); a.largest >= l.session.NextPacketNumber() {
				reader.Fail()
			} else if reader.Err() == nil {
				l.handleTimestamp(now, a.arrival+convertToTimestamp(a.delay))
				l.handleAcknowledgement(now, &a)
			}
		case frameType == frameClose:
			l.close(l.interpretRemoteClose(now, CloseReason(reader.Byte()))|reasonRemoteFlag, false)
		default:
			l.handleMeasurementFrame(now, packetNumber, frameType, reader)
		}
	}
	if err != nil {
		return false, err
	}
	return needsAcknowledgement, reader.Err()
}

// handleDataFrame processes a message or a fragment.
func (l *Link) handleDataFrame(now time.Duration, frameType byte, reader *wire.Reader) error {
	if frameType == frameFragment {
		if f := readFragmentFrame(reader); reader.Err() == nil {
			return l.handleFragment(now, f)
		}
	} else if number, body := readMessageFrame(reader); reader.Err() == nil {
		return l.deliverMessage(now, wire.Kind(frameType), number, body)
	}
	return reader.Err()
}

// handleMeasurementFrame processes the frames that are neither acknowledged nor retransmitted.
func (l *Link) handleMeasurementFrame(now time.Duration, packetNumber uint64, frameType byte, reader *wire.Reader) {
	switch frameType {
	case framePadding:
		reader.Rest()
	case frameTimestamp:
		l.handleTimestamp(now, reader.Uint16())
	case frameClaim:
		l.handleClaim(now, packetNumber, readClaim(reader))
	case frameTrain:
		l.handleTrainPacket(now, reader.Byte(), int(reader.Byte()), int(reader.Byte()))
	case frameEchoRequest:
		l.handleEchoRequest(now, reader.Uint32())
	case frameEcho:
		l.handleEcho(now, reader.Uint32(), reader.Uint32())
	case frameBlackHole:
		l.handleBlackHole(now)
	case frameSilenceEnd:
		l.handleSilenceEnd(now)
	default:
		reader.Fail()
	}
}

func (l *Link) handleTimestamp(now time.Duration, sentAt uint16) {
	delay := l.path.inboundDelay.addSample(now, convertToTimestamp(now)-sentAt, l.path.getMaxDelayDecrease())
	l.endpoint.recordQueueDelay(now, &l.endpoint.access.downlink, l, delay)
	if delay > maxFreshDelay {
		l.receiver.delayedUntil = now + maxFreshDelay
	}
}

// handleSplitFrame processes the body of kindFrame.
func (l *Link) handleSplitFrame(now time.Duration, body []byte) error {
	if l.receiver.isInSplitFrame {
		return fmt.Errorf("%w: a split frame contains another", wire.ErrMalformed)
	}
	l.receiver.isInSplitFrame = true
	defer func() { l.receiver.isInSplitFrame = false }()
	reader := wire.NewReader(bytes.TrimPrefix(body, []byte{frameUnacknowledged}))
	return l.handleDataFrame(now, reader.Byte(), reader)
}

func (l *Link) deliverMessage(now time.Duration, kind wire.Kind, number uint64, body []byte) error {
	if number != 0 {
		if l.receiver.messages.contains(number) {
			return nil
		}
		l.receiver.messages.add(number)
	}
	switch {
	case kind == kindTrainRequest:
		return l.handleTrainRequest(now, body)
	case kind == kindSilenceRequest:
		return l.handleSilenceRequest(body)
	case kind == kindFrame:
		return l.handleSplitFrame(now, body)
	case kind < wire.KindOverlay:
		return fmt.Errorf("%w: message kind %#x is a frame type", wire.ErrMalformed, byte(kind))
	}
	l.liveness.usedAt = now
	return l.endpoint.handler.HandleMessage(now, l, kind, body)
}
