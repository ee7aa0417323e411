package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// These limit the backoff of datagrams, visits and refused questions: during a start's wait, while an order or a fence
	// waits after that, and otherwise.
	maxStartRetryDelay  = time.Second
	maxUrgentRetryDelay = 20 * time.Second
	maxIdleRetryDelay   = 12 * time.Hour
	// After maxSendCount unanswered copies of a question on a link, the backoff grows by silenceFactor.
	maxSendCount  = 16
	silenceFactor = 64
	// maxDeferralDelay separates the digests for a witness that has deferred a comparison.
	maxDeferralDelay = 4 * time.Second
)

// exchange is the state of a start's questions to one witness.
type exchange struct {
	carrier
	// isAsked means that the latest HandleTimer has chosen this witness for a question, which then needs no link.
	isAsked bool
	// status is that of the latest answer to the registration.
	status registration.Status
	// refusals spaces the questions to a witness that refuses the registration, and silences those to one that ignores its link.
	refusals, silences backoff
	// contactedAt is the time of the latest visit or answer. keptUntil keeps the link for the next step.
	contactedAt, keptUntil time.Duration
	statement

	// verdict is the answer to the latest digest. deferrals spaces its repetitions.
	verdict             heads.Verdict
	hasVerdict          bool
	deferrals           backoff
	wasDeferredCaughtUp bool
	// verdictOrderCount orders were in the log when that digest was built.
	verdictOrderCount int
	// comparedLink carries the comparison of the heads for start.scope, and answer is its progress.
	comparedLink *link.Link
	answer       fence.Answer
	progressAt   time.Duration
	// isAccepted means that the witness has accepted the registration since the scope began.
	isAccepted bool
	// nextSerial is that of the next page of tokens.
	pageRequest request
	nextSerial  uint32
	hasTokens   bool
}

func newExchange() exchange {
	return exchange{contactedAt: wire.Never, keptUntil: wire.Past, answer: fence.Answer{PassedRank: record.MaxRank}}
}

// discardHeads keeps a verdict other than VerdictEqual, which a new scope rarely changes.
func (e *exchange) discardHeads() {
	e.comparedLink, e.answer, e.isAccepted = nil, fence.Answer{PassedRank: record.MaxRank}, false
	e.nextSerial, e.hasTokens, e.pageRequest = 0, false, request{}
	e.hasVerdict = e.hasVerdict && e.verdict != heads.VerdictEqual
}

func (e *exchange) isDeferred() bool { return e.hasVerdict && e.verdict == heads.VerdictDeferred }

func (e *exchange) resetBackoff() {
	e.refusals, e.silences, e.attempts = backoff{}, backoff{}, backoff{}
}

// getMaxRetryDelay returns how long the device may leave a witness alone.
func (s *Service) getMaxRetryDelay(needsHeads bool) time.Duration {
	switch {
	case s.start.tracker.IsStartAwaited() || s.needsHead() || s.move != nil && s.move.isOldListAwaited:
		return maxStartRetryDelay
	case needsHeads || s.config.IsOrderWaiting() || s.IsNamed() && s.isDiskUnchecked():
		return maxUrgentRetryDelay
	}
	return maxIdleRetryDelay
}

// askWitnesses sends the open questions on all open links, and to as many further witnesses as they need.
func (s *Service) askWitnesses(now time.Duration, witnesses fence.Witnesses, distinct []*contact) {
	st := &s.start
	roundAt, needsTime := st.clock.GetRound()
	tokenCount, visitAt := st.registrar.CountMissing(fence.CountMajority(witnesses.Count))
	headCount := st.tracker.CountRequired(now, witnesses)
	st.maxRetryDelay, st.needsHeads = s.getMaxRetryDelay(headCount > 0), headCount > 0
	st.isActive = needsTime || tokenCount > 0 || headCount > 0 || st.tracker.IsRecovering() || st.isComparing
	for _, w := range distinct {
		if w.exchange.answer.IsDone && w.exchange.isAccepted && headCount > 1 {
			headCount--
		}
	}
	ask := func(count int, progressAt time.Duration, hasQuestion func(*contact) bool) []*contact {
		return s.selectForQuestion(now, demand{count, progressAt, st.maxRetryDelay, hasQuestion})
	}
	s.askForHead(now)
	if needsTime {
		ask(1, roundAt, func(w *contact) bool { return st.clock.NeedsSample(w.key) && s.isDue(now, &w.exchange.silences) })
	}
	if tokenCount > 0 && now >= visitAt {
		s.askForTokens(now, tokenCount, max(visitAt, st.tokenProgressAt), distinct)
	}
	if headCount > 0 {
		lacksHeads := func(w *contact) bool { return !w.exchange.answer.IsDone && s.mayRegister(now, w) }
		for _, w := range ask(headCount, st.headsProgressAt, lacksHeads) {
			if e := &w.exchange; st.scope.IsFleet || e.hasVerdict && !e.isDeferred() {
				s.visit(now, w, st.maxRetryDelay)
			}
		}
	}
	if tokenCount == 0 && !st.isComparing {
		s.compareRoutinely(now, distinct)
	}
	for _, w := range distinct {
		if w.Link != nil || w.exchange.isAsked {
			s.sendQuestion(now, w)
		}
		if w.Link != nil {
			s.requestHeads(now, w)
		}
	}
}

