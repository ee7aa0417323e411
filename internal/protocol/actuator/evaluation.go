package actuator

import (
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// maxRecentAge is how long before the newest order one of priorityRecent may be issued. It exceeds the usual time for
// signing, so orders that are published together keep the sequence of their arrival.
const maxRecentAge = 15 * time.Minute

// The priorities of subjects, highest first.
const (
	priorityRecent = iota
	// priorityBeforeRecent is that of an old order which a recent one of its subject must follow.
	priorityBeforeRecent
	priorityOld
	// priorityRepeated is that of an order on which the device has probably acted before a fence.
	priorityRepeated
	priorityRetry
)

// scope selects the orders of an evaluation beyond the highest setpoint or tombstone, those above it and that at the cursor.
type scope struct {
	// isDeep adds the superseded orders of the reportPeriod that may need a report.
	isDeep bool
	// id adds one order, unless it is zero.
	id record.OrderID
}

// evaluation is the decision on one subject, with its inputs. Orders is valid until the next evaluation.
type evaluation struct {
	decision.Subject
	decision.Decision
	subject  string
	evidence decision.Evidence
}

// watch is the volatile state of a subject that has an attempt, or an order that is due, is held or may become so.
type watch struct {
	actuator *actuator
	subject  string
	// number ascends with the creation of watches.
	number uint64
	// positions has 1 plus the index in each queue, or 0.
	positions [2]int
	reviewAt  time.Duration
	retryAt   time.Duration
	// The handout that is due has priority, readyAt and issuedAt. latestIssuedAt is that of the subject's pending orders.
	priority                 int
	readyAt                  time.Duration
	issuedAt, latestIssuedAt int64
	// statuses has those of the pending and held orders. isCursorOpen means that the order at the cursor is one of them.
	statuses []decision.Status
	// lowestVersion is that of the first of them.
	lowestVersion   int64
	isCursorOpen    bool
	awaitsWitnesses bool
	// handout is the cursor that is being synced, if there is one. Any change of the stored cursor cancels it.
	handout *Cursor
	// isSyncing lasts until the end of that sync, even if it is cancelled.
	isSyncing bool
	// isAttemptConfirmed means that the attempt has begun, or was reported as running, since the start.
	isAttemptConfirmed, isRetry bool
	// interruptionCount is the number of consecutive attempts at the cursor's order that an opening has ended.
	interruptionCount int
}

// getCursor returns the stored cursor, or that of the simulator's history.
func (s *Set) getCursor(a *actuator, subject string) Cursor {
	if cursor := a.cursors[subject]; cursor != nil {
		return *cursor
	}
	if s.config.IsInHistory == nil || a.name == "" {
		return Cursor{}
	}
	for order := range s.config.Device.ListOrders(subject) {
		if order.Targets.Matches(a.View.Targets) && s.config.IsInHistory(order.Rank.ID) {
			isCommand := order.Kind == decision.KindCommand
			return Cursor{Cursor: decision.Cursor{Rank: order.Rank, Attempt: 1, Result: decision.ResultFinal, IsCommand: isCommand}}
		}
	}
	return Cursor{}
}

// collectOrders returns the orders of subject that target a, in ascending rank.
func (s *Set) collectOrders(a *actuator, subject string, selected scope) []decision.Order {
	orders, hasCurrent, lowestVersion := s.orderBuffer[:0], false, int64(0)
	for order := range s.config.Device.ListOrders(subject) {
		if hasCurrent && order.Rank.Version < lowestVersion {
			break
		}
		if !order.Targets.Matches(a.View.Targets) || hasCurrent && !s.isUnsettled(a, order.Rank.ID) {
			continue
		}
		if len(orders) == 0 {
			lowestVersion = min(s.limitToKnownTime(order.Rank.Version)-reportPeriod.Milliseconds(), a.findLowestOpenVersion(subject))
		}
		order.Fence = a.findOrderFence(&order)
		orders = append(orders, order.Order)
		if hasCurrent = hasCurrent || order.Kind != decision.KindCommand; hasCurrent && !selected.isDeep {
			break
		}
	}
	slices.Reverse(orders)
	s.orderBuffer = orders
	return orders
}

// findLowestOpenVersion returns the lowest version that was pending or held at the last update of subject.
func (a *actuator) findLowestOpenVersion(subject string) int64 {
	if w := a.watches[subject]; w != nil {
		return w.lowestVersion
	}
	return math.MaxInt64
}

func (s *Set) limitToKnownTime(wallTime int64) int64 {
	if s.evidence.Time.IsKnown {
		return min(wallTime, s.evidence.Time.Latest)
	}
	return wallTime
}

// includeOrder adds the order id to e.Orders if it is valid and targets a. It reports whether the order is known to have other targets.
func (s *Set) includeOrder(a *actuator, e *evaluation, id record.OrderID) (isUntargeted bool) {
	if id == (record.OrderID{}) || e.findIndex(id) >= 0 {
		return false
	}
	order, isFound := s.config.Device.FindOrder(id)
	if !isFound || s.config.Device.IsInvalid(order.Rank) {
		return false
	}
	if !order.Targets.Matches(a.View.Targets) {
		return true
	}
	order.Fence = a.findOrderFence(&order)
	e.insertOrder(order.Order)
	return false
}

func (e *evaluation) insertOrder(order decision.Order) {
	index, isPresent := slices.BinarySearchFunc(e.Orders, order, func(a, b decision.Order) int { return a.Rank.Compare(b.Rank) })
	if !isPresent {
		e.Orders = slices.Insert(e.Orders, index, order)
	}
}

// evaluateSubject has no side effects.
func (s *Set) evaluateSubject(a *actuator, subject string, selected scope) evaluation {
	cursor := s.getCursor(a, subject)
	e := evaluation{subject: subject, evidence: s.getEvidence(a), Subject: decision.Subject{
		Cursor: cursor.Cursor, Orders: s.collectOrders(a, subject, selected), IsBusy: cursor.hasAttempt(),
		IncludesExpired: a.Options.IncludesExpired, IncludesFenced: a.Options.IncludesFenced, RetriesCommands: a.Options.RetriesCommands,
	}}
	if w := a.watches[subject]; w != nil {
		e.RetryAt, e.IsBusy = w.retryAt, e.IsBusy || w.isSyncing
	}
	if cursor.Rank != (record.Rank{}) {
		e.IsCursorVoid = s.includeOrder(a, &e, cursor.Rank.ID) && !cursor.IsCommand || s.config.Device.IsInvalid(cursor.Rank)
	}
	s.includeOrder(a, &e, selected.id)
	e.Decision = decision.DecideSubject(e.Subject, e.evidence)
	return e
}

// findIndex returns -1 if e has no such order.
func (e *evaluation) findIndex(id record.OrderID) int {
	return slices.IndexFunc(e.Orders, func(order decision.Order) bool { return order.Rank.ID == id })
}

// getFenceTime returns the time of the latest fence that covers order, which may be decision.Undated.
func (e *evaluation) getFenceTime(order *decision.Order) int64 {
	return max(e.evidence.Fence.Time, order.Fence.Time, e.Decision.Cursor.FenceTime)
}

// updateSubject evaluates a subject, and stores what follows from that.
func (s *Set) updateSubject(a *actuator, subject string, selected scope) {
	if !MatchesSubject(a.View.Subjects, subject) {
		if w := a.watches[subject]; w != nil {
			s.removeWatch(w)
		}
		return
	}
	e := s.evaluateSubject(a, subject, selected)
	switch previous, next := e.Subject.Cursor, e.Decision.Cursor; {
	case previous.Rank != next.Rank || previous.FenceTime != next.FenceTime:
		s.modifyCursor(a, subject).Cursor = next
	case previous != next: // The fence has the same effect after a restart, so this needs no write.
		s.materializeCursor(a, subject).Cursor = next
	}
	// An attempt in a restored journal may have ended long ago, unless its process confirms it.
	if w := a.watches[subject]; a.attempts.contains(subject) && e.Decision.Cursor.Result == decision.ResultFenced &&
		(w == nil || !w.isAttemptConfirmed) {
		if s.now >= s.startedAt+presenceTimeout {
			s.interruptAttempt(a, subject)
			return
		}
		e.ReviewAt = min(e.ReviewAt, s.startedAt+presenceTimeout)
	}
	s.recordSkips(a, &e)
	s.updateWatch(a, &e)
	a.revision++
}

func (s *Set) materializeWatch(a *actuator, subject string) *watch {
	w := a.watches[subject]
	if w == nil {
		s.watchCount++
		w = &watch{actuator: a, subject: subject, number: s.watchCount, lowestVersion: math.MaxInt64}
		setElement(&a.watches, subject, w)
	}
	return w
}

func (s *Set) removeWatch(w *watch) {
	s.reviews.update(w, false)
	w.actuator.ready.update(w, false)
	w.handout = nil
	s.setWitnessWait(w, false)
	delete(w.actuator.watches, w.subject)
}

func (s *Set) setWitnessWait(w *watch, awaitsWitnesses bool) {
	if w.awaitsWitnesses == awaitsWitnesses {
		return
	}
	if w.awaitsWitnesses = awaitsWitnesses; !awaitsWitnesses {
		s.witnessWaitCount--
	} else if s.witnessWaitCount++; s.witnessWaitCount == 1 {
		s.config.OnWitnessesAwaited(s.now)
	}
}

func isHeldForWitnesses(status decision.Status) bool {
	return status == decision.StatusAwaitsTime || status == decision.StatusAwaitsFence || status == decision.StatusAwaitsConfirmation
}

func isOpen(status decision.Status) bool { return status == decision.StatusPending || status.IsHeld() }

func (s *Set) updateWatch(a *actuator, e *evaluation) {
	// A correction of the known time can revoke an expiry.
	if !e.IsBusy && !slices.ContainsFunc(e.Statuses, isOpen) && !slices.Contains(e.Statuses, decision.StatusExpired) {
		if w := a.watches[e.subject]; w != nil {
			s.removeWatch(w)
		}
		return
	}
	w := s.materializeWatch(a, e.subject)
	w.reviewAt, w.statuses, w.isCursorOpen, w.latestIssuedAt = e.ReviewAt, w.statuses[:0], false, 0
	w.lowestVersion = math.MaxInt64
	for index, status := range e.Statuses {
		if isOpen(status) {
			w.statuses, w.lowestVersion = append(w.statuses, status), min(w.lowestVersion, e.Orders[index].Rank.Version)
			w.isCursorOpen = w.isCursorOpen || e.Orders[index].Rank == e.Decision.Cursor.Rank
		}
		if status == decision.StatusPending {
			w.latestIssuedAt = max(w.latestIssuedAt, e.Orders[index].IssuedAt)
		}
	}
	s.setWitnessWait(w, slices.ContainsFunc(w.statuses, isHeldForWitnesses))
	s.newestIssuedAt = max(s.newestIssuedAt, w.latestIssuedAt)
	s.reviews.update(w, w.reviewAt != wire.Never)
	if e.HandoutIndex != decision.NoHandout {
		s.prioritizeHandout(w, e)
		s.config.OnChanged()
	}
	a.ready.update(w, e.HandoutIndex != decision.NoHandout)
}

func (s *Set) prioritizeHandout(w *watch, e *evaluation) {
	order, cursor := &e.Orders[e.HandoutIndex], &e.Decision.Cursor
	w.readyAt, w.issuedAt = order.CompletedAt, order.IssuedAt
	switch isAtCursor := order.Rank == cursor.Rank; {
	case isAtCursor && (cursor.Result == decision.ResultRetry || w.interruptionCount >= crashLoopLength):
		w.priority, w.readyAt = priorityRetry, w.retryAt
	case e.HandoutCursor.Attempt > 1 && w.latestIssuedAt < e.getFenceTime(order):
		w.priority = priorityRepeated
	default:
		w.priority = s.findPriorityByAge(w)
	}
}

func (s *Set) findPriorityByAge(w *watch) int {
	switch recentFrom := s.limitToKnownTime(s.newestIssuedAt) - maxRecentAge.Milliseconds(); {
	case w.issuedAt >= recentFrom:
		return priorityRecent
	case w.latestIssuedAt >= recentFrom:
		return priorityBeforeRecent
	}
	return priorityOld
}
