package link

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// At 20% loss in each direction, one exchange in three fails. So the first timeouts indicate nothing,
// and a link is given up only after so many that chance cannot explain them.
const (
	// unresponsiveTimeoutCount consecutive timeouts stop bulk traffic and start the backoff.
	unresponsiveTimeoutCount = 3
	// deadTimeoutCount consecutive timeouts close a link that has also been silent for minDeadSilence.
	deadTimeoutCount = 11
	minDeadSilence   = 10 * time.Second
	// maxTimeoutCount consecutive timeouts close a link that is heard but acknowledges nothing.
	maxTimeoutCount = 30
	// From its pacedLossCount-th loss on, a frame waits for lossPause before each repetition. Such losses are not random:
	// a policer drops long packets, or the remote peer acknowledges only empty ones. Neither causes a timeout.
	pacedLossCount = deadTimeoutCount + 1
	lossPause      = 400 * time.Millisecond
	// maxFrameLossCount losses of one frame close the link, unless another such frame has arrived within minDeadSilence.
	maxFrameLossCount = 2 * maxTimeoutCount
	// maxBackoff bounds the backoff, unless the measured timeout is longer. It is the recovery time after a radio fade.
	maxBackoff = 1500 * time.Millisecond
	// probePacketCount is the number of packets for each timeout on an unresponsive link.
	probePacketCount = 2
	// maxProbeSize limits the data in those packets, which may be what overloads a faded link.
	maxProbeSize = 256
	// maxSilentProbeSize replaces it for a slow peer that has stopped answering. It leaves room for a lone offer.
	maxSilentProbeSize = 32
	// minTimestampedSize spares short packets a timestamp: they do not fill a queue.
	minTimestampedSize = 200
	// idleDeadTimeoutCount replaces deadTimeoutCount for a metered peer behind NAT. One lost keep-alive
	// may end its mapping until the next.
	idleDeadTimeoutCount = 24

	// maxTrackedPacketCount limits the packets that await an acknowledgement. Above it, nothing is sent.
	maxTrackedPacketCount = 4096
	// maxLostPacketCount limits the timed-out packets that are remembered in case their acknowledgement is only late.
	maxLostPacketCount = 64
	// maxUntrackedBytes makes every fourth piece of a live body ask for an acknowledgement at an overloaded uplink.
	maxUntrackedBytes = 3 << 10
	// reorderPacketCount later packets must be acknowledged before a packet counts as lost at once.
	reorderPacketCount = 3
)

// sentPacket is a packet that awaits an acknowledgement.
type sentPacket struct {
	number uint64
	sentAt time.Duration
	frames []*frame
	size   int32
	// flightSize includes the packets without an acknowledgement that preceded it. See skipsAcknowledgement.
	flightSize int32
	ping       bool
	hasClaim   bool
}

// sender is the sending half of a link.
type sender struct {
	framesByKey map[uint64][]*frame // nil, or all unfinished frames whose key is not 0

	// barrier is the frame of the latest Message.IsBarrier, or nil.
	barrier           *frame
	queues            [priorityCount]frameQueue
	queuedBytes       [priorityCount]int
	delayed           frameQueue
	delayedUntil      time.Duration
	lastMessageNumber uint64
	pingPending       bool

	// packets is in order of packet number. The first lostCount have timed out, and the others are in flight.
	packets       []sentPacket
	lostCount     int
	inFlightBytes int
	// untrackedBytes of live bodies have been sent since the last packet in packets.
	untrackedBytes int
	// largestAcknowledged is one more than the largest acknowledged packet number, or 0.
	largestAcknowledged uint64

	// unansweredSince is when the first packet that needs an acknowledgement was sent after the last answer, or wire.Never.
	unansweredSince time.Duration
	timeoutCount    int
	lastTimeoutAt   time.Duration
	// requestedAt is the time of the last RecordRequest, and expectedAt that of the last ExpectResponse.
	requestedAt, expectedAt time.Duration
	// Frames with pacedLossCount losses wait until pausedUntil. One was last acknowledged at recoveredAt.
	pausedUntil, recoveredAt time.Duration
	// steadyBytes have been acknowledged since the last stall of a tunnel, up to minSteadyBytes.
	steadyBytes int32
}

