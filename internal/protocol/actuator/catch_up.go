package actuator

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// catchUpTimeout limits each wait of decision.CatchUp. The catch-up fetches the station's newest orders first.
	// It does not exceed the time for which a command waits for a lower order.
	catchUpTimeout = decision.LowerOrderTimeout
	// catchUpPollInterval applies during that wait, since the end of a catch-up causes no event.
	catchUpPollInterval = 100 * time.Millisecond
)

// Checkpoints is the evidence that a device has the header of every order of a witness. Times are monotonic.
type Checkpoints interface {
	// GetLinkTime returns when the first link opened or answered after the latest start or outage.
	GetLinkTime() time.Duration
	// ComputeMinIssueTime returns the earliest issue time of a checkpoint that describes both a start and a later contact.
	ComputeMinIssueTime(startedAt, contactAt time.Duration) time.Duration
	// LacksCheckpoint reports whether the device has links and witnesses, and has satisfied no checkpoint from since on.
	LacksCheckpoint(now, since time.Duration) bool
	// RequestCheckpoint is called repeatedly while an order waits for such a checkpoint.
	RequestCheckpoint(now, since time.Duration)
}

// HandleChainChanged must follow each change that may have adopted an order.
func (s *Set) HandleChainChanged(now time.Duration) { s.chainChangedAt = now }

// updateCatchUpWait sets s.evidence.CatchUp. A witness confirms a start in one round trip, which is sooner than a neighbor
// supplies the cancellations of the outage. Without that confirmation, the start's wait has run for its whole length.
func (s *Set) updateCatchUpWait(previous *decision.Evidence) {
	if !previous.IsConfirmed {
		s.confirmedAt = s.now
	}
	if previous.PassedRank != (record.Rank{}) || s.evidence.PassedRank != (record.Rank{}) {
		s.headsAwaitedAt = s.now
	}
	catchUp, checkpoints := &s.evidence.CatchUp, s.config.Checkpoints
	if beganAt, endsAt := s.computeCatchUpPeriod(); !s.evidence.IsStartAwaited && s.now < endsAt {
		catchUp.BeganAt = beganAt
		catchUp.AwaitsNeighbors = s.config.IsCatchingUp != nil && s.config.IsCatchingUp(s.now)
		if checkpoints != nil {
			since := checkpoints.ComputeMinIssueTime(s.evidence.StartObservedAt, beganAt)
			catchUp.AwaitsCheckpoint = s.headsAwaitedAt < since && checkpoints.LacksCheckpoint(s.now, since)
		}
	}
	if checkpoints != nil && s.now < s.chainChangedAt+catchUpTimeout && checkpoints.LacksCheckpoint(s.now, s.chainChangedAt) {
		catchUp.AdoptionAt = s.chainChangedAt
	}
	if !catchUp.IsAwaited() {
		*catchUp = decision.CatchUp{}
	}
	s.isEvidenceChanged = s.isEvidenceChanged || *catchUp != previous.CatchUp
}

// computeCatchUpPeriod returns decision.CatchUp.BeganAt and the timeout of its wait, which is wire.Past without a witness.
func (s *Set) computeCatchUpPeriod() (beganAt, endsAt time.Duration) {
	evidence := &s.evidence
	beganAt, endsAt = evidence.StartObservedAt, wire.Past
	if checkpoints := s.config.Checkpoints; checkpoints != nil && s.headsAwaitedAt < checkpoints.GetLinkTime() {
		beganAt = max(beganAt, checkpoints.GetLinkTime().Truncate(time.Millisecond)) // as is Order.CompletedAt
	}
	if evidence.IsConfirmed {
		if s.confirmedAt > evidence.StartWaitEndedAt {
			beganAt = max(beganAt, s.confirmedAt)
		}
		endsAt = max(beganAt, evidence.StartWaitEndedAt) + catchUpTimeout
	}
	// After a late return of the uplink, the first answer releases the orders that need only the time.
	if evidence.Time.IsKnown && evidence.TimeKnownAt > evidence.StartWaitEndedAt {
		beganAt, endsAt = max(beganAt, evidence.TimeKnownAt), max(endsAt, evidence.TimeKnownAt+catchUpTimeout)
	}
	return beganAt, endsAt
}

// requestCheckpoint asks a witness only while an order waits, since a whole fleet can start or get a supplement at once.
func (s *Set) requestCheckpoint() {
	catchUp, checkpoints := &s.evidence.CatchUp, s.config.Checkpoints
	if !catchUp.AwaitsCheckpoint && catchUp.AdoptionAt == 0 || s.evidence.IsStartAwaited || !s.isOrderAwaitingStart() {
		return
	}
	since := catchUp.AdoptionAt
	if catchUp.AwaitsCheckpoint {
		since = checkpoints.ComputeMinIssueTime(s.evidence.StartObservedAt, catchUp.BeganAt)
	}
	checkpoints.RequestCheckpoint(s.now, since)
}

// requestSuccessors reports the stored orders that wait for the catch-up, whose backlog can take longer than that wait.
func (s *Set) requestSuccessors() {
	catchUp := &s.evidence.CatchUp
	if !catchUp.AwaitsNeighbors && !catchUp.AwaitsCheckpoint || s.config.OnSuccessorsAwaited == nil {
		return
	}
	var ranks []record.Rank
	for _, a := range s.actuators {
		for _, w := range a.watches {
			for _, order := range w.openOrders {
				if order.predatesCatchUp && order.status == decision.StatusAwaitsStart {
					ranks = append(ranks, order.rank)
				}
			}
		}
	}
	slices.SortFunc(ranks, record.Rank.Compare)
	for _, rank := range slices.Backward(ranks) {
		s.config.OnSuccessorsAwaited(catchUp.BeganAt, rank.ID)
	}
}

func (s *Set) isOrderAwaitingStart() bool {
	for _, a := range s.actuators {
		for _, w := range a.watches {
			if slices.ContainsFunc(w.openOrders, func(order openOrder) bool { return order.status == decision.StatusAwaitsStart }) {
				return true
			}
		}
	}
	return false
}

// getCatchUpPollTime returns wire.Never unless an order may wait for the catch-up.
func (s *Set) getCatchUpPollTime() time.Duration {
	if !s.evidence.CatchUp.IsAwaited() || !slices.ContainsFunc(s.actuators, func(a *actuator) bool { return len(a.watches) > 0 }) {
		return wire.Never
	}
	return s.now + catchUpPollInterval
}
