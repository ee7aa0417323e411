package actuator

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/record"
)

const (
	// reportPeriod is how long the report of a command lasts, and the age above which a skipped order gets none.
	reportPeriod = 24 * time.Hour
	// ResultTimeout is how long an order may lack a result before ReasonNoResult is unresolved.
	ResultTimeout = 30 * time.Second
	// maxDetailSize is the length to which a consumer's reason for a failure is cut.
	maxDetailSize = 200
	// minSweepThreshold is the number of results below which none is deleted.
	minSweepThreshold = 1024
)

// Reason says why an order was not applied. The values are stored, and appear in receipts.
type Reason string

// The reasons of skips.
const (
	ReasonSuperseded Reason = "superseded"
	ReasonExpired    Reason = "expired"
	// ReasonOvertaken means that a higher command was handed out first.
	ReasonOvertaken Reason = "overtaken"
	// ReasonFenced is that of a command that may have run before a discontinuity, and of the setpoint that it withholds.
	ReasonFenced       Reason = "fenced"
	ReasonStartedAtEnd Reason = "ignored by start_at_end"
	// ReasonUnverified is that of an order at the cursor without a result, after a migration or a failed write.
	ReasonUnverified Reason = "unverified"
)

// The reasons of failures, and of a missing result.
const (
	// ReasonFailed means that the consumer has reported the failure.
	ReasonFailed      Reason = "failed"
	ReasonInterrupted Reason = "the consumer stopped before it reported a result; the command may have run, so its effect is unknown"
	ReasonCrashLoop   Reason = "the consumer keeps stopping before it reports a result"
	ReasonNoResult    Reason = "forwarded without a result"
)

var skipReasons = map[decision.Status]Reason{
	decision.StatusSuperseded: ReasonSuperseded, decision.StatusExpired: ReasonExpired,
	decision.StatusOvertaken: ReasonOvertaken, decision.StatusFenced: ReasonFenced,
}

// Outcome is the last result of an order.
type Outcome uint8

// The values of Outcome. They are stored, so their numbers must not change.
const (
	OutcomeNone Outcome = iota
	// OutcomeAcknowledged makes no claim about the effect.
	OutcomeAcknowledged
	OutcomeApplied
	OutcomeFailed
)

// Result is what one actuator has done with one order. No decision reads it.
// It is kept for as long as the device knows the order.
type Result struct {
	Subject string
	// Skip is the reason for which the order was counted as skipped.
	Skip Reason
	// Report, unless it is empty, makes the order unresolved. Detail is the consumer's reason for ReasonFailed.
	Report Reason
	Detail string
	// ReportedAt is the known time of the report, or 0 until there is one.
	ReportedAt   int64
	BlockedCount uint32
	Outcome      Outcome
	// Reading is nil unless the consumer has reported one.
	Reading *Reading
	// WasHandedOut means that an attempt has ended. IsInterrupted and IsForwarded describe the last one:
	// it had no acknowledgement, or one without a result.
	WasHandedOut, IsInterrupted, IsForwarded bool
	// IsFromSubscriber means that Outcome was acknowledged without an epoch.
	IsFromSubscriber bool
	IsDismissed      bool
	// IsFailureCounted means that the failure is final, and in Counters.
	IsFailureCounted bool
	// IsUndelivered means that the failure in Detail certainly had no effect, and MayHaveActed that some attempt may have had one.
	IsUndelivered, MayHaveActed bool
	// visibleAt is the monotonic time before which the report is not listed.
	visibleAt time.Duration
}

// isRetryForwarded reports whether Outcome is a subscriber's failure, and the attempt after that has no result yet.
func (r *Result) isRetryForwarded() bool { return r.IsForwarded && r.Outcome == OutcomeFailed }

// Counters are the totals of an actuator, which never fall. A failure counts when its retries end.
type Counters struct {
	AppliedCount, FailedCount, SkippedCount uint64
	FailedCommandCount, SkippedCommandCount uint64
	// OvertakenCount counts orders, and FencedCount reports.
	OvertakenCount, FencedCount uint64
	// HasMissedOrder means that an order has expired since the last request for one.
	HasMissedOrder bool
}

func (s *Set) getResult(a *actuator, id record.OrderID) Result {
	if result := a.results[id]; result != nil {
		return *result
	}
	if s.config.IsInHistory != nil && a.name != "" && s.config.IsInHistory(id) {
		return Result{Outcome: OutcomeApplied, WasHandedOut: true}
	}
	return Result{}
}

