package survey

import (
	"bytes"
	"cmp"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// A peer answers answerBurst polls of one link at once, and answerRate a second.
	answerRate  = 0.2
	answerBurst = 16
	// No poll is answered while the CPU budget is overdrawn by more than maxSigningBacklog.
	maxSigningBacklog = 50 * time.Millisecond

	// A leaf pays for every poll that comes before a round shows its receipt. So a hub polls at a random time in
	// pollWindow, and any other forwarder from secondaryPollTime, in secondaryPollWindow. Each repeats after about retryInterval.
	pollWindow          = 14 * time.Second
	secondaryPollTime   = 16 * time.Second
	secondaryPollWindow = 24 * time.Second
	retryInterval       = 18 * time.Second
	// A first poll that has been queued for pollLifetime is discarded, since a newer round may show the receipt.
	pollLifetime = minRoundInterval
	// Further polls are acknowledged. From urgentTime, each neighbor polls about every lateRetryInterval, and the answers are
	// acknowledged too. So packet loss cannot hide a station with one honest neighbor.
	urgentTime        = 40 * time.Second
	lateRetryInterval = 6 * time.Second
)

// pace shortens the intervals of polls and bursts where rounds come sooner, to (pace+1)/paceCount of their length.
type pace uint8

const (
	paceCount = 1 << (8 - flagBitCount)
	// A pace makes pollWindow feedbackFactor times the sum of the poller's feedback time and the round trip.
	feedbackFactor = 5
)

func (v *session) computePace(l *link.Link) pace {
	if v.feedbackTime == 0 {
		return paceCount - 1
	}
	return pace(min(paceCount*feedbackFactor*(v.feedbackTime+l.RoundTrip())/pollWindow, paceCount-1))
}

func (p pace) scale(interval time.Duration) time.Duration {
	return interval * time.Duration(p+1) / paceCount
}

// takeUnsolicitedTurn reports whether a message of l may cause public-key work, and takes cost from its budget if so.
func (s *Surveyor) takeUnsolicitedTurn(now time.Duration, l *link.Link, cost float64) bool {
	return s.cpuBudget.ReadyAt(now, 0) <= now+maxSigningBacklog && s.getLinkState(l).answerBudget.Take(now, cost)
}

// handlePoll answers without proof that a survey exists, which would cost a leaf more than the answer.
// A neighbor thus learns only what this device states about itself.
func (s *Surveyor) handlePoll(now time.Duration, l *link.Link, p poll, pollSize int) {
	if !s.takeUnsolicitedTurn(now, l, 1) {
		return
	}
	isForwarder, isRelay := s.isForwarding(p.nonce), s.getAccess().IsRelay
	if !isForwarder {
		s.getLeafSurvey(p.nonce).wireBytes += l.ComputeWireSize(pollSize)
	}
	isOnChannel := s.config.Channel.contains(l)
	if prefixes := s.resolveOrders(p); prefixes == nil {
		s.sendMessage(l, link.Message{Kind: KindListRequest, Body: encodeNonce(p.nonce), Unacknowledged: isOnChannel})
	} else if receipt := s.signReceipt(now, p.nonce, prefixes); isOnChannel {
		s.sendOnChannel(l, KindAnswer, append(encodeNonce(p.nonce), receipt.Encoded...))
	} else if isForwarder {
		s.sendMessage(l, link.Message{Kind: KindAnswer, Body: append(encodeNonce(p.nonce), receipt.Encoded...), Unacknowledged: isRelay && !p.isUrgent})
	} else {
		s.answerInBursts(now, l, p, receipt)
		s.followReceipt(now, l, p.nonce, prefixes, receipt)
	}
	if !isRelay { // which gets no announcements until it has fetched a round
		s.handleOffer(now, l, p.nonce, 0)
	}
}

// resolveOrders returns nil if p has no list, and neither an earlier poll nor the orders in its span match its checksum.
func (s *Surveyor) resolveOrders(p poll) prefixList {
	if p.prefixes != nil {
		return p.prefixes
	}
	prefixes := p.span.listPrefixes(s.config.OrderSet)
	if digest := prefixes.computeDigest(); [8]byte(digest[:]) == p.checksum {
		return prefixes
	}
	for _, own := range s.ownReceipts {
		if own.challenge.Nonce == p.nonce && [8]byte(own.challenge.Orders.prefixDigest[:]) == p.checksum {
			return own.challenge.Orders.prefixes
		}
	}
	return nil
}

