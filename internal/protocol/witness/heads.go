package witness

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A page of tokens takes about pageTime of the downlink.
	pageTime = time.Second
	// pageTimeout is the time after which a page is requested again. The witness ignores a request while it is busy.
	pageTimeout = 5 * time.Second
	// minHeadVisitDelay is doubled after each visit that leaves a comparison due.
	minHeadVisitDelay = 8 * time.Minute
	// fleetTimeout without progress ends the copy from the neighbors, which may be unable to answer.
	fleetTimeout = 5 * time.Second
)

// fleetCopy is the state of a witness that copies the heads of its neighbors.
type fleetCopy struct {
	passedRanks link.Table[record.Rank]
	progressAt  time.Duration
}

// applyScope discards the answers to an earlier scope.
func (s *Service) applyScope(now time.Duration) {
	st := &s.start
	scope := st.tracker.GetScope()
	isRenewed := scope.Round != st.scope.Round
	if st.scope = scope; !isRenewed {
		return
	}
	st.headsProgressAt, st.fleet = now, fleetCopy{}
	for _, w := range s.contacts.list {
		w.exchange.discardHeads()
	}
}

// requestHeads compares the heads with a witness that has not refused the registration, and for a new witness copies its tokens.
func (s *Service) requestHeads(now time.Duration, w *contact) {
	st, e := &s.start, &w.exchange
	isEarly := st.tracker.IsUrgent() && e.refusals.count == 0 && w.Link.SupportsRanks()
	if e.answer.IsDone || !st.registrar.HasRead(w.key) && !isEarly {
		return
	}
	if e.comparedLink != w.Link {
		e.comparedLink, e.keptUntil, e.progressAt = w.Link, now+linkRetention, now
		s.config.CompareHeads(now, w.Link, st.scope)
		s.wakeAt(now)
	}
	s.repeatReadAfterStall(now, w)
	if !st.scope.IsFleet || !st.registrar.HasRead(w.key) {
		return
	} else if e.hasTokens = e.hasTokens || s.isCostlyGateway(now); e.hasTokens {
		return
	}
	if r := &e.pageRequest; r.sentCount == 0 || now >= r.retryAt {
		sizeLimit := min(int(float64(s.config.Endpoint.GetAccessEstimate().Downlink)*pageTime.Seconds()), registration.MaxPageSize)
		page := registration.Page{IsRequest: true, FirstSerial: e.nextSerial, SizeLimit: sizeLimit}
		s.send(w.Link, link.Message{Kind: registration.KindPage, Body: page.Encode()})
		r.sentCount, r.retryAt = r.sentCount+1, now+pageTimeout+2*w.Link.GetEstimate().Timeout
	}
	s.wakeAt(e.pageRequest.retryAt)
}

// repeatReadAfterStall asks a witness for its status again if it has stopped supplying what a fence or a copy needs.
// It may have lost its disk since its answer, and wait for this peer in turn.
func (s *Service) repeatReadAfterStall(now time.Duration, w *contact) {
	st, e := &s.start, &w.exchange
	if !st.tracker.IsRecovering() && !st.tracker.IsCopying() {
		return
	}
	timeout := pageTimeout + 4*w.Link.GetEstimate().Timeout
	if now >= e.progressAt+timeout {
		st.registrar.RetainAnswers(func(key linkKey) bool { return key != w.key })
		e.progressAt = now
		s.wakeAt(now)
	}
	s.wakeAt(e.progressAt + timeout)
}

// isCostlyGateway reports whether this peer is enrolled as slow or metered, and is not among its own bootstrap peers.
// Its stations do not share its witnesses, so it does not spend hours on the tokens of the fleet.
func (s *Service) isCostlyGateway(now time.Duration) bool {
	access := link.ConvertClass(s.config.Certificate.Link)
	return (access.IsSlow() || access.IsMetered) && !s.GetWitnessContact(now).IsListed
}

