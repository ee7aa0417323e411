package witness

import (
	"errors"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// These limit the backoff of visits and of refused questions: during a start's wait, while an order or a fence waits
	// after that, and otherwise.
	maxStartRetryDelay  = time.Second
	maxUrgentRetryDelay = 20 * time.Second
	maxIdleRetryDelay   = 12 * time.Hour
	// After maxSendCount unanswered copies of a question, the backoff grows by silenceFactor.
	maxSendCount  = 16
	silenceFactor = 64
)

// exchange is the state of a start's questions to one witness.
type exchange struct {
	// These are the questions on the contact's link.
	timeRequest, tokenRequest, pageRequest request
	// status is that of the latest answer to the registration.
	status registration.Status
	// These space the registrations and the time requests to a witness that refuses or ignores them.
	refusals, timeRefusals backoff
	// contactedAt is the time of the latest visit or answer. keptUntil keeps the link for the next step.
	contactedAt, keptUntil time.Duration

	// comparedLink carries the comparison of the heads for start.scope, and answer is its progress.
	comparedLink *link.Link
	answer       fence.Answer
	progressAt   time.Duration
	// isAccepted means that the witness has accepted the registration since the scope began.
	isAccepted bool
	// nextSerial is that of the next page of tokens.
	nextSerial uint32
	hasTokens  bool
}

func newExchange() exchange {
	return exchange{
		contactedAt: wire.Never, keptUntil: wire.Past, answer: fence.Answer{PassedRank: record.MaxRank},
	}
}

func (e *exchange) discardHeads() {
	e.comparedLink, e.answer, e.isAccepted = nil, fence.Answer{PassedRank: record.MaxRank}, false
	e.nextSerial, e.hasTokens, e.pageRequest = 0, false, request{}
}

func (e *exchange) resetRequests() {
	e.timeRequest, e.tokenRequest, e.pageRequest = request{}, request{}, request{}
}

// getMaxRetryDelay returns how long the device may leave a witness alone.
func (s *Service) getMaxRetryDelay(needsHeads bool) time.Duration {
	switch {
	case s.start.tracker.IsStartAwaited():
		return maxStartRetryDelay
	case needsHeads || s.config.IsOrderWaiting():
		return maxUrgentRetryDelay
	}
	return maxIdleRetryDelay
}

// askWitnesses sends the open questions on all open links, and visits as many further witnesses as they need.
func (s *Service) askWitnesses(now time.Duration, witnesses fence.Witnesses, distinct []*contact) {
	st := &s.start
	roundAt, needsTime := st.clock.GetRound()
	tokenCount, visitAt := st.registrar.CountMissing(fence.CountMajority(witnesses.Count))
	headCount := st.tracker.CountRequired(now, witnesses)
	st.maxRetryDelay = s.getMaxRetryDelay(headCount > 0)
	st.isActive = needsTime || tokenCount > 0 || headCount > 0 || st.tracker.IsRecovering() || st.isComparing
	for _, w := range distinct {
		if w.exchange.answer.IsDone && w.exchange.isAccepted && headCount > 1 {
			headCount--
		}
		if w.Link != nil {
			s.askWitness(now, w)
		}
	}
	visit := func(count int, progressAt time.Duration, hasQuestion func(*contact) bool) {
		s.acquireWitnesses(now, demand{count, progressAt, st.maxRetryDelay, hasQuestion})
	}
	if needsTime {
		visit(1, roundAt, func(w *contact) bool {
			return st.clock.NeedsSample(w.key) && s.isDue(now, &w.exchange.timeRefusals)
		})
	}
	if tokenCount > 0 && now >= visitAt {
		if st.maxRetryDelay == maxIdleRetryDelay && s.config.Endpoint.GetAccessEstimate().IsSlow() {
			tokenCount = 1 // Concurrent handshakes would overflow the downlink's queue, which then drops live orders.
		}
		visit(tokenCount, max(visitAt, st.tokenProgressAt), func(w *contact) bool {
			_, isNeeded := st.registrar.BuildRequest(w.key)
			return isNeeded && s.isDue(now, &w.exchange.refusals)
		})
	}
	if headCount == 0 && tokenCount == 0 && !st.isComparing {
		s.visitForHeads(now)
	}
	if headCount > 0 {
		visit(headCount, st.headsProgressAt, func(w *contact) bool {
			return !w.exchange.answer.IsDone && s.isDue(now, &w.exchange.refusals)
		})
	}
}

// isDue reports whether the backoff after a refusal has ended, and otherwise sets the timer.
func (s *Service) isDue(now time.Duration, refusals *backoff) bool {
	retryAt := refusals.getRetryTime(s.start.maxRetryDelay)
	if now < retryAt {
		s.wakeAt(retryAt)
	}
	return now >= retryAt
}

