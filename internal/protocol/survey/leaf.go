package survey

import (
	"cmp"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A leaf answers a poll with a burst of burstSize copies of its receipt, as long as they fit maxCopyBytes, or up to minCopyCount.
	// With a poll or two from each of eleven neighbors, that is just under 2 kB. Later bursts have one copy,
	// since a silent leaf would still pay for the polls.
	burstSize    = 3
	maxCopyBytes = 1150
	minCopyCount = burstSize + minBurstSize
	// Bursts are burstInterval plus a round trip of at most maxFeedbackRoundTrip apart, since pollers see their effect late.
	// A pace shortens that half as much as the other intervals, because the recipients' routes may be slower than the poller's.
	burstInterval        = 6 * time.Second
	maxFeedbackRoundTrip = 3 * time.Second
	// A poll from minDeferralTime after the first burst schedules the second. Behind a full downlink, the next
	// poll may come too late to leave time for a third.
	minDeferralTime = 4 * time.Second
	// For followPeriod after a poll, a leaf whose receipt is unsettled checks it every followInterval, and sends it once it is settled.
	followPeriod   = time.Minute
	followInterval = 250 * time.Millisecond
	// In a state survey, it does so only while it has spent at most maxUnaskedBytes.
	maxUnaskedBytes = 1000
	// maxRecipientCount is well above the neighbors of a leaf. Beyond it, the oldest entry is forgotten.
	maxRecipientCount = 32
	// A burst has only minBurstSize copies if the cost of the next recipient exceeds the lowest by maxExtraCost.
	minBurstSize = 2
	maxExtraCost = 2.0
	// A neighbor that offers few orders is likely to drop receipts too. silenceCost weighs the logarithm of its offer rate,
	// and each copy that it has had costs 2.
	silenceCost = 4.0
)

// leafSurvey is what a leaf that forwards nothing remembers of one survey.
type leafSurvey struct {
	nonce     uint64
	wireBytes int
	// copyCount copies of answer have been sent in bursts, the last at lastBurstAt. The next may follow
	// feedbackDelay later, and does so without another poll if isDeferred is set.
	answer                     []byte
	copyCount                  int
	lastBurstAt, feedbackDelay time.Duration
	isDeferred                 bool
	// lacksOrder is set if answer cannot confirm the station. Its bursts have one copy, which saves the bytes for its successor.
	lacksOrder bool
	recipients []recipient
	// poller has sent the latest poll, for prefixes. followUntil is 0 unless answer is unsettled.
	poller      *link.Link
	prefixes    prefixList
	followUntil time.Duration
	// unsettledID is that of the latest statement.
	unsettledID record.OrderID
	hints
}

// recipient is a neighbor that has polled, or has been sent something.
type recipient struct {
	serial    uint32
	sentCount int
	// isWaiting is set if it has polled since then, so it takes part in the survey and lacks the receipt.
	isWaiting bool
}

func (s *Surveyor) findLeafSurvey(nonce uint64) *leafSurvey {
	if index := slices.IndexFunc(s.leafSurveys, func(known *leafSurvey) bool { return known.nonce == nonce }); index >= 0 {
		return s.leafSurveys[index]
	}
	return nil
}

// getLeafSurvey replaces the oldest of maxSessionCount entries, which costs only bytes if that survey still runs.
func (s *Surveyor) getLeafSurvey(nonce uint64) *leafSurvey {
	if known := s.findLeafSurvey(nonce); known != nil {
		return known
	}
	added := &leafSurvey{nonce: nonce}
	s.leafSurveys = appendBounded(s.leafSurveys, added, maxSessionCount)
	return added
}

func (v *leafSurvey) getRecipient(l *link.Link) *recipient {
	serial := l.Certificate().Serial
	if index := slices.IndexFunc(v.recipients, func(r recipient) bool { return r.serial == serial }); index >= 0 {
		return &v.recipients[index]
	}
	v.recipients = appendBounded(v.recipients, recipient{serial: serial}, maxRecipientCount)
	return &v.recipients[len(v.recipients)-1]
}