// Probe tests the link with a packet that is retransmitted until it is acknowledged or the link times out.
func (l *Link) Probe() {
	if !l.closed {
		l.sender.pingPending = true
		l.markDirty()
	}
}

// endBackoff probes an unresponsive link at once, after a sign that its path works again. The backoff lasts longer than
// a timeout, which on a slow link is a large part of a deadline.
func (l *Link) endBackoff(now time.Duration) {
	if l.IsResponsive() {
		return
	}
	for s := &l.sender; s.lostCount < len(s.packets) && now-s.packets[s.lostCount].sentAt > l.path.minRoundTrip/2; {
		s.lostCount++
		l.handlePacketLost(&s.packets[s.lostCount-1])
	}
	l.Probe()
}

// RecordRequest lets the response to a request pass an unresponsive link, until the next timeout. Acknowledgements
// are often lost together, and the request shows that the remote peer is up and has room.
func (l *Link) RecordRequest() {
	l.sender.requestedAt = l.endpoint.now
	l.markDirty()
}

// canSend reports whether the link's own limits allow a packet of the given priority.
func (l *Link) canSend(now time.Duration, priority Priority) bool {
	s := &l.sender
	now = l.endpoint.getPacingTime(now)
	switch {
	case l.closed || len(s.packets) >= maxTrackedPacketCount:
		return false
	case l.isProbingOnly(priority):
		return len(s.packets)-s.lostCount < probePacketCount
	case priority < PriorityBody:
		return s.inFlightBytes < 2*l.path.getMaxWindow() && (priority == PriorityControl || l.path.pacer.Available(now) >= 0)
	default:
		return s.inFlightBytes < l.getWindow() && l.path.pacer.Available(now) >= l.path.bulkReserve
	}
}

// ExpectResponse lets a request pass an unresponsive link, if the remote peer has been heard since the last timeout.
// At 20% loss, one message in twenty times out three times by chance.
func (l *Link) ExpectResponse() { l.sender.expectedAt = l.endpoint.now }

// IsResponseQueued reports whether the response after the last ExpectResponse may be in a queue that a fade has left.
func (l *Link) IsResponseQueued() bool {
	e := l.endpoint
	return e.GetFadeDelay() > 0 && l.sender.expectedAt+l.RetransmitTimeout() > e.GetDownlinkDrainedAt()
}

// isProbingOnly reports whether the link is limited to a few short packets. A slow peer's few packets time out
// together by chance, and its control messages must not then wait for the backoff.
func (l *Link) isProbingOnly(priority Priority) bool {
	s := &l.sender
	switch {
	case l.IsResponsive(), s.requestedAt > s.lastTimeoutAt:
		return false
	case priority != PriorityControl:
		return true
	}
	return l.lastHeardAt <= s.lastTimeoutAt || !l.endpoint.isSlow() && s.expectedAt <= s.lastTimeoutAt
}

// getProbeSize returns the limit of the data in a probe. A silent peer may have restarted, and then receives and discards
// the probes of all its former neighbors while it opens new links.
func (l *Link) getProbeSize(priority Priority) int {
	if priority != PriorityControl && l.claims.remote.IsSlow() && !l.isOnSharedChannel && l.CountSilentTimeouts() > 0 {
		return maxSilentProbeSize
	}
	return maxProbeSize
}

// hasPacketReady reports whether the link would send a packet if the scheduler chose it at the given priority.
func (l *Link) hasPacketReady(now time.Duration, priority Priority) bool {
	if l.session.IsSuspended() {
		return false
	}
	if priority == PriorityControl && !l.closed {
		if now >= l.receiver.acknowledgeAt || (l.sender.pingPending && l.canSend(now, priority)) {
			return true
		}
	}
	return l.hasFrameReady(now, priority)
}

func (l *Link) hasFrameReady(now time.Duration, priority Priority) bool {
	if barrier := l.sender.barrier; barrier != nil && !barrier.finished && priority != PriorityControl {
		return false
	}
	f := l.sender.queues[priority].peek()
	return f != nil && (f.lossCount < pacedLossCount || now >= l.sender.pausedUntil) && l.canSend(now, priority)
}

