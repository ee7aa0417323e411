package witness

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// firstPageSize keeps the transfer that closes a snapshot independent of the history.
	firstPageSize = 384
	// A first page that has awaited rotations for firstPageTimeout is requested again, since its witness may have left that branch.
	firstPageTimeout = 15 * time.Second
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
	behindAt time.Duration
	// fetchedAt is the last time at which the snapshot was closed, or an order arrived by catch-up.
	fetchedAt time.Duration
	// isBacklogStalled means that stallTimeout has passed since fetchedAt and progressAt.
	isBacklogStalled bool
	inquiries        []*inquiry
	// isDoubted holds the commands that need a verdict, and that a witness has had for long or has not got live either.
	isDoubted map[record.OrderID]bool
	// refusals holds, for each recovering witness that withholds a page, the devices for which it waits.
	refusals map[linkKey][]uint64
	// chain is the one on which the answers were last checked.
	chain *record.Chain
	// completedAt is wire.Never during the recovery, and wire.Past if that ended before this start.
	completedAt time.Duration
}

func (s *Service) startRecovery(now time.Duration, savedState []byte) {
	s.config.OrderSet.Subscribe(s.handleAccepted)
	if s.config.LogEpoch == 0 {
		return
	}
	s.resetRecovery(now)
	s.snapshot = decodeSnapshot(now, savedState, s.config.LogEpoch, s.config.Clocks)
	if s.snapshot == nil {
		s.snapshot = &snapshot{epoch: s.config.LogEpoch, age: logAge{beganAt: now, wallBeganAt: s.readWallClock(now)}}
		s.counter.isCompared = s.counter.isCompared || !s.config.IsNeverRun
	}
	if s.snapshot.isComplete {
		s.recovery.completedAt = wire.Past
	} else if age := &s.snapshot.age; !age.hasUnprovenDowntime { // The wall clock may have been corrected between two runs.
		age.wallBeganAt = s.readWallClock(now) - (now - age.beganAt).Milliseconds()
	}
	s.reviseTargets(now)
	s.HandleChainChanged(now)
	if s.snapshot.isClosed { // A consumer may assess a command before the first HandleTimer.
		s.inquireAboutUndatedCommands()
	}
}

func (s *Service) resetRecovery(now time.Duration) {
	s.recovery = recovery{progressAt: now, nextPageAt: now, saveAt: now, behindAt: now, completedAt: wire.Never, chain: s.config.OrderSet.Chain()}
}

func (s *Service) saveSnapshot(now time.Duration) {
	s.config.SaveState(SnapshotStateName, s.encodeSnapshot(now))
	s.snapshotWrites = append(s.snapshotWrites, nil)
	s.recovery.saveAt = now + max(minAgeSaveInterval, (now-s.startedAt)/8)
}

// SyncSnapshot saves the snapshot, which must exist, and calls onSaved with the result.
func (s *Service) SyncSnapshot(now time.Duration, onSaved func(error)) {
	s.saveSnapshot(now)
	s.snapshotWrites[len(s.snapshotWrites)-1] = onSaved
}

// HandleSaved reports the result of a write of any state.
func (s *Service) HandleSaved(now time.Duration, name string, err error) {
	switch {
	case name == SnapshotStateName && len(s.snapshotWrites) > 0:
		onSaved := s.snapshotWrites[0]
		if s.snapshotWrites = s.snapshotWrites[1:]; onSaved != nil {
			onSaved(err)
		}
	case name == CounterStateName:
		s.handleCounterSaved(now, err)
	case name == s.statements.writingName:
		s.handleShardSaved(now, err)
	}
}

// IsRecovering reports whether the log was lost, and has not held the backlog since.
func (s *Service) IsRecovering() bool { return s.snapshot != nil && !s.snapshot.isComplete }

// FindNewestMissingSetpoint returns the highest issue time of a setpoint that a witness listed as unavailable during the
// recovery and that the log still lacks, or 0. The recovery does not wait for such a setpoint. An abandoned one does not count.
func (s *Service) FindNewestMissingSetpoint() (issuedAt int64) {
	if s.snapshot == nil {
		return 0
	}
	for _, a := range s.snapshot.answers {
		for index := range a.Entries {
			if listed := &a.Entries[index]; listed.IsUnavailable && !listed.OneShot && listed.IssuedAt > issuedAt &&
				s.isMissingFromLog(listed) && !s.config.Chain.IsPrefixUnsealed(listed.Precedence) {
				issuedAt = listed.IssuedAt
			}
		}
	}
	return issuedAt
}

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
		return quorum{recoveredCount: maxQuorumSize, totalCount: maxSnapshotNeighborCount + 1}
	}
	return newQuorum(s.contacts.count())
}

