package fleet

import (
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/resultrange"
	"marrowbasin.example/quorumcast/record"
)

// minAbsence after an order's arrival, Run asks a station that lacks it for it by ID, since its certificate may lack the group.
const minAbsence = 10 * time.Second

// renewalAge spaces the renewals of a failure that announces no retry. A subscriber can still report a result late.
const renewalAge = time.Minute

func isRenewalDue(resultTime int64, stateTime time.Time) bool {
	return resultTime < stateTime.Add(-renewalAge).UnixMilli()
}

// station is what is known of one device of the roster.
type station struct {
	*roster.Device
	keyPrefix, region string
	targets           []string
	// state is the latest receipt of a state survey, or nil.
	state *client.StationState
	// results is the station's part of the peer's record of results, and values what state reports, both by order.index.
	results resultrange.Ranges
	values  map[uint32]string
	// isComplete means that state has the result of every head that the station had. Those are the log's as of logSequence.
	isComplete  bool
	logSequence uint64
	// hasUnexpectedHead means that state has an order which the log lacks, or which the roster does not give the station.
	hasUnexpectedHead bool
	// isSilent means that the latest request has timed out, at silentAt. contactAt is the arrival of the latest answer.
	isSilent, isRevoked bool
	silentAt, contactAt time.Time
	profile             *profile
	own                 ownOrders
	// summary is nil after a change.
	summary *summary
	schedule
}

func (s *station) statesEffects() bool { return s.state != nil && !s.state.LacksEffects }

// row is the state of one order at one station.
type row struct {
	*order
	isHead, isFollowed bool
	state              coverage.State
	detail, value      string
	// asOf is the arrival of the receipt from which state follows, or zero. appliedAt is that of an earlier one with another state.
	asOf, appliedAt time.Time
	// isUnstated means that the station's latest receipt does not tell the state.
	isUnstated bool
	// isRenewalDue means that the result is over renewalAge older than that receipt.
	isRenewalDue bool
	// isExcused means that a successor stands for the order, which therefore needs no attention in any state.
	isExcused bool
	// statesEffects means that the station's latest release tells a skipped order from one that may have run.
	statesEffects bool
}

// getFault returns why this applied setpoint, which is in force, may no longer hold, or "".
func (r *row) getFault() string {
	return coverage.GetFault(r.state, r.detail)
}

// isResult reports whether the station has stated what became of the order.
func (r *row) isResult() bool {
	return !r.asOf.IsZero() && (r.state.Rank() < coverage.StateUnconfirmed.Rank() || !r.state.NeedsAttention() && r.state != coverage.StateSuperseded && r.state != coverage.StateReplaced)
}

// isFinallyUncertain reports whether no later receipt can tell whether the order has run.
// The cause is empty, and may be any, if the receipt had no room for the reason.
func (r *row) isFinallyUncertain() bool {
	_, cause := survey.SplitReason(r.detail)
	return r.state == coverage.StateUncertain && cause != "" && cause != survey.CauseDiskUnconfirmed && (cause != survey.CauseEarlierRelease || !r.statesEffects)
}

// isProvisional reports whether the station may since have stated another result, although a later order has followed.
func (r *row) isProvisional() bool {
	// A station forgets old orders, so asking for one could replace its result by none.
	isRecent := !r.isOld || r.isRequested
	switch r.state {
	case coverage.StateFailed: // A retry may have succeeded.
		return isRecent && (r.mayHideRetry() || r.isRenewalDue) || !r.OneShot || survey.IsRetryReason(r.detail)
	case coverage.StateStored: // A consumer may have started, or have reported the result of an order that it had forwarded.
		return isRecent || r.lacksConsumer()
	case coverage.StateUncertain:
		return !r.isFinallyUncertain()
	default:
		return !r.isResult()
	}
}

// mayHideRetry reports whether the reason of a failure would not announce a retry: it is omitted, is of an earlier release,
// or is that of an interrupted attempt, which a receipt may have cut.
func (r *row) mayHideRetry() bool {
	_, cause, _ := strings.Cut(r.detail, ": ")
	interruption := string(actuator.ReasonInterrupted)
	return !r.statesEffects || strings.HasPrefix(interruption, cause)
}

// sharesLackOfConsumer reports whether higher, the next order of the subject, shows that r still has no consumer.
func (r *row) sharesLackOfConsumer(higher *row) bool {
	hasNoConsumer := func(r *row) bool { return r.state == coverage.StateStored && r.detail == client.ReasonNoConsumer }
	mayExpire := len(r.TargetGroups) > 0 && !r.ExpiresAt.IsZero() // An order to every device stays stored.
	return !mayExpire && hasNoConsumer(r) && hasNoConsumer(higher) && !higher.isUnstated && slices.Equal(r.TargetGroups, higher.TargetGroups)
}