func (s *Service) askWitness(now time.Duration, w *contact) {
	st, e := &s.start, &w.exchange
	if st.clock.NeedsSample(w.key) && s.isDue(now, &e.timeRefusals) && s.takeLimitedTurn(now, w, &e.timeRequest, &e.timeRefusals) {
		s.requestTime(now, w.Link)
	}
	if request, isNeeded := st.registrar.BuildRequest(w.key); isNeeded && s.isDue(now, &e.refusals) && s.takeTokenTurn(now, w) {
		request.IsNamed = !s.contacts.usesNeighbors()
		s.send(w.Link, link.Message{Kind: registration.KindRequest, Body: request.Encode(), Unacknowledged: true})
	}
	s.requestHeads(now, w)
}

// takeTokenTurn is takeLimitedTurn, but asks no witness of an earlier release.
func (s *Service) takeTokenTurn(now time.Duration, w *contact) bool {
	if !w.Link.SupportsRanks() {
		s.recordSilence(now, &w.exchange.refusals)
		return false
	}
	return s.takeLimitedTurn(now, w, &w.exchange.tokenRequest, &w.exchange.refusals)
}

// takeLimitedTurn is takeTurn, but gives up after maxSendCount copies.
func (s *Service) takeLimitedTurn(now time.Duration, w *contact, r *request, refusals *backoff) bool {
	if r.sentCount < maxSendCount || now < r.retryAt {
		return s.takeTurn(now, w.Link, r)
	}
	*r = request{}
	s.recordSilence(now, refusals)
	return false
}

func (s *Service) recordSilence(now time.Duration, refusals *backoff) {
	refusals.addFailure(now, s.config.Random, silenceFactor, s.start.maxRetryDelay)
	s.wakeAt(now)
}

func (s *Service) handleTime(now time.Duration, l *link.Link, body []byte) error {
	reader, w := wire.NewReader(body), s.contacts.findByLink(l)
	sentAt, wallTime := time.Duration(reader.Uint64()), reader.Uint64()
	if err := reader.Finish(); err != nil {
		return err
	}
	if s.finishProbe(now, l, wallTime); w == nil || w.exchange.timeRequest.sentCount == 0 {
		return nil
	}
	if s.start.clock.AddSample(now, sentAt, w.key, w.name, wallTime) {
		w.exchange.timeRequest, w.exchange.timeRefusals, w.exchange.contactedAt = request{}, backoff{}, now
		if len(s.start.clock.ListWrongClocks(now)) > 0 { // The other witnesses must have their say in time.
			for _, other := range s.contacts.list {
				other.visits, other.exchange.timeRefusals = backoff{}, backoff{}
			}
		}
		s.wakeAt(now)
		s.reportEvidence(now)
	}
	return nil
}

func (s *Service) handleTokenAnswer(now time.Duration, l *link.Link, body []byte) error {
	answer, err := registration.DecodeAnswer(body)
	w := s.contacts.findByLink(l)
	if err != nil || w == nil {
		return err
	}
	isCurrent, err := s.start.registrar.HandleAnswer(now, w.key, answer)
	if errors.Is(err, wire.ErrMisbehavior) {
		return err
	} else if !isCurrent {
		return nil
	}
	e := &w.exchange
	e.status, e.tokenRequest, e.contactedAt = answer.Status, request{}, now
	if answer.Status.IsRefusal() {
		if e.comparedLink = nil; !e.isAccepted {
			e.discardHeads()
		}
		e.refusals.addRefusal(now, s.config.Random, s.start.maxRetryDelay)
	} else {
		e.refusals, s.start.tokenProgressAt = backoff{}, now
	}
	switch {
	case answer.Status == registration.StatusRead,
		answer.Status == registration.StatusRecovering && s.start.tracker.IsStartAwaited():
		e.keptUntil = now + linkRetention
	case e.comparedLink != l || e.answer.IsDone:
		e.keptUntil = wire.Past
	}
	s.wakeAt(now)
	return nil
}

// HandleWitnessRun takes the time at which a witness has last started, or its clock has stepped. If that is after the
// latest contact, its clock and its release may differ, and it may have lost this device's token and heads.
func (s *Service) HandleWitnessRun(now time.Duration, certificate *record.Certificate, runStartedAt time.Duration) {
	for _, w := range s.contacts.list {
		isWitness := w.key == certificate.LinkKey || IsSameDevice(s.FindWitness(w.Address), certificate)
		if !isWitness || runStartedAt <= w.exchange.contactedAt {
			continue
		}
		w.visits, w.exchange.refusals, w.exchange.contactedAt = backoff{}, backoff{}, now
		s.start.clock.BeginRound(now)
		if s.start.tracker.CountRequired(now, s.describeWitnesses(nil)) == 0 {
			s.start.tracker.RenewScope(now)
		}
		s.RepeatRegistration(now)
		s.wakeAt(now)
	}
}
