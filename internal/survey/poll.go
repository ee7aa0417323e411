package survey

import (
	"bytes"
	"encoding/binary"
	"time"

	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/overlay"
)

const (
	// A peer answers answerBurst polls of one link at once, and answerRate a second.
	answerRate  = 0.2
	answerBurst = 16
	// No poll is answered while the CPU budget is overdrawn by more than maxSigningBacklog.
	maxSigningBacklog = 50 * time.Millisecond

	// A leaf pays for every poll that comes before a round shows its receipt. So its neighbors poll at random times
	// in pollWindow, and those that are not hubs only from secondaryPollTime. Each repeats after about retryInterval.
	pollWindow        = 14 * time.Second
	secondaryPollTime = 16 * time.Second
	retryInterval     = 6 * time.Second
	// firstRetryTime is the age of the survey before which no poll is repeated.
	firstRetryTime = 28 * time.Second
	// From urgentRetryTime to DefaultDuration, polls repeat after about urgentRetryInterval. A station with one honest
	// neighbor then gets ten attempts, of which one in three fails at 20% loss.
	urgentRetryTime     = 33 * time.Second
	urgentRetryInterval = 1500 * time.Millisecond
)

// takeUnsolicitedTurn reports whether a message of l may cause public-key work, and takes cost from its budget if so.
func (s *Surveyor) takeUnsolicitedTurn(now time.Duration, l *link.Link, cost float64) bool {
	return s.cpuBudget.ReadyAt(now, 0) <= now+maxSigningBacklog && s.getLinkState(l).answerBudget.Take(now, cost)
}

// handlePoll answers without proof that a survey exists, which would cost a leaf more than the answer.
// A neighbor thus learns only what this device states about itself.
func (s *Surveyor) handlePoll(now time.Duration, l *link.Link, nonce, prefix uint64) {
	if !s.takeUnsolicitedTurn(now, l, 1) {
		return
	}
	s.cpuBudget.Charge(now, s.config.PublicKeyCost.Seconds())
	s.sendMessage(l, link.Message{Kind: KindAnswer, Body: append(encodeNonce(nonce), s.signReceipt(nonce, prefix)...), Unacknowledged: true})
	if !overlay.IsRelay(s.config.Link) { // which gets no announcements until it has fetched a round
		s.handleOffer(now, l, nonce, 0)
	}
}

// pollNeighbors waits until this peer's own receipt has arrived, which proves that it has a route to the operator.
func (s *Surveyor) pollNeighbors(now time.Duration, current *session) {
	if current.collection == nil && current.pending.contains(s.config.Certificate.Serial) && now-current.startedAt < secondaryPollTime {
		return
	}
	for l := range s.listNeighbors() {
		if !current.pending.contains(l.Certificate().Serial) {
			continue
		}
		state := current.neighbors.Add(l)
		if state.pollAt == 0 {
			if state.pollAt = now; !overlay.IsHub(s.config.Link) && current.collection == nil {
				state.pollAt = max(now, current.startedAt+secondaryPollTime)
			}
			state.pollAt += 1 + s.drawDelay(pollWindow)
		}
		if now < state.pollAt || state.answer != nil || state.isMuted || l.QueuedBytes(link.PrioritySurvey) > 0 {
			continue
		}
		state.isPolled = true
		interval := retryInterval
		if age := now - current.startedAt; age >= urgentRetryTime && age < DefaultDuration {
			interval = urgentRetryInterval
		}
		state.pollAt = max(now+l.RoundTrip()+interval/2, current.startedAt+firstRetryTime) + s.drawDelay(interval)
		body := binary.BigEndian.AppendUint64(encodeNonce(current.nonce), current.orderID.Prefix())
		s.sendMessage(l, link.Message{Kind: KindPoll, Body: body, Unacknowledged: true})
	}
}

// handleAnswer keeps the receipt until a round shows that it has arrived, so that rerouting costs the neighbor nothing.
func (s *Surveyor) handleAnswer(now time.Duration, l *link.Link, current *session, encoded []byte) {
	state, device := current.neighbors.Get(l), l.Certificate()
	if state == nil || !state.isPolled {
		return
	}
	state.isPolled = false
	if !current.pending.contains(device.Serial) {
		return
	}
	s.cpuBudget.Charge(now, s.config.PublicKeyCost.Seconds())
	receipt, err := current.challenge.Verify(bytes.Clone(encoded), device.DeviceKey, s.config.VerifySignature)
	if err != nil {
		s.muteNeighbor(state)
		return
	}
	state.answer = receipt.Encoded
	if current.collection != nil {
		current.collection.addReceipt(now, device.Serial, device.DeviceKey, receipt)
	} else {
		s.forwardEntry(now, current, device, Entry{Receipt: receipt.Encoded})
	}
}

// muteNeighbor is no ban, since an operator who signs two surveys with one nonce makes honest receipts look invalid.
func (s *Surveyor) muteNeighbor(state *neighborState) {
	state.isMuted = true
	s.releaseInbox(state)
	s.counters.InvalidReceipts++
}