// pollNeighbors waits until this peer's own receipt has arrived, which proves that it has a route to the operator.
func (s *Surveyor) pollNeighbors(now time.Duration, current *session) {
	if current.feedbackTime == 0 && now-current.startedAt < secondaryPollTime {
		return
	}
	for l := range s.listNeighbors() {
		if !current.pending.contains(l.Certificate().Serial) {
			continue
		}
		state := current.neighbors.Add(l)
		if s.config.Channel.leadsToStation(l) {
			state.pollAt, s.channelAt = cmp.Or(state.pollAt, now), now
			continue
		} else if state.pollAt == 0 {
			state.pollAt = s.drawFirstPollTime(now, current, l)
		}
		if now < state.pollAt || state.answer != nil || l.QueuedBytes(link.PrioritySurvey) > 0 {
			continue
		}
		state.pollAt, state.pollCount = s.drawRetryTime(now, current, l), state.pollCount+1
		message := link.Message{Kind: KindPoll, Body: current.startPoll(now, l, len(current.orders.prefixes) == 1), Key: current.nonce}
		if state.pollCount == 1 && now-current.startedAt < urgentTime {
			message.Unacknowledged, message.ExpiresAt = true, now+pollLifetime
		}
		s.sendMessage(l, message)
	}
}

// startPoll returns the body of a poll for l.
func (v *session) startPoll(now time.Duration, l *link.Link, hasList bool) []byte {
	state := v.neighbors.Add(l)
	state.isPolled, state.mayRequestList = true, !hasList
	p := poll{nonce: v.nonce, span: v.span, checksum: [8]byte(v.orders.prefixDigest[:]), isUrgent: now-v.startedAt >= urgentTime, pace: v.computePace(l)}
	if hasList {
		p.prefixes = v.orders.prefixes
	}
	return p.encode()
}

// handleListRequest serves a station that lacks a surveyed order, or holds others in the same span.
func (s *Surveyor) handleListRequest(now time.Duration, l *link.Link, current *session) {
	if state := current.neighbors.Get(l); state != nil && s.config.Channel.leadsToStation(l) {
		state.needsList = true
	} else if state != nil && state.mayRequestList {
		s.sendMessage(l, link.Message{Kind: KindPoll, Body: current.startPoll(now, l, true)})
	}
}

func (s *Surveyor) drawFirstPollTime(now time.Duration, current *session, l *link.Link) time.Duration {
	scale := current.computePace(l).scale
	secondaryAt := current.startedAt + scale(secondaryPollTime)
	start, end := max(now, secondaryAt), secondaryAt+scale(secondaryPollWindow)
	if s.getAccess().IsHub || current.collection != nil {
		start, end = now, now+scale(pollWindow)
	}
	if now >= secondaryAt { // The forwarder has joined late, or the station is pending again.
		end = max(min(end, current.startedAt+urgentTime), now+scale(lateRetryInterval))
	}
	return start + 1 + s.drawDelay(end-start)
}

func (s *Surveyor) drawRetryTime(now time.Duration, current *session, l *link.Link) time.Duration {
	drawAround := func(interval time.Duration) time.Duration {
		return now + l.RoundTrip() + interval/2 + s.drawDelay(interval)
	}
	age := now - current.startedAt
	if age >= urgentTime {
		return drawAround(lateRetryInterval)
	}
	interval := min(max(current.computePace(l).scale(retryInterval), 2*age), retryInterval)
	return min(drawAround(interval), current.startedAt+urgentTime+s.drawDelay(lateRetryInterval))
}

// handleAnswer keeps the receipt until a round shows that it has arrived, so that rerouting costs the neighbor nothing.
func (s *Surveyor) handleAnswer(now time.Duration, l *link.Link, current *session, encoded []byte, isChange bool) {
	state, device := current.neighbors.Add(l), l.Certificate()
	// A leaf also answers neighbors that have not polled it.
	isPending := current.pending.contains(device.Serial)
	if !isPending && !isChange || !state.isPolled && !s.getLinkState(l).answerBudget.Take(now, 1) {
		return
	}
	state.isPolled = false
	s.cpuBudget.Charge(now, s.config.PublicKeyCost.Seconds())
	receipt, err := current.challenge.Verify(bytes.Clone(encoded), device.DeviceKey, s.config.VerifySignature)
	if err != nil { // Another neighbor may have polled it for other orders.
		s.counters.InvalidReceipts++
		return
	}
	state.answer, state.isAnswerEarly = receipt, !isPending && current.collection == nil
	if s.config.Channel.leadsToStation(l) {
		current.answerSize = len(encoded)
	}
	if current.collection != nil {
		current.collection.addReceipt(device.Serial, device.DeviceKey, receipt)
	} else if isPending {
		s.forwardReceipt(now, current, device, receipt)
	}
}

// muteNeighbor ignores the batches of a link, which is still polled for its own receipt.
// It is no ban, since an operator who signs two surveys with one nonce makes honest receipts look invalid.
func (s *Surveyor) muteNeighbor(state *neighborState) {
	state.isMuted = true
	s.releaseInbox(state)
	s.counters.InvalidReceipts++
}
