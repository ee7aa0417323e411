package survey

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// Each link may make offerBurst offers at once, and offerRate a second. It holds the newest of maxSessionCount surveys.
	offerRate  = 2
	offerBurst = 32
	// A refused round costs its link refusedRoundCost offers, which bounds the signature checks that forgeries cause.
	refusedRoundCost = offerBurst + 8*offerRate
	// If a fetch has no answer after baseFetchTimeout plus the time for typicalRoundSize bytes, alternativeCount more links are asked.
	baseFetchTimeout = 700 * time.Millisecond
	typicalRoundSize = 8 << 10
	alternativeCount = 2

	// A leaf with fewer than minRelayLinkCount outbound links to relays is a forwarder.
	minRelayLinkCount = 2
	// Relays behind NAT are needed only for the last few stations. They get the rounds of up to
	// maxEarlyRoundSize bytes besides the list of orders, and all rounds from lateJoinTime.
	maxEarlyRoundSize = 1 << 10
	lateJoinTime      = 24 * time.Second

	// If a station is pending at probeTime, the leaves that were not asked hear of the survey, at most once in probeInterval.
	// Those that have forwarded a survey on their link hear of each at once.
	probeTime     = 10 * time.Second
	probeInterval = 24 * time.Hour

	// sessionTimeout is the time without a new round after which a forwarder suspends a survey.
	sessionTimeout = 2 * maxRoundInterval
	tickInterval   = 500 * time.Millisecond
	// Ticks are quickTickInterval apart while a survey is younger than quickTickPeriod.
	quickTickInterval = 100 * time.Millisecond
	quickTickPeriod   = 3 * time.Second
)

// offer is a link's claim that it holds a round.
type offer struct {
	nonce  uint64
	number uint8
	// timeoutAt is 0 until the round has been requested. isAwaited is set until the link has answered.
	timeoutAt time.Duration
	isAwaited bool
}

// session is one survey at a forwarder, or at its operator.
type session struct {
	*round
	challenge Challenge
	operator  *record.Certificate
	// startedAt is the start of the survey on this peer's clock, and roundAt the arrival of round.
	startedAt, roundAt time.Duration
	// askedAt is startedAt or, at the operator, the time of the latest Extend.
	askedAt time.Duration
	record  *surveyRecord
	// isResumed is set if the survey had an earlier session at this peer.
	// hasFirstRounds is set if the session began early enough to see which leaves the survey asks.
	isResumed, hasFirstRounds bool
	// feedbackTime is the survey's age when a round first showed that this peer's receipt had arrived, or 0.
	feedbackTime time.Duration
	// answerSize is that of the latest receipt from a station of a cell.
	answerSize int
	neighbors  link.Table[neighborState]
	// collection is nil except at the operator, which needs no forwarding.
	collection *Collection
	forwarding
}

// neighborState is the state of one link in one survey.
type neighborState struct {
	// isSubscriber is set for a link that has fetched a round, and servedRound is the last that it got.
	isSubscriber bool
	servedRound  uint8
	// isIntroduced is set once the link has been up at the arrival of a round.
	isIntroduced bool
	// isMuted is set for a link that has sent an invalid receipt.
	isMuted bool
	// failureCount is the number of times that the link was a parent, and receipts did not arrive.
	failureCount int
	hasDetour    bool
	// wasPending is set once a round has listed the neighbor, and isProbed once a leaf has been told of the survey, by a probe or on a new link.
	wasPending, isProbed bool
	// pollAt is 0 unless the neighbor is pending. isPolled is set while a poll awaits its answer, the verified receipt.
	// isAnswerEarly is set while answer awaits a round that asks for it.
	pollAt                  time.Duration
	pollCount               int
	isPolled, isAnswerEarly bool
	answer                  *Receipt
	// mayRequestList is set while the latest poll, which had no list of orders, may be repeated with one.
	// needsList is set once a station of a cell has asked for that.
	mayRequestList, needsList bool
	// inbox is the unverified rest of a batch of inboxSize bytes.
	inbox     []byte
	inboxSize int
}

func (s *Surveyor) findRecord(nonce uint64) *surveyRecord {
	if current := s.findSession(nonce); current != nil {
		return current.record
	}
	return s.history.findSurvey(nonce)
}

func (s *Surveyor) isNewRound(nonce uint64, number uint8) bool {
	known := s.findRecord(nonce)
	return known == nil || number > known.latestNumber
}

func (s *Surveyor) findOffer(l *link.Link, nonce uint64) *offer {
	if state := s.links.Get(l); state != nil {
		if index := slices.IndexFunc(state.offers, func(o offer) bool { return o.nonce == nonce }); index >= 0 {
			return &state.offers[index]
		}
	}
	return nil
}

