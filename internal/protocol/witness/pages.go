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
		} else if snapshot.isProvisional(a) {
			count++
		}
	}
	needsPage := func(w *contact) bool {
		a := snapshot.findAnswer(w.key)
		return !snapshot.hasAnswerFrom(w) || snapshot.isProvisional(a) || a != nil && snapshot.isClosed && a.needsPages()
	}
	const maxRetryDelay = 15 * time.Second
	witnesses := s.acquireWitnesses(now, demand{max(count, 1), max(s.recovery.progressAt, min(now, s.recovery.nextPageAt)), maxRetryDelay, needsPage})
	// The shortest listing goes first, since an order waits for all of a quorum.
	slices.SortStableFunc(witnesses, func(a, b *contact) int { return s.getNextPage(b).Compare(s.getNextPage(a)) })
	for _, w := range witnesses {
		s.requestPage(now, w)
	}
}

// findContinuedAnswer returns the answer to which w's next page belongs, or nil if that is a first page.
func (s *Service) findContinuedAnswer(w *contact) *answer {
	if a := s.snapshot.findAnswer(w.key); !s.snapshot.isProvisional(a) || !a.isOutdated {
		return a
	}
	return nil
}

func (s *Service) getNextPage(w *contact) orderset.Precedence {
	if a := s.findContinuedAnswer(w); a != nil {
		return a.getEnd()
	}
	return orderset.MaxPrecedence
}

func (s *Service) requestPage(now time.Duration, w *contact) {
	if retryAt := w.firstPageAt + firstPageTimeout; w.firstPage != nil && now < retryAt {
		s.wakeAt(retryAt)
		return
	}
	request := ListingRequest{Below: s.getNextPage(w), SizeLimit: firstPageSize, NeedsBound: s.snapshot.needsBound(), IsNeverRun: s.config.IsNeverRun, AcceptsCommandTags: true}
	if a := s.findContinuedAnswer(w); s.snapshot.isProvisional(a) { // The smallest page tells when the witness has recovered.
		request.Floor, request.SizeLimit, request.NeedsBound = a.Floor, 0, false
	} else if a != nil {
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
		s.sendDatedRequest(now, w, KindListingRequest, request)
	}
}

// sendDatedRequest sends request with the log's age at the time of transmission. An age from before a wait in the
// uplink's queue would make the witness list the commands of that period as held by the lost disk.
func (s *Service) sendDatedRequest(now time.Duration, w *contact, kind wire.Kind, request ListingRequest) {
	buildBody := func(sentAt time.Duration) []byte {
		request.MinAge, request.MaxAge = s.getAgeBounds(sentAt)
		return request.Encode()
	}
	if w.datedLink = w.Link; !w.Link.IsPending(kind, request.Below.Prefix) {
		s.send(w.Link, link.Message{Kind: kind, Key: request.Below.Prefix, Body: buildBody(now), RebuildBody: buildBody, Unreliable: true})
	}
}

func (s *Service) handleListing(now time.Duration, l *link.Link, body []byte) error {
	w := s.contacts.findByLink(l)
	if w == nil || w.listingRequest.sentCount == 0 || !s.needsAnswers() {
		return nil
	}
	listing, err := DecodeListing(body)
	if err != nil || listing.Below != s.getNextPage(w) {
		return err
	}
	delete(s.recovery.refusals, w.key)
	s.resolveDatings(now, l, &listing)
	a := s.findContinuedAnswer(w)
	if a == nil {
		listing.Bound = slices.Clone(listing.Bound)
		w.firstPage, w.firstPageAt = &listing, now
		return s.admitFirstPage(now, w)
	}
	if s.snapshot.isProvisional(a) {
		if !listing.IsRecovering {
			a.isOutdated, w.listingRequest = true, request{}
			s.wakeAt(now)
		}
		return nil
	}
	if !a.needsPages() || !listing.IsLast && len(listing.Entries) == 0 {
		return nil
	}
	a.IsLast, a.IsRecovering = listing.IsLast, listing.IsRecovering
	a.addEntries(listing.Entries)
	s.handlePageAdded(now, w, &listing)
	return nil
}

// resolveDatings replaces datingByWallClock. A witness's clock may have stopped while it was off, which makes its older
// orders look recent, so that clock counts only if this device's agrees.
func (s *Service) resolveDatings(now time.Duration, l *link.Link, listing *Listing) {
	minAge, _ := s.getAgeBounds(now)
	dating, lead := DatingUnknown, listing.BeganAt-(s.readWallClock(now)-minAge.Milliseconds())
	if lead >= -clockTolerance && lead <= clockTolerance+l.GetEstimate().Timeout.Milliseconds() { // The request's delay adds to lead.
		dating = DatingLate
	}
	for index := range listing.Entries {
		if listing.Entries[index].Dating == datingByWallClock {
			listing.Entries[index].Dating = dating
		}
	}
}

// admitFirstPage makes w.firstPage an answer, or drops it. It keeps the page until this peer has the witness's generation.
func (s *Service) admitFirstPage(now time.Duration, w *contact) error {
	listing := w.firstPage
	if listing == nil || listing.Generation > s.config.OrderSet.Chain().Generation() {
		return nil
	}
	w.firstPage = nil
	isValid, err := s.verifyFirstPage(now, listing)
	if earlier := s.snapshot.findAnswer(w.key); isValid && s.snapshot.isProvisional(earlier) {
		s.snapshot.answers = slices.DeleteFunc(s.snapshot.answers, func(a *answer) bool { return a == earlier })
	}
	if isValid && !s.snapshot.hasAnswerFrom(w) {
		s.snapshot.answers = slices.DeleteFunc(s.snapshot.answers, func(a *answer) bool { return a.address == w.Address })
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

// verifyFirstPage reports whether an answer counts: until an answer has closed the snapshot, a verified header must bound
// the listing. It raises snapshot.bound. A witness cannot prove an order that it has pruned, so the header may also be
// another witness's bound, or in this peer's log. If no peer has it, its issue time must have come, so that no later
// order falls below the bound.
func (s *Service) verifyFirstPage(now time.Duration, listing *Listing) (isValid bool, err error) {
	snapshot := s.snapshot
	if !snapshot.needsBound() {
		return true, nil
	}
	if len(listing.Bound) > 0 {
		order, err := s.config.OrderSet.VerifyHeader(listing.Bound)
		if err != nil {
			if !errors.Is(err, wire.ErrMisbehavior) {
				err = nil
			}
			return false, err
		}
		if entry := orderset.NewEntry(order); entry.Precedence().Compare(snapshot.bound) > 0 {
			snapshot.bound, snapshot.boundEnvelope = entry.Precedence(), listing.Bound
		}
	}
	if len(listing.Entries) > 0 && listing.Entries[0].Compare(getNextPrecedence(snapshot.bound)) > 0 {
		if held := s.findBound(); listing.Entries[0].Compare(held.Precedence()) > 0 && !s.isPlausibleBound(now, &listing.Entries[0]) {
			return false, nil
		}
		snapshot.bound, snapshot.boundEnvelope = listing.Entries[0].Precedence, nil
	}
	return true, nil
}

// isPlausibleBound reports whether listed is unavailable, and in the past by the device's clock or by most of the clocks.
func (s *Service) isPlausibleBound(now time.Duration, listed *ListedOrder) bool {
	isReached := func(wallTime int64) bool { return listed.IssuedAt <= wallTime }
	_, isReachedByMost := s.countClocks(now, now, isReached)
	return listed.IsUnavailable && listed.Generation <= s.config.OrderSet.Chain().Generation() && (isReachedByMost || isReached(s.readWallClock(now)))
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
