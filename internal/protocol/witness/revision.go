package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// reopenSnapshot discards the answers, and asks again what the witnesses held when the log began.
func (s *Service) reopenSnapshot(now time.Duration, age logAge) {
	if s.snapshot != nil && s.snapshot.age != age {
		s.closeDatedLinks()
	}
	s.snapshot = &snapshot{epoch: s.config.LogEpoch, age: age, targets: s.config.Certificate.ListTargets()}
	for _, w := range s.contacts.list {
		w.firstPage, w.listingRequest = nil, request{}
	}
	s.resetRecovery(now)
	s.saveSnapshot(now)
	s.wakeAt(now)
}

// closeDatedLinks discards the answers that are still on their way. They do not say for which age of the log they hold.
func (s *Service) closeDatedLinks() {
	for _, w := range s.contacts.list {
		if l := w.datedLink; l != nil {
			l.Close(link.ReasonFinished)
			s.contacts.forgetLink(l)
		}
		w.datedLink = nil
	}
	s.contacts.resetBackoff()
}

// reviseTargets takes a new certificate into account. An unfinished recovery starts again, and a finished one keeps the
// targets that all of its answers cover, later ones included.
func (s *Service) reviseTargets(now time.Duration) {
	snapshot, targets := s.snapshot, s.config.Certificate.ListTargets()
	common := slices.DeleteFunc(slices.Clone(snapshot.targets), func(target string) bool { return !slices.Contains(targets, target) })
	switch {
	case snapshot.targets == nil: // The snapshot is new, or was saved by a version that did not record them.
		snapshot.targets = targets
		s.saveSnapshot(now)
	case len(common) < len(targets) && !snapshot.isComplete:
		s.reopenSnapshot(now, snapshot.age)
	case len(common) < len(snapshot.targets):
		snapshot.targets = common
		s.saveSnapshot(now)
	}
}

// HandleChainChanged removes from the snapshot what belongs to a branch that an operator has made the peer leave.
func (s *Service) HandleChainChanged(now time.Duration) {
	s.retainAdoptedReports()
	snapshot := s.snapshot
	if snapshot == nil {
		return
	}
	earlier, current := s.recovery.chain, s.config.OrderSet.Chain()
	s.recovery.chain = current
	isAbandoned := map[uint64]bool{}
	for _, id := range s.config.Chain.ListAbandonedOrders() {
		isAbandoned[id.Prefix()] = true
	}
	isInvalid := func(p orderset.Precedence) bool { return isAbandoned[p.Prefix] || p.Generation > current.Generation() }
	if current.Contains(earlier.Generation(), earlier.HeadHash()) && snapshot.generation <= current.Generation() && !isInvalid(snapshot.bound) {
		return
	}
	snapshot.generation = min(snapshot.generation, current.Generation())
	if isInvalid(snapshot.bound) {
		s.lowerBound()
	}
	for _, a := range snapshot.answers {
		entries, undatedPrefixes := a.Entries, a.undatedPrefixes
		a.Entries, a.bySubject, a.commandsBySubject = nil, nil, nil
		a.addEntries(slices.DeleteFunc(entries, func(listed ListedOrder) bool { return isInvalid(listed.Precedence) }))
		a.undatedPrefixes = undatedPrefixes
	}
	// An abandoned order may have moved the witnesses' windows beyond the orders of the true branch.
	if snapshot.isComplete && snapshot.hasQuorum(snapshot.quorum, s.coversWindow) {
		s.saveSnapshot(now)
	} else {
		s.reopenSnapshot(now, snapshot.age)
	}
}

// lowerBound replaces the bound with the next lower order of the log.
func (s *Service) lowerBound() {
	below := s.snapshot.bound
	s.snapshot.bound, s.snapshot.boundEnvelope = orderset.Precedence{}, nil
	for entry := range s.iterateByPrecedence(below, 0) {
		s.snapshot.bound = entry.Precedence()
		break
	}
}

// correctBeginning lowers each saved time of the log's beginning that most of the clocks now put too late. Clocks that
// are behind the newest order correct nothing.
func (s *Service) correctBeginning(now time.Duration) {
	age, tolerance := (now - s.snapshot.age.beganAt).Milliseconds(), record.MaxClockSkew.Milliseconds()
	correctReading := func(beganAt *int64) {
		if _, isRefuted := s.countClocks(now, now, func(wallTime int64) bool {
			return wallTime+tolerance >= max(minPlausibleTime, s.config.OrderSet.NewestIssuedAt()) && wallTime+tolerance-age < *beganAt
		}); isRefuted {
			*beganAt = min(*beganAt-tolerance, s.clock.readMedian(now)-age)
			s.saveSnapshot(now)
		}
	}
	correctReading(&s.snapshot.age.wallBeganAt)
	for _, a := range s.snapshot.answers {
		correctReading(&a.BeganAt)
	}
}

// getBoundDiscount returns the discount of the order at the bound, which is 0 unless that is postdated.
func (s *Service) getBoundDiscount() int64 {
	for id, discount := range s.config.OrderSet.Index().GetDiscounts() {
		if id.Prefix() == s.snapshot.bound.Prefix {
			return discount
		}
	}
	return 0
}

// discardPostdatedAnswers asks again if a postdated order had moved the witnesses' windows beyond the current orders.
// A witness that has not discounted it yet gives the same answer, so that is repeated at most once a minute.
func (s *Service) discardPostdatedAnswers(now time.Duration) {
	if !s.snapshot.isClosed || s.getBoundDiscount() == 0 || s.snapshot.hasQuorum(s.snapshot.quorum, s.coversWindow) {
		return
	} else if retryAt := s.recovery.progressAt + time.Minute; s.IsRecovering() && now < retryAt {
		s.wakeAt(retryAt)
		return
	}
	s.reopenSnapshot(now, s.snapshot.age)
}