// lacksConsumer is false for an order to every device, which also reaches relays and tablets.
func (r *row) lacksConsumer() bool {
	return r.state == coverage.StateStored && r.detail == client.ReasonNoConsumer && len(r.TargetGroups) > 0
}

// needsAttention reports whether the operator must look at the row.
func (r *row) needsAttention() bool { return !r.isExcused && r.state.NeedsAttention() }

// evaluateOrders returns a row for each of orders, which target s and are whole subjects. It does not depend on the time.
func (s *station) evaluateOrders(orders []*order) []row {
	var current headFilter
	rows := make([]row, len(orders))
	for index, o := range orders {
		if index > 0 && o.Subject != orders[index-1].Subject {
			current = headFilter{}
		}
		r, successor := &rows[index], current.setpoint
		r.order, r.isFollowed = o, current.hasCommand && !o.OneShot
		r.isHead = current.acceptOrder(o)
		if s.interpretResult(r, s.results.Find(o.index).Describe()); !r.isHead {
			if index > 0 && rows[index-1].Subject == o.Subject && r.sharesLackOfConsumer(&rows[index-1]) {
				r.isUnstated = false
			}
			r.judgeReplacedOrder(successor)
		}
	}
	return rows
}

func (s *station) interpretResult(r *row, known client.OrderResult) {
	r.statesEffects = s.statesEffects()
	r.isUnstated = s.state != nil && known.ReceivedAt.Before(s.state.ReceivedAt.Time)
	r.isRenewalDue = r.isUnstated && isRenewalDue(known.ReceivedAt.UnixMilli(), s.state.ReceivedAt.Time)
	isAbsent := r.isUnstated && r.isHead && s.isComplete && r.Sequence > s.logSequence && s.state.ReceivedAt.After(r.DeliveredAt.Time) &&
		known.State != client.ReceiptUntargeted
	if isAbsent {
		known = client.OrderResult{State: client.ReceiptMissing, ReceivedAt: s.state.ReceivedAt, AppliedAt: known.GetAppliedAt()}
	}
	r.state, r.asOf, r.appliedAt, r.value = coverage.StateUnconfirmed, known.ReceivedAt.Time, known.AppliedAt.Time, s.values[r.index]
	switch {
	case s.isRevoked:
		r.state, r.detail, r.appliedAt = coverage.StateRevoked, "enroll a replacement, or remove its row", known.GetAppliedAt().Time
	case !s.HasDeviceKey():
		r.detail = "no key in the roster"
	case known.State == "":
		r.detail = "no receipt"
	case isAbsent && len(r.TargetGroups) > 0 && !slices.Contains(r.TargetGroups, record.FormatDeviceTarget(s.Name)):
		r.detail = "lacked the order, or its certificate lacks the group"
	default:
		r.state, r.detail = coverage.InterpretResult(&known)
	}
	// A later order has ended the fault. That is not so for a command above a head, which may never run: the station knows that.
	if r.getFault() != "" && !r.isHead {
		r.detail = ""
	}
}

// judgeReplacedOrder takes an order that is no head, and its successor, which may be nil. Only the station can tell that it has
// skipped the order. Without that statement, the order keeps its own latest result, or counts as replaced.
func (r *row) judgeReplacedOrder(successor *order) {
	mayChange := r.isProvisional()
	if successor != nil {
		r.state, r.detail = coverage.JudgeBySuccessor(r.state, r.detail, &r.Order, &successor.Order)
	}
	// Nothing replaces the effect of a cancelled setpoint, so the operator must learn whether it had one.
	isCancelled := successor != nil && successor.Tombstone && !r.Tombstone && !r.isOld && !r.Abandoned
	r.isExcused = !r.needsOwnResult() && (!isCancelled || r.state == coverage.StateFailed || r.state == coverage.StateSkipped)
	r.isUnstated = r.isUnstated && mayChange && (!r.isExcused || !r.isOld || r.isRequested)
	if r.isExcused && successor != nil && !successor.Tombstone && !r.OneShot && r.state.NeedsAttention() && !r.state.IsFailure() {
		r.state = coverage.StateReplaced
	}
}

// needsDetail reports whether only a survey of orders can tell the state of r. An absent head needs one after absence.
func (s *station) needsDetail(r *row, absence time.Duration) bool {
	return r.isUnstated && (!s.isComplete || !r.isHead || r.Sequence > s.logSequence && s.state.ReceivedAt.Sub(r.DeliveredAt.Time) > absence)
}