func (s *Set) recordFailure(a *actuator, id record.OrderID, subject string, reason Reason, detail string) {
	result := s.modifyResult(a, id, subject)
	result.Outcome, result.Detail = OutcomeFailed, strings.ToValidUTF8(detail[:min(len(detail), maxDetailSize)], "")
	s.addReport(a, id, reason)
}

func (s *Set) addReport(a *actuator, id record.OrderID, reason Reason) {
	result := a.results[id]
	if result.Report, result.ReportedAt, result.visibleAt = reason, 0, 0; s.evidence.Time.IsKnown {
		result.ReportedAt = s.evidence.Time.Latest
	}
	if reason == ReasonNoResult {
		result.visibleAt = s.now + ResultTimeout
	}
	a.reported.add(id)
}

// recordSkips counts and reports the orders of e that have ended without a success.
func (s *Set) recordSkips(a *actuator, e *evaluation) {
	attemptID := s.getCursor(a, e.subject).AttemptID
	// What a skip means depends on the fence, so it waits for that.
	isFenceKnown := !e.evidence.IsStartAwaited && e.evidence.Fence.Time != decision.Undated
	if isFenceKnown {
		s.reportFence(a, e)
	}
	for index, status := range e.Statuses {
		order := &e.Orders[index]
		if isOpen(status) || order.Kind == decision.KindTombstone || order.Rank.ID == attemptID {
			continue
		}
		isCommand, result := order.Kind == decision.KindCommand, s.getResult(a, order.Rank.ID)
		if isCommand && result.IsInterrupted && result.Report != ReasonInterrupted && result.Report != ReasonFenced {
			s.recordFailure(a, order.Rank.ID, e.subject, ReasonInterrupted, "")
			result = *a.results[order.Rank.ID]
		}
		switch {
		case result.Outcome == OutcomeFailed && !result.IsFailureCounted && !result.IsForwarded:
			s.countFailure(a, e.subject, order)
		case e.isSkipUnrecorded(index, &result) && isFenceKnown && order.Fence.Time != decision.Undated:
			s.recordSkip(a, e, order, e.getSkipReason(index))
		case !e.isSkipUnrecorded(index, &result) && isFenceKnown && s.isHeadUnreported(a, e, index, &result):
			s.modifyResult(a, order.Rank.ID, e.subject)
			s.addReport(a, order.Rank.ID, e.getSkipReason(index))
		}
	}
}

// isHeadUnreported reports whether the equipment is not at its highest order, and no report says so. That order has had
// a successor which no longer counts, because a seal omits it or it targets a former group.
func (s *Set) isHeadUnreported(a *actuator, e *evaluation, index int, result *Result) bool {
	order := &e.Orders[index]
	if index != len(e.Orders)-1 || result.IsDismissed || a.reported.contains(order.Rank.ID) {
		return false
	} else if order.Kind == decision.KindCommand {
		return e.isOvertakenHead(index) && result.Outcome != OutcomeNone
	}
	return (e.isOvertakenHead(index) || e.Statuses[index] == decision.StatusFenced) && !s.isExpired(order)
}

func (e *evaluation) getSkipReason(index int) Reason {
	if e.isOvertakenHead(index) {
		return ReasonOvertaken
	}
	return cmp.Or(skipReasons[e.Statuses[index]], ReasonUnverified)
}

func (e *evaluation) isSkipUnrecorded(index int, result *Result) bool {
	return result.Outcome == OutcomeNone && result.Skip == "" || e.isOvertakenHead(index) && result.Skip != ReasonOvertaken
}

// isOvertakenHead reports whether the highest order was followed by one that no longer counts: a seal omits that, or it
// is a command of a former group. The equipment is then not at its highest order, whatever the result of that was.
func (e *evaluation) isOvertakenHead(index int) bool {
	if index < 0 || index != len(e.Orders)-1 {
		return false
	}
	// The return to a command's group fences that command, but leaves a higher cursor and its result as they are.
	cursor := &e.Decision.Cursor
	isFollowed := cursor.Rank.IsAbove(e.Orders[index].Rank) && cursor.Result != decision.ResultFenced
	return e.Statuses[index] == decision.StatusOvertaken || e.Statuses[index] == decision.StatusFenced && isFollowed
}

func (s *Set) countFailure(a *actuator, subject string, order *decision.Order) {
	s.modifyResult(a, order.Rank.ID, subject).IsFailureCounted = true
	if s.modifyCounters(a).FailedCount++; order.Kind == decision.KindCommand {
		a.counters.FailedCommandCount++
	}
}