// fillPacket appends queued frames up to the given priority while they fit, and returns those that it took.
func (l *Link) fillPacket(now time.Duration, plaintext []byte, lastPriority Priority) ([]byte, []*frame) {
	var frames []*frame
	for priority := PriorityControl; priority <= lastPriority && !l.mtu.needsShortPing; priority++ {
		queue := &l.sender.queues[priority]
		for l.hasFrameReady(now, priority) {
			l.refreshFrame(now, queue.head)
			if queue.head.isLivePiece() {
				queue.head.unacknowledged = l.skipsAcknowledgement()
			}
			extended := appendFrame(plaintext, queue.head)
			if len(extended)-len(plaintext) > l.maxPlaintextSize {
				l.splitFrame(queue)
				continue
			}
			if len(extended) > l.maxPlaintextSize || l.isProbingOnly(priority) && len(extended) > l.getProbeSize(priority) {
				break
			}
			plaintext, frames = extended, append(frames, queue.pop())
		}
	}
	return plaintext, frames
}

// skipsAcknowledgement reports whether the next piece of a live body needs none. An overloaded uplink spaces
// the packets of each link so far apart that each would cause its own.
func (l *Link) skipsAcknowledgement() bool {
	return l.endpoint.IsUplinkOverloaded() && !l.claims.remote.IsSlow() && !l.isTunneled() &&
		l.sender.untrackedBytes < min(maxUntrackedBytes, l.getWindow()/2)
}

// sendPacket sends one packet with everything that fits. Bulk frames join only at the bulk priority that was
// scheduled, so they never make an urgent packet longer.
func (l *Link) sendPacket(now time.Duration, priority Priority) {
	s := &l.sender
	l.releaseDelayed()
	plaintext, frames := l.fillPacket(now, l.endpoint.plaintext[:0], max(priority, PriorityOrder))
	// On an unresponsive link every packet is a ping, so that the verdict does not depend on what is queued.
	isProbe := s.pingPending || l.mtu.needsShortPing || !l.IsResponsive()
	// A short ping blocks all frames, so it passes whenever one of them would.
	ping := isProbe && (l.canSend(now, PriorityControl) || len(frames) == 0 && priority != PriorityControl)
	isTracked := slices.ContainsFunc(frames, func(f *frame) bool { return !f.unacknowledged })
	if ping = ping && (isTracked || len(plaintext) < l.maxPlaintextSize); ping && !isTracked {
		plaintext = append(plaintext, framePing)
	}
	plaintext, hasClaim := l.insertPendingClaim(plaintext)
	plaintext = l.appendAcknowledgementOrTimestamp(now, plaintext)
	number := l.sendPlaintext(now, plaintext)
	size, hasPiece := len(plaintext)+l.getPacketOverhead(), slices.ContainsFunc(frames, (*frame).isLivePiece)
	if isTracked || ping || hasPiece {
		// Lost packets do not use the remote downlink. The bound keeps congestion loss from raising the rate without end.
		l.path.pacer.Charge(now, float64(size)*(1-min(l.LossRate(), maxRandomLossRate)))
	}
	if !isTracked && !ping {
		if hasPiece {
			s.untrackedBytes += size
		}
		for _, f := range slices.Backward(frames) {
			l.handleFrameSent(f)
		}
		return
	}
	if ping { // repeat it on a link that has started to time out
		s.pingPending, l.mtu.needsShortPing = !l.IsResponsive() && len(s.packets) == s.lostCount, false
	}
	s.packets = append(s.packets, sentPacket{
		number: number, sentAt: now, frames: frames, size: int32(size), flightSize: int32(size + s.untrackedBytes),
		ping: ping && isProbe, hasClaim: hasClaim,
	})
	s.inFlightBytes, s.untrackedBytes = s.inFlightBytes+size+s.untrackedBytes, 0
	s.unansweredSince = min(s.unansweredSince, now)
	l.path.roundPeakBytes = max(l.path.roundPeakBytes, s.inFlightBytes)
	for _, f := range slices.Backward(frames) {
		f.inFlightCount++
		l.handleFrameSent(f)
	}
}

// appendAcknowledgementOrTimestamp ends a packet. Either frame tells the receiver when it was sent.
func (l *Link) appendAcknowledgementOrTimestamp(now time.Duration, plaintext []byte) []byte {
	if l.receiver.acknowledgeAt != wire.Never {
		extended := appendAcknowledgementFrame(plaintext, l.buildAcknowledgement(now))
		if len(extended) <= l.maxPlaintextSize+timestampFrameSize {
			l.handleAcknowledgementSent()
			return extended
		}
	}
	if len(plaintext) < minTimestampedSize {
		return plaintext
	}
	return binary.BigEndian.AppendUint16(append(plaintext, frameTimestamp), convertToTimestamp(now))
}