// answerInBursts takes a poll only as a sign that the receipt has not arrived. The leaf chooses the recipients,
// since it knows better than the poller's schedule which neighbors work. An urgent poll has an acknowledged answer.
func (s *Surveyor) answerInBursts(now time.Duration, from *link.Link, p poll, receipt *Receipt) {
	survey := s.getLeafSurvey(p.nonce)
	survey.getRecipient(from).isWaiting = true
	if survey.hintAt == 0 {
		survey.hintAt = now + hintDelay
		s.leafAt = min(s.leafAt, survey.hintAt)
	}
	// A consumer that works through a batch changes the receipt between any two polls, so only its last step is sent at once.
	hasSettled := survey.setAnswer(receipt) && receipt.Results.isSettled()
	switch elapsed := now - survey.lastBurstAt; {
	case p.isUrgent:
		s.sendFromLeaf(survey, from, link.Message{Kind: KindAnswer, Body: survey.answer})
	case hasSettled && (elapsed < survey.feedbackDelay || survey.copyCount >= minCopyCount):
		// Only in a state survey. The poll may be a further request of a shared one, which must not wait for a burst.
		survey.copyCount++
		s.sendFromLeaf(survey, from, link.Message{Kind: KindAnswer, Body: survey.answer})
	case elapsed >= survey.feedbackDelay:
		survey.feedbackDelay = min(p.pace.scale(2*burstInterval), burstInterval) + min(from.RoundTrip(), maxFeedbackRoundTrip)
		s.getLinkState(from).answerBudget.Charge(now, float64(s.sendBurst(now, survey)))
	case elapsed >= minDeferralTime && survey.copyCount <= burstSize:
		survey.isDeferred = true
		s.leafAt = min(s.leafAt, survey.lastBurstAt+survey.feedbackDelay)
	}
}

// setAnswer reports whether receipt is new. It then gets bursts of its own, except in a state survey, which any
// receipt completes. There, the copies of all revisions share one budget.
func (v *leafSurvey) setAnswer(receipt *Receipt) bool {
	answer := append(encodeNonce(v.nonce), receipt.Encoded...)
	if slices.Equal(answer, v.answer) {
		return false
	}
	if v.answer = answer; receipt.Heads == nil {
		if v.copyCount, v.lacksOrder = 0, receipt.Results.Contains(StateMissing); receipt.Results.isSettled() {
			v.feedbackDelay = 0
		}
	}
	return true
}

// sendBurst returns the number of copies that it sent.
func (s *Surveyor) sendBurst(now time.Duration, survey *leafSurvey) int {
	ranked, costs := s.rankRecipients(survey)
	if len(ranked) == 0 {
		survey.isDeferred = false
		return 0
	}
	maxCopyCount := max(minCopyCount, maxCopyBytes/ranked[0].ComputeWireSize(len(survey.answer)))
	count := max(1, min(len(ranked), burstSize, maxCopyCount-survey.copyCount))
	if survey.lacksOrder {
		count = 1
	} else if count > minBurstSize && costs[ranked[minBurstSize]] > costs[ranked[0]]+maxExtraCost {
		count = minBurstSize
	}
	for _, l := range ranked[:count] {
		// Without a second recipient, an acknowledgement costs less than the next poll.
		s.sendFromLeaf(survey, l, link.Message{Kind: KindAnswer, Body: survey.answer, Unacknowledged: len(ranked) > 1})
	}
	survey.copyCount, survey.lastBurstAt, survey.isDeferred = survey.copyCount+count, now, false
	return count
}