// askForTokens asks one witness more than the majority needs, since loss ends one exchange in three. But a further token
// would only prolong the queue of a busy witness, whose time goes into signature checks.
func (s *Service) askForTokens(now time.Duration, count int, progressAt time.Duration, distinct []*contact) {
	st := &s.start
	isStoring := func(w *contact) bool {
		request, isNeeded := st.registrar.BuildRequest(w.key)
		e := &w.exchange
		return isNeeded && request.Token != nil && e.last.token.nonce == request.Nonce && e.silenceCount < registeredSilenceCount/2
	}
	hasQuestion := func(w *contact) bool {
		_, isNeeded := st.registrar.BuildRequest(w.key)
		return isNeeded && s.mayRegister(now, w)
	}
	if s.AreWitnessesBusy(now) && len(slices.DeleteFunc(slices.Clone(distinct), func(w *contact) bool { return !isStoring(w) })) >= count {
		hasQuestion = isStoring
		s.wakeAt(st.busyUntil)
	} else if st.maxRetryDelay < maxIdleRetryDelay && !s.config.Overlay.IsConfined() {
		count++
	}
	s.selectForQuestion(now, demand{count, progressAt, st.maxRetryDelay, hasQuestion})
}

// selectForQuestion marks the witnesses that d needs, and returns them.
func (s *Service) selectForQuestion(now time.Duration, d demand) []*contact {
	selected := s.selectWitnesses(now, d)
	for _, w := range selected {
		w.exchange.isAsked = true
		w.isNeeded = w.isNeeded || !w.exchange.isDeferred()
	}
	return selected
}

func (s *Service) mayRegister(now time.Duration, w *contact) bool {
	return s.isDue(now, &w.exchange.refusals) && s.isDue(now, &w.exchange.silences)
}

// isDue reports whether the backoff after a refusal has ended, and otherwise sets the timer.
func (s *Service) isDue(now time.Duration, refusals *backoff) bool {
	retryAt := refusals.getRetryTime(s.start.maxRetryDelay)
	if now < retryAt {
		s.wakeAt(retryAt)
	}
	return now >= retryAt
}

// handleTime takes the answer to a probe, or the clock of a witness of an earlier release.
func (s *Service) handleTime(now time.Duration, l *link.Link, body []byte) error {
	reader, w := wire.NewReader(body), s.contacts.findByLink(l)
	sentAt, wallTime := time.Duration(reader.Uint64()), reader.Uint64()
	if err := reader.Finish(); err != nil {
		return err
	}
	if s.finishProbe(now, l, wallTime); w != nil && !l.SupportsRanks() && w.exchange.linkRequest.sentCount > 0 {
		w.exchange.linkRequest = request{}
		s.compareGapClaim(now, w, sentAt, wallTime)
		s.addSample(now, w, sentAt, wallTime, 0)
	}
	return nil
}

func (s *Service) addSample(now time.Duration, w *contact, sentAt time.Duration, wallTime uint64, unverifiedFor time.Duration) {
	if !s.start.clock.AddSample(now, sentAt, w.key, w.name, wallTime, unverifiedFor) {
		return
	}
	w.exchange.contactedAt = now
	if len(s.start.clock.ListWrongClocks(now)) > 0 { // The other witnesses must have their say in time.
		for _, other := range s.contacts.list {
			other.visits, other.exchange.silences, other.exchange.attempts = backoff{}, backoff{}, backoff{}
		}
	}
	s.wakeAt(now)
	s.reportEvidence(now)
}

// handleTokenAnswer's error is that of registration.Registrar.HandleAnswer.
func (s *Service) handleTokenAnswer(now time.Duration, w *contact, asked *registration.Request, answer *registration.Answer) error {
	isCurrent, err := s.start.registrar.HandleAnswer(now, w.key, asked, answer)
	if !isCurrent {
		return err
	}
	e := &w.exchange
	e.status, e.contactedAt, e.last.token = answer.Status, now, tokenStep{}
	if answer.Status.IsRefusal() {
		if !s.isFirstFenceSupplier(w) {
			if e.comparedLink = nil; !e.isAccepted {
				e.discardHeads()
			}
		}
		e.refusals.addRefusal(now, s.config.Random, s.start.maxRetryDelay)
	} else {
		e.refusals, s.start.tokenProgressAt = backoff{}, now
	}
	if answer.Status == registration.StatusStored {
		e.hasCertificate = true
	}
	if e.comparedLink == nil || e.answer.IsDone {
		e.keptUntil = wire.Past
	}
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
		w.visits, w.exchange.contactedAt, w.exchange.needsLink = backoff{}, now, false
		w.exchange.resetBackoff()
		s.start.clock.BeginRound(now)
		if s.start.tracker.CountRequired(now, s.describeWitnesses(nil)) == 0 {
			s.start.tracker.RenewScope(now)
		}
		s.RepeatRegistration(now)
		s.wakeAt(now)
	}
}