// handleOffer fetches a new round from l, unless another link has just been asked for it.
func (s *Surveyor) handleOffer(now time.Duration, l *link.Link, nonce uint64, number uint8) {
	state := s.getLinkState(l)
	if !state.offerBudget.Take(now, 1) {
		return
	} else if !s.isForwarding(nonce) {
		s.recordSource(now, s.getLeafSurvey(nonce), l)
		return
	}
	held := s.findOffer(l, nonce)
	if held == nil {
		state.offers = appendBounded(state.offers, offer{nonce: nonce}, maxSessionCount)
		held = &state.offers[len(state.offers)-1]
	} else if number <= held.number {
		return
	}
	held.number, held.timeoutAt = number, 0
	if !s.isNewRound(nonce, number) {
		return
	}
	for other := range s.links.All() {
		if o := s.findOffer(other, nonce); o != nil && o.isAwaited && o.timeoutAt > now {
			s.fetchAt = min(s.fetchAt, o.timeoutAt)
			return
		}
	}
	s.fetchRound(now, l, held)
}

// fetchRound has a timeout that no neighbor can influence.
func (s *Surveyor) fetchRound(now time.Duration, l *link.Link, o *offer) {
	o.timeoutAt, o.isAwaited = now+baseFetchTimeout+s.getAccess().Downlink.ComputeTransmitTime(typicalRoundSize), true
	s.fetchAt = min(s.fetchAt, o.timeoutAt)
	s.sendMessage(l, link.Message{Kind: KindFetch, Body: encodeNonce(o.nonce)})
}

// fetchAlternatives requests the rounds that have not arrived from random other links that offer them.
func (s *Surveyor) fetchAlternatives(now time.Duration) {
	type candidate struct {
		link  *link.Link
		offer *offer
	}
	var candidates []candidate
	for l, state := range s.links.All() {
		for index := range state.offers {
			if o := &state.offers[index]; o.timeoutAt == 0 && s.isNewRound(o.nonce, o.number) {
				candidates = append(candidates, candidate{l, o})
			}
		}
	}
	s.fetchAt = wire.Never
	fetchCounts := map[uint64]int{}
	for _, index := range s.config.Random.Perm(len(candidates)) {
		c := candidates[index]
		if fetchCounts[c.offer.nonce]++; fetchCounts[c.offer.nonce] <= alternativeCount {
			s.fetchRound(now, c.link, c.offer)
		}
	}
}

// handleFetch serves each round once.
func (s *Surveyor) handleFetch(l *link.Link, current *session) {
	if state := current.neighbors.Add(l); !state.isSubscriber || state.servedRound < current.number {
		state.isSubscriber, state.servedRound = true, current.number
		s.sendMessage(l, link.Message{Kind: KindRound, Body: current.encoded})
	}
}

func (s *Surveyor) handleRound(now time.Duration, l *link.Link, nonce uint64, body []byte) error {
	o := s.findOffer(l, nonce)
	if o == nil || !o.isAwaited {
		return nil
	}
	o.isAwaited = false
	next, err := decodeRound(bytes.Clone(body))
	if err != nil || !s.isNewRound(nonce, next.number) {
		return err
	}
	current := s.admitRound(now, next)
	if current == nil {
		s.counters.RefusedRounds++
		s.getLinkState(l).offerBudget.Charge(now, refusedRoundCost)
		return nil
	}
	s.spreadRound(now, current, next)
	s.reviewParents(now, current, l)
	s.forwardHeldReceipts(now, current)
	return nil
}

// admitRound returns the session of a valid round, which it creates for a new or suspended survey, or nil.
func (s *Surveyor) admitRound(now time.Duration, next *round) *session {
	network := s.config.OrderSet.Chain().NetworkID()
	if known := s.findRecord(next.nonce); known != nil {
		// An operator that signs rounds without pause gains nothing: they are refused here, and never spread.
		age := now - known.startedAt
		isTimely := age >= computeEarliestAge(int(next.number)) || len(next.pending) == 0
		if !isTimely || age > MaxDuration+sessionTimeout || next.orders.prefixDigest != known.prefixDigest ||
			!next.isSignedBy(network, known.operator.DeviceKey, s.config.VerifySignature) {
			return nil
		}
		current := s.findSession(next.nonce)
		if current == nil {
			current = s.addSession(now, next, known)
			current.isResumed = true
		}
		return current
	}
	// The copy keeps the record from holding a whole round.
	operator, err := s.config.DecodeCertificate(bytes.Clone(next.certificate))
	if err != nil || !operator.Operator || s.config.VerifyCertificate(operator) != nil ||
		!next.isSignedBy(network, operator.DeviceKey, s.config.VerifySignature) || !s.history.admitSurvey(now, s.config.GetWallTime(now), operator.DeviceKey, next) {
		return nil
	}
	return s.addSession(now, next, s.history.addSurvey(now, next, operator))
}