// visitForHeads opens a link to one witness if a comparison is due apart from a start.
func (s *Service) visitForHeads(now time.Duration) {
	visits := &s.start.headVisits
	if !s.config.AreHeadsDue(now) {
		*visits = backoff{}
		return
	} else if retryAt := visits.getRetryTime(maxIdleRetryDelay); now < retryAt {
		s.wakeAt(retryAt)
		return
	}
	isServing := func(w *contact) bool { return !w.exchange.status.IsRefusal() || w.exchange.refusals.count == 0 }
	progressAt := max(visits.getRetryTime(maxIdleRetryDelay), s.start.tokenProgressAt)
	for _, w := range s.acquireWitnesses(now, demand{1, progressAt, maxIdleRetryDelay, isServing}) {
		w.exchange.keptUntil, visits.delay = now+linkRetention, max(visits.delay, minHeadVisitDelay)
		visits.addFailure(now, s.config.Random, 2, maxIdleRetryDelay)
		s.config.OnContact(now)
		s.wakeAt(now)
		return
	}
}

// updateAnswer returns what a witness has supplied for the current scope. That counts only once it has accepted the
// registration, from which a wiped peer may first learn that it is a witness and lacks the fleet's heads.
func (s *Service) updateAnswer(now time.Duration, w *contact) (answer fence.Answer, hasAnswered bool) {
	e := &w.exchange
	if e.comparedLink != nil && e.comparedLink.IsOpen() && !e.answer.IsDone {
		passedRank, hasHeads := s.config.GetHeadProgress(e.comparedLink)
		if hasHeads {
			passedRank = record.Rank{}
		}
		if e.answer.PassedRank.IsAbove(passedRank) {
			e.answer.PassedRank, e.keptUntil, e.progressAt, s.start.headsProgressAt = passedRank, now+linkRetention, now, now
		}
		e.answer.IsDone = hasHeads && (e.hasTokens || !s.start.scope.IsFleet)
		if e.answer.IsDone && e.status == registration.StatusStored {
			e.keptUntil = now
		}
		s.start.isComparing = s.start.isComparing || !e.answer.IsDone
	}
	e.answer.IsRecovering = e.status == registration.StatusRecovering
	if e.isAccepted = e.isAccepted || s.start.registrar.HasRead(w.key); !e.isAccepted {
		return fence.Answer{PassedRank: record.MaxRank, IsRecovering: e.answer.IsRecovering}, e.answer.IsRecovering
	}
	return e.answer, true
}

func (s *Service) handlePage(now time.Duration, l *link.Link, body []byte) error {
	page, err := registration.DecodePage(body)
	if err != nil {
		return err
	} else if page.IsRequest {
		s.servePage(now, l, page)
		return nil
	}
	if w := s.contacts.findByLink(l); w != nil && w.exchange.pageRequest.sentCount > 0 && page.FirstSerial == w.exchange.nextSerial {
		s.server.tokens.MergePage(page)
		w.exchange.nextSerial, w.exchange.hasTokens, w.exchange.pageRequest = page.NextSerial, page.IsLast, request{}
		w.exchange.progressAt, s.start.headsProgressAt = now, now
		s.wakeAt(now)
	}
	return nil
}

// copyFromFleet compares the heads with some neighbors if the fence needs that, and reports whether it has ended.
func (s *Service) copyFromFleet(now time.Duration) (isCopied bool) {
	fleet := &s.start.fleet
	if !s.start.tracker.NeedsFleet() {
		return false
	}
	for l := range s.config.Endpoint.Links() {
		isCandidate := s.config.Overlay.IsNeighbor(l) && s.contacts.findByLink(l) == nil && fleet.passedRanks.Get(l) == nil
		if isCandidate && fleet.passedRanks.Len() < maxNeighborWitnessCount {
			*fleet.passedRanks.Add(l), fleet.progressAt = record.MaxRank, now
			s.config.CompareHeads(now, l, s.start.scope)
		}
	}
	isCopied = true
	for l, passedRank := range fleet.passedRanks.All() {
		rank, isDone := s.config.GetHeadProgress(l)
		if isCopied = isCopied && isDone; passedRank.IsAbove(rank) {
			*passedRank, fleet.progressAt = rank, now
		}
	}
	return isCopied || now >= fleet.progressAt+fleetTimeout
}