func (l *Link) sendPlaintext(now time.Duration, plaintext []byte) (packetNumber uint64) {
	if l.liveness.sentAt = now; l.sendAsCleartext(plaintext) {
		return 0 // Such a packet is not tracked.
	}
	return l.session.Send(now, plaintext)
}

// sendPadded sends a packet of a measurement, padded to packetSize, past the scheduler. It is charged to the uplink in full.
func (l *Link) sendPadded(now time.Duration, plaintext []byte, packetSize int) (packetNumber uint64) {
	l.endpoint.isSendingPadded = true
	defer func() { l.endpoint.isSendingPadded = false }()
	return l.sendPlaintext(now, append(plaintext, make([]byte, max(packetSize-l.getPacketOverhead()-len(plaintext), 0))...))
}

// sendLinkMessage queues a short reliable message for the remote end of the link itself.
func (l *Link) sendLinkMessage(kind wire.Kind, body []byte) {
	l.sender.lastMessageNumber++
	l.accountQueuedBytes(PriorityControl, len(body)+frameAccountingSize)
	l.sender.queues[PriorityControl].pushBack(&frame{kind: kind, encodedKind: kind, number: l.sender.lastMessageNumber, body: body})
	l.markDirty()
}

// handleFrameSent queues the next copy of a frame, or ends an unreliable frame that has none left.
func (l *Link) handleFrameSent(f *frame) {
	f.started = true
	if f.copies > 0 {
		f.copies--
		l.sender.queues[f.priority].pushFront(f)
	} else if f.number == 0 {
		l.finishFrame(f)
	}
}

func (l *Link) handleAcknowledgement(now time.Duration, a *acknowledgement) {
	s := &l.sender
	s.largestAcknowledged = max(s.largestAcknowledged, a.largest+1)
	// Only packets up to a.largest can be settled. The reordered ones among them move up to the unaffected rest.
	end, _ := slices.BinarySearchFunc(s.packets, a.largest+1, func(p sentPacket, number uint64) int {
		return cmp.Compare(p.number, number)
	})
	start, largestSize := end, int32(0)
	for index := end - 1; index >= 0; index-- {
		packet, inFlight := s.packets[index], index >= s.lostCount
		switch {
		case a.contains(packet.number):
			if packet.number == a.largest {
				l.endpoint.recordUplinkDelay(now, l, packet.sentAt, l.path.addDelaySample(now, packet.sentAt, a))
			}
			largestSize = max(largestSize, packet.size)
			l.recordTunnelDelivery(now-packet.sentAt, packet.size)
			l.handlePacketAcknowledged(&packet, inFlight)
		case inFlight && packet.number+reorderPacketCount > a.largest:
			start--
			s.packets[start] = packet
		default:
			// A packet below the bitmap may have arrived, with all its acknowledgements lost.
			if a.largest-packet.number <= uint64(8*len(a.bitmap)) {
				if l.recordOutcome(true); packet.size > largestSize {
					l.recordSizeLost(packet.size)
				}
			}
			if inFlight {
				l.handlePacketLost(&packet)
			}
		}
	}
	s.lostCount = max(0, s.lostCount-end)
	s.dropOldestPackets(start)
	l.checkPathMTU(now, a, largestSize)
}

func (s *sender) dropOldestPackets(count int) {
	if s.packets = slices.Delete(s.packets, 0, count); len(s.packets) == 0 {
		s.packets = nil
	}
}

func (l *Link) recordOutcome(lost bool) {
	l.path.addLossSample(lost)
	l.endpoint.loss.addSample(lost, 4*lossSampleCount)
	l.endpoint.recordLoss(l.endpoint.now, &l.endpoint.access.uplink, l, lost)
}