// suspendSurplusSession makes room for a survey of operator. It prefers a session without pending stations, which has probably ended.
func (s *Surveyor) suspendSurplusSession(operator *record.Certificate) {
	candidates := slices.DeleteFunc(slices.Clone(s.sessions), func(other *session) bool { return other.operator.DeviceKey != operator.DeviceKey })
	if len(candidates) < maxOperatorSessionCount {
		if candidates = slices.Clone(s.sessions); len(candidates) < maxSessionCount {
			return
		}
	}
	// This peer runs fewer surveys than either limit, so a candidate remains.
	candidates = slices.DeleteFunc(candidates, func(other *session) bool { return other.collection != nil && !other.collection.isFinished })
	s.removeSession(slices.MinFunc(candidates, func(a, b *session) int {
		return cmp.Or(min(len(a.pending), 1)-min(len(b.pending), 1), cmp.Compare(a.roundAt, b.roundAt))
	}))
}

func (s *Surveyor) addSession(now time.Duration, first *round, known *surveyRecord) *session {
	s.suspendSurplusSession(known.operator)
	current := &session{
		round: first, record: known, operator: known.operator, startedAt: known.startedAt, askedAt: known.startedAt, hasFirstRounds: first.elapsed < probeTime/2,
		challenge: Challenge{Network: s.config.OrderSet.Chain().NetworkID(), Nonce: first.nonce, Orders: first.orders},
	}
	s.sessions = append(s.sessions, current)
	s.counters.JoinedSurveys++
	s.tickAt = min(s.tickAt, now+s.drawDelay(quickTickInterval))
	return current
}

func (s *Surveyor) removeSession(current *session) {
	for _, state := range current.neighbors.All() {
		s.releaseInbox(state)
	}
	s.sessions = slices.DeleteFunc(s.sessions, func(other *session) bool { return other == current })
}

// spreadRound makes next the current round, and announces it to the neighbors that forward.
func (s *Surveyor) spreadRound(now time.Duration, current *session, next *round) {
	current.round, current.roundAt, current.seen, current.record.latestNumber = next, now, nil, next.number
	body := append(encodeNonce(next.nonce), next.number)
	isRelay, includesNAT := s.getAccess().IsRelay, len(next.encoded)-8*len(next.orders.prefixes) <= maxEarlyRoundSize || next.elapsed >= lateJoinTime
	for l := range s.listNeighbors() {
		state, class := current.neighbors.Add(l), l.GetRemoteAccess()
		if next.pending.contains(l.Certificate().Serial) {
			state.wasPending = true
		} else if state.pollAt, state.pollCount = 0, 0; !state.isAnswerEarly {
			state.answer = nil
			l.Cancel(KindPoll, next.nonce)
		}
		isPublicRelay := class.IsRelay && class.IsPublic
		// A leaf next to the operator hears only of the first round, unless it fetches that.
		isOperatorOffer := current.collection != nil && (class.IsRelay || next.number == 0 && !s.config.Channel.leadsToStation(l))
		// A leaf that forwards loses its subscription with the link or the session, and is not polled once its own receipt is final.
		mayHaveSubscribed := !class.IsRelay && !state.isIntroduced && (current.isResumed || l.OpenedAt() > current.startedAt) || s.probeLeaf(now, current, l)
		state.isIntroduced, state.isProbed = true, state.isProbed || mayHaveSubscribed
		if isPublicRelay || state.isSubscriber || mayHaveSubscribed || !isRelay && !s.config.Channel.leadsToStation(l) || isOperatorOffer || includesNAT && class.IsRelay {
			s.sendMessage(l, link.Message{Kind: KindAnnounce, Body: body, Unacknowledged: !isPublicRelay && current.collection == nil && !mayHaveSubscribed && (class.IsRelay || !state.isSubscriber)})
		}
	}
}

// probeLeaf reports whether to announce the round to a leaf that no round has listed. It would not know of the survey otherwise,
// and may be the only path to a pending station.
func (s *Surveyor) probeLeaf(now time.Duration, current *session, l *link.Link) bool {
	state := current.neighbors.Add(l)
	if l.GetRemoteAccess().IsRelay || state.wasPending || state.isProbed || len(current.pending) == 0 {
		return false
	}
	known := s.getLinkState(l)
	if state.isProbed = known.isGateway || current.elapsed >= probeTime && current.hasFirstRounds && now >= known.nextProbeAt && s.takeProbeTurn(now, l); state.isProbed {
		known.nextProbeAt = now + probeInterval
	}
	return state.isProbed
}

func (s *Surveyor) tickSessions(now time.Duration) {
	for _, current := range slices.Clone(s.sessions) {
		if current.collection != nil {
			s.advanceCollection(now, current)
		}
		if now-current.roundAt >= sessionTimeout {
			s.removeSession(current)
		} else if len(current.pending) > 0 {
			s.pollNeighbors(now, current)
		}
	}
	s.tickAt = wire.Never
	for _, current := range s.sessions {
		if s.tickAt = min(s.tickAt, now+tickInterval); now-current.askedAt < quickTickPeriod {
			s.tickAt = now + quickTickInterval
		}
	}
}
