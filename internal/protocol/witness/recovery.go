package witness

import (
	"errors"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// firstPageSize keeps the transfer that closes a snapshot independent of the history.
	firstPageSize = 384
	// Further pages take pageTime of the downlink each, and pageShare of it in all.
	pageTime  = time.Second
	pageShare = 0.25
	// neighborSettleTime lets the former neighbors of a peer without witnesses notice its restart.
	neighborSettleTime = 30 * time.Second
	// The end of a catch-up causes no event, so it is polled at an interval that grows between these limits.
	minCompletionPollInterval = 50 * time.Millisecond
	maxCompletionPollInterval = 2 * time.Second
	// floorTolerance is how far the window of a witness may be ahead of that of a peer that has caught up.
	floorTolerance = time.Hour
	// minAgeSaveInterval is the least time between two saves that only record the age of the log.
	minAgeSaveInterval = 2 * time.Second
)

// recovery is the state of the search for a snapshot that is not saved.
type recovery struct {
	progressAt, nextPageAt, saveAt time.Duration
	// behindAt is the last time at which the snapshot was open, or the log lacked orders of the neighbors.
	behindAt  time.Duration
	inquiries []*inquiry
	// completedAt is wire.Never during the recovery, and wire.Past if that ended before this start.
	completedAt time.Duration
}

func (s *Service) startRecovery(now time.Duration, savedState []byte) {
	if s.config.LogEpoch == 0 {
		return
	}
	s.recovery = recovery{progressAt: now, nextPageAt: now, saveAt: now, behindAt: now, completedAt: wire.Never}
	s.config.OrderSet.Subscribe(s.handleAccepted)
	s.snapshot = decodeSnapshot(now, savedState, s.config.LogEpoch, s.config.Clocks)
	if s.snapshot == nil {
		s.snapshot = &snapshot{epoch: s.config.LogEpoch, age: logAge{beganAt: now, wallBeganAt: s.readWallClock(now)}}
	}
	if s.snapshot.isComplete {
		s.recovery.completedAt = wire.Past
	}
}

// IsRecovering reports whether the log was lost, and has not held the backlog since.
func (s *Service) IsRecovering() bool { return s.snapshot != nil && !s.snapshot.isComplete }

// IsSnapshotOpen reports whether consumers get nothing, because too few witnesses have answered.
func (s *Service) IsSnapshotOpen() bool { return s.snapshot != nil && !s.snapshot.isClosed }

// getQuorum returns what the snapshot needs, with the witnesses that are known now.
func (s *Service) getQuorum(now time.Duration) quorum {
	switch {
	case s.snapshot.isClosed:
		return s.snapshot.quorum
	case s.config.IsNeverRun && s.contacts.usesNeighbors(): // a network's first peer
		return quorum{}
	case s.config.IsNeverRun:
		return newQuorum(1)
	case s.contacts.usesNeighbors() && (now < s.startedAt+neighborSettleTime || s.contacts.count() == 0):
		return quorum{recoveredCount: maxQuorumSize, totalCount: maxNeighborWitnessCount + 1}
	}
	return newQuorum(s.contacts.count())
}

func (s *Service) advanceRecovery(now time.Duration) {
	if !s.IsRecovering() {
		return
	}
	for _, w := range s.contacts.list {
		_ = s.admitFirstPage(now, w) // A witness that repeats an invalid page is banned then.
	}
	snapshot, q := s.snapshot, s.getQuorum(now)
	if !snapshot.isClosed && snapshot.hasQuorum(q, selectAll) {
		s.closeSnapshot(now, q)
	}
	if snapshot.isClosed {
		s.sendInquiries(now)
	}
	isFirstPeer := s.config.IsNeverRun && q.totalCount == 0
	isCaughtUp := snapshot.isClosed && (isFirstPeer || s.config.IsCaughtUp(now))
	if !isCaughtUp {
		s.recovery.behindAt = now
	}
	if isCaughtUp && len(s.recovery.inquiries) == 0 && snapshot.hasQuorum(q, s.isAnswerHeld) {
		snapshot.isComplete, s.recovery.saveAt, s.recovery.completedAt = true, now, now
		s.config.Logger.Info("recovery complete", "order_count", s.config.OrderSet.Count())
	} else {
		// An answer that is still not held after the catch-up names invented orders, and another must replace it.
		s.requestListings(now, q, func(a *answer) bool { return a.IsLast && (!isCaughtUp || s.isAnswerHeld(a)) })
		s.wakeAt(now + min(max((now-s.startedAt)/20, minCompletionPollInterval), maxCompletionPollInterval))
	}
	if now >= s.recovery.saveAt {
		s.config.SaveState(SnapshotStateName, s.encodeSnapshot(now))
		s.recovery.saveAt = now + max(minAgeSaveInterval, (now-s.startedAt)/8)
	}
}