func (s *Set) recordSkip(a *actuator, e *evaluation, order *decision.Order, reason Reason) {
	isCommand, isCovered := order.Kind == decision.KindCommand, order.IssuedAt < e.getFenceTime(order)
	// An order that has ended before a fence may have run, so nothing is known to be skipped.
	// A withheld setpoint needs its record at any age, since the next command would make it look overtaken.
	isAgeIgnored := reason == ReasonOvertaken || reason == ReasonFenced && !isCommand
	if isCovered && (reason == ReasonSuperseded || reason == ReasonUnverified || !s.isRecent(order) && !isAgeIgnored) {
		return
	}
	result, counters := s.modifyResult(a, order.Rank.ID, e.subject), s.modifyCounters(a)
	result.Skip = reason
	if counters.SkippedCount++; isCommand {
		counters.SkippedCommandCount++
	}
	wasOpen := a.watches[e.subject].hasOpenOrder(order.Rank)
	isReported := (wasOpen || s.isRecent(order)) && (isCommand || reason != ReasonSuperseded)
	switch reason {
	case ReasonFenced: // reportFence has one report for the whole subject.
		isReported = false
	case ReasonOvertaken:
		counters.OvertakenCount++
		isReported = isReported || !isCommand || order.Rank == e.Orders[len(e.Orders)-1].Rank // It is still in force.
	case ReasonExpired:
		counters.HasMissedOrder = counters.HasMissedOrder || isReported && !isCovered
	}
	if isReported && result.Report == "" {
		s.addReport(a, order.Rank.ID, reason)
	}
}

// reportFence reports the highest fenced command of a subject, if that or an order which it withholds is unexpired.
// A higher command of the same fence takes the report over.
func (s *Set) reportFence(a *actuator, e *evaluation) {
	highest, isDue := -1, false
	for index, status := range e.Statuses {
		if order := &e.Orders[index]; status == decision.StatusFenced {
			// A result from before the fence says nothing about what followed it.
			isOutstanding := e.Decision.Cursor.Result == decision.ResultFenced || s.getResult(a, order.Rank.ID) == Result{}
			if isDue = isDue || isOutstanding && !s.isExpired(order); isOutstanding {
				highest = index
			}
		}
	}
	if !isDue || e.getFenceTime(&e.Orders[highest]) == decision.Undated {
		return
	}
	id, fenceTime := e.Orders[highest].Rank.ID, e.getFenceTime(&e.Orders[highest])
	isDismissed := false
	if index := a.findFenceReport(e); index < 0 || a.results[e.Orders[index].Rank.ID].ReportedAt < fenceTime {
		s.modifyCounters(a).FencedCount++
	} else if index >= highest {
		return
	} else {
		earlier := s.modifyResult(a, e.Orders[index].Rank.ID, e.subject)
		earlier.Report, isDismissed = "", earlier.IsDismissed
	}
	result := s.modifyResult(a, id, e.subject)
	s.addReport(a, id, ReasonFenced)
	result.ReportedAt, result.IsDismissed = max(result.ReportedAt, fenceTime), isDismissed
}

// findFenceReport returns the index of the highest order of e that is reported with ReasonFenced, or -1.
func (a *actuator) findFenceReport(e *evaluation) int {
	for index, order := range slices.Backward(e.Orders) {
		if result := a.results[order.Rank.ID]; result != nil && result.Report == ReasonFenced {
			return index
		}
	}
	return -1
}

func (s *Set) isExpired(order *decision.Order) bool {
	return order.ExpiresAt != 0 && s.evidence.Time.IsKnown && s.evidence.Time.Earliest >= order.ExpiresAt
}

// isRecent measures the age of an order from its expiry, if it has one.
func (s *Set) isRecent(order *decision.Order) bool {
	return s.isInReportPeriod(max(order.IssuedAt, order.ExpiresAt))
}

func (s *Set) isInReportPeriod(wallTime int64) bool {
	return !s.evidence.Time.IsKnown || s.evidence.Time.Earliest-wallTime < reportPeriod.Milliseconds()
}

// discardResults deletes the results of the orders that the device no longer knows. Its amortized cost is constant.
func (s *Set) discardResults(a *actuator) {
	if len(a.results) < max(a.sweepThreshold, minSweepThreshold) {
		return
	}
	var ids []record.OrderID
	for id, result := range a.results {
		if _, isKnown := s.config.Device.FindOrder(id); !isKnown && s.getCursor(a, result.Subject).Rank.ID != id &&
			!s.config.Device.IsAbandoned(id) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, compareIDs)
	for _, id := range ids {
		s.deleteResult(a, id)
	}
	a.sweepThreshold = len(a.results) + len(a.results)/4
}