func (l *Link) handlePacketAcknowledged(packet *sentPacket, inFlight bool) {
	l.sender.timeoutCount = 0
	if packet.sentAt >= l.sender.unansweredSince {
		l.sender.unansweredSince = wire.Never
	}
	l.recordOutcome(false)
	l.recordSizeAcknowledged(packet.size)
	if packet.hasClaim && packet.number >= l.claims.localNumber {
		l.claims.isPending = false
	}
	if l.isRepresentative() {
		l.endpoint.recordDeparture(int(packet.flightSize))
		l.endpoint.stall.acknowledgedSentAt = max(l.endpoint.stall.acknowledgedSentAt, packet.sentAt)
	}
	for _, f := range packet.frames {
		if f.lossCount >= pacedLossCount {
			l.sender.recoveredAt = l.endpoint.now
		}
		l.finishFrame(f)
	}
	if inFlight {
		l.sender.inFlightBytes -= int(packet.flightSize)
	}
}

// handlePacketLost requeues the frames of a packet that no other transmission covers, ahead of new frames.
func (l *Link) handlePacketLost(packet *sentPacket) {
	s := &l.sender
	s.inFlightBytes -= int(packet.flightSize)
	s.pingPending = s.pingPending || packet.ping
	for _, f := range slices.Backward(packet.frames) {
		if f.inFlightCount--; f.inFlightCount == 0 && !f.finished && !f.queued {
			if l.IsResponsive() {
				f.copies = f.retryCopies
			}
			s.queues[f.priority].pushFront(f)
			l.countFrameLoss(f)
		}
	}
}

func (l *Link) countFrameLoss(f *frame) {
	s, now := &l.sender, l.endpoint.now
	if f.lossCount = min(f.lossCount+1, maxFrameLossCount); f.lossCount >= pacedLossCount {
		s.pausedUntil = now + lossPause
	}
	if f.lossCount == maxFrameLossCount && now-max(s.recoveredAt, l.OpenedAt()) > minDeadSilence {
		l.Close(ReasonTimeout)
	}
}

// getLossDeadline returns the time at which the oldest packet in flight counts as lost.
func (l *Link) getLossDeadline() time.Duration {
	s := &l.sender
	if s.lostCount == len(s.packets) {
		return wire.Never
	}
	packet := &s.packets[s.lostCount]
	if packet.number < s.largestAcknowledged { // overtaken: wait only for reordering
		return packet.sentAt + l.path.smoothedRoundTrip*9/8
	}
	timeout := l.path.getRetransmitTimeout()
	// On a slow link the likely cause of a timeout is a queue, which a hasty retransmission would lengthen.
	timeout += time.Duration(min(s.timeoutCount, 4)) * 2 * l.path.packetTime
	if !l.IsResponsive() {
		timeout = max(timeout*3/2, min(timeout<<min(s.timeoutCount-unresponsiveTimeoutCount+1, 10), l.getMaxBackoff()))
	}
	if l.isTunneled() {
		timeout = max(timeout, minTunnelTimeout)
	}
	// This link's own samples lag behind the queues that all links share.
	timeout = max(timeout, l.path.minRoundTrip+l.endpoint.GetFadeDelay())
	// Later packets cause further acknowledgements, which make up for a lost one. Wait for a few of them.
	return min(s.packets[len(s.packets)-1].sentAt, packet.sentAt+3*l.path.getAcknowledgementDelay()) + timeout
}

func (l *Link) detectTimeouts(now time.Duration) {
	s := &l.sender
	for now >= l.getLossDeadline() {
		packet := &s.packets[s.lostCount]
		s.lostCount++
		l.handlePacketLost(packet)
		// Packets that were in flight together count as one timeout.
		if packet.number >= s.largestAcknowledged && packet.sentAt >= s.lastTimeoutAt {
			l.recordSizeTimedOut(packet.size)
			s.timeoutCount++
			s.lastTimeoutAt = now
			l.endpoint.stall.recordTimeout(l, packet.sentAt)
		}
	}
	if excess := s.lostCount - maxLostPacketCount; excess > 0 {
		s.lostCount -= excess
		s.dropOldestPackets(excess)
	}
	timeoutLimit := deadTimeoutCount
	if remote := &l.claims.remote; remote.IsMetered && !remote.IsPublic {
		timeoutLimit = idleDeadTimeoutCount
	}
	if s.timeoutCount >= maxTimeoutCount || (s.timeoutCount >= timeoutLimit && now-l.lastHeardAt >= minDeadSilence) {
		l.Close(ReasonTimeout)
	}
}