// followReceipt follows an answer to a poll.
func (s *Surveyor) followReceipt(now time.Duration, poller *link.Link, nonce uint64, prefixes prefixList, receipt *Receipt) {
	survey := s.getLeafSurvey(nonce)
	if survey.poller, survey.prefixes, survey.followUntil, survey.unsettledID = poller, prefixes, 0, receipt.unsettledID; !receipt.Results.isSettled() {
		survey.followUntil, s.leafAt = now+followPeriod, min(s.leafAt, now+followInterval)
	}
}

// sendSettledReceipt returns the time of the next call.
func (s *Surveyor) sendSettledReceipt(now time.Duration, survey *leafSurvey) time.Duration {
	if now >= survey.followUntil || s.findSession(survey.nonce) != nil {
		return wire.Never
	}
	nextAt := now + max(followInterval, (now+followPeriod-survey.followUntil)/10)
	if id := survey.unsettledID; id != StateID { // That spares the evaluation of all heads.
		if state, _ := s.config.NewResultReader(now)(id); !state.isSettled() {
			return nextAt
		}
	}
	if receipt, _ := s.buildStatement(now, survey.prefixes); !receipt.Results.isSettled() {
		survey.unsettledID = receipt.unsettledID
		return nextAt
	}
	survey.followUntil = 0
	// A state survey needs no second receipt, so this one must leave room for the remaining polls and bursts.
	if survey.prefixes.isStateSurvey() && survey.wireBytes > maxUnaskedBytes {
		return wire.Never
	}
	survey.setAnswer(s.signReceipt(now, survey.nonce, survey.prefixes))
	survey.copyCount++
	s.sendFromLeaf(survey, survey.poller, link.Message{Kind: KindChange, Body: survey.answer})
	return wire.Never
}

// runLeafTimers also serves the hints that a relay has from its leaves.
func (s *Surveyor) runLeafTimers(now time.Duration) {
	s.leafAt = wire.Never
	for _, survey := range slices.Clone(s.leafSurveys) {
		if dueAt := survey.lastBurstAt + survey.feedbackDelay; survey.isDeferred && dueAt <= now {
			s.sendBurst(now, survey)
		} else if survey.isDeferred {
			s.leafAt = min(s.leafAt, dueAt)
		}
		s.leafAt = min(s.sendDueHints(now, survey), s.sendSettledReceipt(now, survey), s.leafAt)
	}
	for l, state := range s.links.All() {
		s.leafAt = min(s.leafAt, s.reviewStandbys(now, l, state))
	}
}

func (s *Surveyor) sendFromLeaf(survey *leafSurvey, l *link.Link, message link.Message) {
	state := survey.getRecipient(l)
	state.sentCount, state.isWaiting = state.sentCount+1, false
	survey.wireBytes += l.ComputeWireSize(len(message.Body))
	s.sendMessage(l, message)
}

// rankRecipients returns the neighbors, first those that are most likely to bring a receipt to the operator,
// and the costs by which they are sorted.
func (s *Surveyor) rankRecipients(survey *leafSurvey) ([]*link.Link, map[*link.Link]float64) {
	links, costs := slices.Collect(s.listNeighbors()), map[*link.Link]float64{}
	for _, l := range links {
		state, class := survey.getRecipient(l), l.GetRemoteAccess()
		cost := 2*float64(state.sentCount) + s.config.Random.Float64()/4
		if state.isWaiting {
			cost -= 0.75
		}
		cost -= silenceCost * math.Log(s.config.GetOfferRate(l))
		if !l.IsResponsive() {
			cost += 2.5
		}
		if !s.config.IsBootstrapPeer(l) { // An attacker can become a neighbor, but not a configured one.
			cost += 1.5
		}
		if !class.IsHub {
			cost += 0.5
		}
		if !class.IsPublic && !state.isWaiting { // It may not have joined the survey yet.
			cost++
		}
		costs[l] = cost
	}
	slices.SortStableFunc(links, func(a, b *link.Link) int { return cmp.Compare(costs[a], costs[b]) })
	return links, costs
}