func (s *Service) closeSnapshot(now time.Duration, q quorum) {
	snapshot := s.snapshot
	if !snapshot.isClosed {
		snapshot.generation = s.config.OrderSet.Chain().Generation()
	}
	snapshot.isClosed, snapshot.quorum, s.recovery.saveAt = true, q, now
	s.config.Logger.Info("recovery snapshot closed", "answer_count", len(snapshot.answers), "witness_count", s.contacts.count())
	s.config.OnEligibilityChanged()
}

// CloseSnapshot stops waiting for the witnesses that have not answered, or, if the snapshot is closed already, for
// those whose listed orders have not all arrived. Without any answer, every order in the log counts as in the snapshot.
func (s *Service) CloseSnapshot(now time.Duration) error {
	if !s.IsRecovering() {
		return errors.New("this peer is not recovering")
	}
	snapshot, q := s.snapshot, s.getQuorum(now)
	answerCount := len(snapshot.answers)
	if snapshot.isClosed {
		answerCount -= len(slices.DeleteFunc(slices.Clone(snapshot.answers), s.isAnswerHeld))
	}
	q.totalCount = min(q.totalCount, answerCount)
	if len(snapshot.answers) == 0 {
		bound := s.findBound()
		snapshot.bound = bound.Precedence()
	}
	s.closeSnapshot(now, q)
	s.wakeAt(now)
	return nil
}

// isAnswerHeld reports whether a is complete, and the log has each of its orders that can still be fetched.
func (s *Service) isAnswerHeld(a *answer) bool {
	windowStart := s.config.OrderSet.WindowStart()
	// An unsealed order can move the window of a witness beyond this peer's.
	maxFloor := max(windowStart, orderset.ComputeWindowStart(s.snapshot.bound.IssuedAt)) + floorTolerance.Milliseconds()
	return a.IsLast && a.Floor <= maxFloor && !slices.ContainsFunc(a.Entries, func(listed ListedOrder) bool {
		_, isHeld := s.config.OrderSet.FindByPrefix(listed.Prefix)
		return !isHeld && !listed.IsUnavailable && listed.IssuedAt >= windowStart
	})
}

// requestListings asks for first pages, and after the snapshot has closed for further ones, until the usable answers suffice.
func (s *Service) requestListings(now time.Duration, q quorum, isUsable func(*answer) bool) {
	snapshot := s.snapshot
	if snapshot.isClosed && snapshot.hasQuorum(q, isUsable) {
		return
	}
	// One more than needed hides a lost handshake, unless it would delay the others on a slow link.
	count := min(q.recoveredCount, q.totalCount)
	if !snapshot.isClosed && s.config.Endpoint.GetAccessEstimate().Downlink.ComputeTransmitTime(escalationBytes) < minEscalationDelay {
		count++
	}
	for _, a := range snapshot.answers {
		if (!snapshot.isClosed || isUsable(a)) && (!a.IsRecovering || s.config.IsNeverRun) {
			count--
		}
	}
	needsPage := func(w *contact) bool {
		a := snapshot.findAnswer(w.key)
		return !snapshot.hasAnswerFrom(w) || a != nil && snapshot.isClosed && a.needsPages()
	}
	const maxRetryDelay = 15 * time.Second
	witnesses := s.acquireWitnesses(now, demand{max(count, 1), max(s.recovery.progressAt, min(now, s.recovery.nextPageAt)), maxRetryDelay, needsPage})
	// The shortest listing goes first, since an order waits for all of a quorum.
	slices.SortStableFunc(witnesses, func(a, b *contact) int { return s.getNextPage(b).Compare(s.getNextPage(a)) })
	for _, w := range witnesses {
		s.requestPage(now, w)
	}
}

func (s *Service) getNextPage(w *contact) orderset.Precedence {
	if a := s.snapshot.findAnswer(w.key); a != nil {
		return a.getEnd()
	}
	return orderset.MaxPrecedence
}