// needsAnswers reports whether listings and verdicts are still requested and accepted.
func (s *Service) needsAnswers() bool { return s.IsRecovering() || len(s.recovery.inquiries) > 0 }

func (s *Service) advanceRecovery(now time.Duration) {
	if s.snapshot != nil {
		s.correctBeginning(now)
		s.discardPostdatedAnswers(now)
	}
	if !s.needsAnswers() {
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
	if s.IsRecovering() {
		s.advanceBacklog(now, q)
	}
	if now >= s.recovery.saveAt {
		s.saveSnapshot(now)
	}
}

// advanceBacklog completes the recovery if the log holds the listed orders of q, and otherwise requests listings.
func (s *Service) advanceBacklog(now time.Duration, q quorum) {
	snapshot := s.snapshot
	isFirstPeer := s.config.IsNeverRun && q.totalCount == 0
	isCaughtUp := snapshot.isClosed && (isFirstPeer || s.config.IsCaughtUp(now))
	if !isCaughtUp {
		s.recovery.behindAt = now
	}
	if isCaughtUp && len(s.recovery.inquiries) == 0 && snapshot.hasQuorum(q, s.isAnswerHeld) {
		snapshot.isComplete, s.recovery.saveAt, s.recovery.completedAt = true, now, now
		s.config.Logger.Info("recovery complete", "order_count", s.config.OrderSet.Count())
		s.config.OnEligibilityChanged()
	} else {
		s.updateBacklogStall(now)
		// An answer that is still not held after the catch-up names invented orders, and another must replace it.
		s.requestListings(now, q, func(a *answer) bool { return a.IsLast && (!isCaughtUp || s.isAnswerHeld(a)) })
		s.wakeAt(now + min(max((now-s.startedAt)/20, minCompletionPollInterval), maxCompletionPollInterval))
	}
}

func (s *Service) closeSnapshot(now time.Duration, q quorum) {
	snapshot := s.snapshot
	if !snapshot.isClosed {
		snapshot.generation = s.config.OrderSet.Chain().Generation()
	}
	snapshot.isClosed, snapshot.quorum, s.recovery.saveAt, s.recovery.fetchedAt = true, q, now, now
	s.inquireAboutLackedCommands()
	s.config.Logger.Info("recovery snapshot closed", "answer_count", len(snapshot.answers), "witness_count", s.contacts.count())
	s.config.OnEligibilityChanged()
}

// CloseSnapshot stops waiting for the witnesses that have not answered, or, if the snapshot is closed already, for
// those whose listed orders have stopped arriving. Without any answer, every order in the log counts as in the snapshot.
func (s *Service) CloseSnapshot(now time.Duration) error {
	if !s.IsRecovering() {
		return errors.New("this peer is not recovering")
	}
	snapshot, q := s.snapshot, s.getQuorum(now)
	answerCount := len(snapshot.answers)
	if snapshot.isClosed {
		if idleTime := now - max(s.recovery.progressAt, s.recovery.fetchedAt); idleTime < stallTimeout && !s.isStalled(now) {
			return fmt.Errorf("the snapshot is already closed, and the recovery made progress %v ago; repeat the command after %v without progress",
				idleTime.Round(time.Second), stallTimeout)
		}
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

// isStalled is Status.IsStalled.
func (s *Service) isStalled(now time.Duration) bool {
	return s.IsRecovering() && now > max(s.recovery.behindAt, s.recovery.progressAt)+stallTimeout
}

// coversWindow reports whether a reaches back as far as this peer's window. An unsealed order can move the window of a
// witness beyond that.
func (s *Service) coversWindow(a *answer) bool {
	return a.Floor <= max(s.config.OrderSet.WindowStart(), orderset.ComputeWindowStart(s.snapshot.bound.IssuedAt-s.getBoundDiscount()))+floorTolerance.Milliseconds()
}

// isAnswerHeld reports whether a is complete, and the log has each of its orders that can still be fetched.
func (s *Service) isAnswerHeld(a *answer) bool {
	windowStart := s.config.OrderSet.WindowStart()
	return a.IsLast && s.coversWindow(a) && !slices.ContainsFunc(a.Entries, func(listed ListedOrder) bool {
		_, isHeld := s.config.OrderSet.FindByPrefix(listed.Prefix)
		return !isHeld && !listed.IsUnavailable && listed.IssuedAt >= windowStart
	})
}