func (s *Service) requestPage(now time.Duration, w *contact) {
	if w.firstPage != nil {
		return
	}
	request := ListingRequest{Below: s.getNextPage(w), SizeLimit: firstPageSize, NeedsBound: !s.snapshot.isClosed, IsNeverRun: s.config.IsNeverRun}
	if a := s.snapshot.findAnswer(w.key); a != nil {
		downlink := s.config.Endpoint.GetAccessEstimate().Downlink
		request.Floor, request.SizeLimit = a.Floor, min(max(downlink.ComputeBytesIn(pageTime), firstPageSize), maxPageSize)
		if w.listingRequest.sentCount == 0 {
			if now < s.recovery.nextPageAt {
				s.wakeAt(s.recovery.nextPageAt)
				return
			}
			s.recovery.nextPageAt = now + (pageShare * downlink).ComputeTransmitTime(request.SizeLimit)
		}
	}
	if s.takeTurn(now, w.Link, &w.listingRequest) {
		request.MinAge, request.MaxAge = s.getAgeBounds(now)
		s.send(w.Link, link.Message{Kind: KindListingRequest, Body: request.Encode(), Unreliable: true})
	}
}

func (s *Service) handleListing(now time.Duration, l *link.Link, body []byte) error {
	w := s.contacts.findByLink(l)
	if w == nil || w.listingRequest.sentCount == 0 || !s.IsRecovering() {
		return nil
	}
	listing, err := DecodeListing(body)
	if err != nil || listing.Below != s.getNextPage(w) {
		return err
	}
	a := s.snapshot.findAnswer(w.key)
	if a == nil {
		listing.Bound = slices.Clone(listing.Bound)
		w.firstPage = &listing
		return s.admitFirstPage(now, w)
	}
	if !listing.IsLast && len(listing.Entries) == 0 {
		return nil
	}
	a.IsLast, a.IsRecovering = listing.IsLast, listing.IsRecovering
	a.addEntries(listing.Entries)
	s.handlePageAdded(now, w, &listing)
	return nil
}

// admitFirstPage makes w.firstPage an answer, or drops it. It keeps the page until this peer has the witness's generation.
func (s *Service) admitFirstPage(now time.Duration, w *contact) error {
	listing := w.firstPage
	if listing == nil || listing.Generation > s.config.OrderSet.Chain().Generation() {
		return nil
	}
	w.firstPage = nil
	isValid, err := s.verifyFirstPage(listing)
	if isValid && !s.snapshot.hasAnswerFrom(w) {
		s.snapshot.addAnswer(w.key, w.Address, *listing)
		s.handlePageAdded(now, w, listing)
	}
	return err
}

func (s *Service) handlePageAdded(now time.Duration, w *contact, listing *Listing) {
	for _, listed := range listing.Entries {
		if listed.IsUnavailable && !listed.OneShot && w.Link != nil { // No catch-up will bring this header.
			s.config.Successors.RequestHeader(now, w.Link, listed.Prefix)
		}
	}
	// A page that is neither full nor the last is no progress, so a witness that trickles entries is joined by another.
	if listing.IsLast || len(listing.Entries) >= firstPageSize/listedOrderSize {
		s.recovery.progressAt = now
	}
	w.listingRequest, s.recovery.saveAt = request{}, min(s.recovery.saveAt, now+minAgeSaveInterval)
	s.config.OnEligibilityChanged()
	s.wakeAt(now)
}

// verifyFirstPage reports whether an answer counts: while the snapshot is open, a verified header must bound the
// listing. It raises snapshot.bound to that header.
func (s *Service) verifyFirstPage(listing *Listing) (isValid bool, err error) {
	if s.snapshot.isClosed || len(listing.Entries)+len(listing.Bound) == 0 {
		return true, nil
	}
	order, err := s.config.OrderSet.VerifyHeader(listing.Bound)
	if err != nil {
		if len(listing.Bound) == 0 || !errors.Is(err, wire.ErrMisbehavior) {
			err = nil
		}
		return false, err
	}
	entry := orderset.NewEntry(order)
	if len(listing.Entries) > 0 && getNextPrecedence(entry.Precedence()).Compare(listing.Entries[0].Precedence) < 0 {
		return false, nil
	}
	if entry.Precedence().Compare(s.snapshot.bound) > 0 {
		s.snapshot.bound = entry.Precedence()
	}
	return true, nil
}

// HandleHeaderVerified reconsiders the orders that may have waited for a listed successor.
func (s *Service) HandleHeaderVerified(order *record.VerifiedOrder) {
	if s.snapshot == nil || order.Header().OneShot {
		return
	}
	entry := orderset.NewEntry(order)
	if slices.ContainsFunc(s.snapshot.answers, func(a *answer) bool { return a.findDating(entry.Precedence()) != datingAbsent }) {
		s.config.OnEligibilityChanged()
	}
}
