package fleet

import (
	"maps"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// minAbsence after an order's arrival, a station that lacks it is asked for it by ID, since its certificate may lack the group.
const minAbsence = 10 * time.Second

// station is what is known of one device of the roster.
type station struct {
	*roster.Device
	keyPrefix, region string
	targets           []string
	// state is the latest receipt of a state survey, or nil.
	state *client.StationState
	// results has what the station has signed about single orders, by the prefix of their IDs.
	results map[uint64]result
	// isComplete means that state has the result of every head that the station had.
	isComplete bool
	// common is from the latest complete receipt. It is the result of the heads as of commonSequence, unless results has a later one.
	common         result
	commonSequence uint64
	// hasUnexpectedHead means that state has an order which the log lacks, or which the roster does not give the station.
	hasUnexpectedHead bool
	// isSilent means that the latest request has timed out.
	isSilent, isRevoked bool
	profile             *profile
	// summary is nil after a change.
	summary *summary
	schedule
}

type result struct {
	client.OrderResult
	reading reading
}

// reading is what an actuator reports about its equipment. Only a receipt of a state survey, which arrived at statedAt, has one.
type reading struct {
	value    string
	statedAt time.Time
}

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
func (r *row) isFinallyUncertain() bool {
	_, cause := survey.SplitReason(r.detail)
	return r.state == coverage.StateUncertain && cause != survey.CauseDiskUnconfirmed
}

// lacksConsumer is false for an order to every device, which also reaches relays and tablets.
func (r *row) lacksConsumer() bool {
	return r.state == coverage.StateStored && r.detail == client.ReasonNoConsumer && len(r.TargetGroups) > 0
}

// mergeResults is client.MergeResults, with the later reading.
func mergeResults(a, b result) result {
	if a.reading.statedAt.After(b.reading.statedAt) {
		b.reading = a.reading
	}
	return result{client.MergeResults(a.OrderResult, b.OrderResult), b.reading}
}

func (s *station) recordResult(prefix uint64, added result) {
	if s.results == nil {
		s.results = map[uint64]result{}
	}
	s.results[prefix] = mergeResults(s.results[prefix], added)
}

// clearCommonResult must precede a recount after which other orders are the heads as of commonSequence.
func (s *station) clearCommonResult() { s.common, s.commonSequence = result{}, 0 }

// awaitsOrder reports whether the latest receipt names an order that was not in the log yet.
func (s *station) awaitsOrder(added *order) bool {
	return s.hasUnexpectedHead && slices.Contains(s.state.Heads.Named, added.ID[:prefixLength])
}

// resolveHeads derives the results from s.state. The caller must then count s.
func (s *station) resolveHeads(log *orderLog) {
	if s.isComplete, s.hasUnexpectedHead = false, false; s.state == nil {
		return
	}
	orders := log.listOrders(s)
	if len(s.results) > 0 {
		heads := selectHeads(orders, math.MaxUint64)
		maps.DeleteFunc(s.results, func(prefix uint64, _ result) bool {
			o := log.byPrefix[prefix]
			return o == nil || !o.needsOwnResult() && !slices.Contains(heads, o)
		})
	}
	for prefix, stated := range s.state.History {
		s.recordResult(parsePrefix(prefix), result{OrderResult: stated})
	}
	heads := s.state.Heads
	if heads == nil {
		return
	}
	var prefixes []uint64
	for _, prefix := range heads.Named {
		prefixes = append(prefixes, parsePrefix(prefix))
	}
	others, sequence, isUnexpected := matchOtherHeads(heads, prefixes, orders)
	statedCount, commonRun := 0, client.OrderResult{}
	for _, run := range heads.Results {
		if statedCount += run.Count; run.Count > commonRun.Count {
			commonRun = run
		}
	}
	// The sequence of the others matters only if a run ends or a value stands among them.
	if len(heads.Results) > 0 && heads.Results[len(heads.Results)-1].Count < heads.OtherCount || len(heads.Values) > 0 || statedCount < len(prefixes)+len(others) {
		slices.Sort(others)
	}
	prefixes = append(prefixes, others...)
	s.isComplete, s.hasUnexpectedHead = len(others) == heads.OtherCount && statedCount == len(prefixes), isUnexpected
	if commonRun.Count, commonRun.ReceivedAt = 1, s.state.ReceivedAt; s.isComplete {
		s.common, s.commonSequence = result{commonRun, reading{statedAt: s.state.ReceivedAt.Time}}, 0
		if len(others) > 0 {
			s.commonSequence = sequence
		}
	}
	index := 0
	for _, run := range heads.Results {
		end, isCommon := min(index+run.Count, len(prefixes)), s.isComplete && run.State == commonRun.State && run.Reason == commonRun.Reason
		for run.Count, run.ReceivedAt = 1, s.state.ReceivedAt; index < end; index++ {
			stated := reading{heads.Values[index], s.state.ReceivedAt.Time}
			if !isCommon || index < len(heads.Named) || stated.value != "" {
				s.recordResult(prefixes[index], result{run, stated})
			}
		}
	}
	if s.commonSequence > 0 && s.isComplete { // An earlier result is needless beside common, unless it tells that the order was applied.
		maps.DeleteFunc(s.results, func(prefix uint64, earlier result) bool {
			return earlier.ReceivedAt.Before(s.common.ReceivedAt.Time) && slices.Contains(others, prefix) &&
				(s.common.State == client.ReceiptApplied || earlier.GetAppliedAt().IsZero())
		})
	}
}

// matchOtherHeads returns the prefixes of the heads that a receipt states by their checksum, if they are those of orders as of some
// sequence number. It tries that of the newest named head, and the present.
// isUnexpected means that orders lacks one of named, or has fewer heads than the receipt at both.
func matchOtherHeads(heads *client.Heads, named []uint64, orders []*order) (prefixes []uint64, sequence uint64, isUnexpected bool) {
	var namedSequence, lastSequence uint64
	knownCount, maxOtherCount := 0, 0
	for _, o := range orders {
		if lastSequence = max(lastSequence, o.Sequence); slices.Contains(named, o.prefix) {
			namedSequence, knownCount = max(namedSequence, o.Sequence), knownCount+1
		}
	}
	for _, sequence := range []uint64{namedSequence, lastSequence} {
		checksum := uint64(0)
		prefixes = make([]uint64, 0, len(orders))
		for _, o := range selectHeads(orders, sequence) {
			if !slices.Contains(named, o.prefix) {
				prefixes, checksum = append(prefixes, o.prefix), checksum+o.prefix
			}
		}
		if maxOtherCount = max(maxOtherCount, len(prefixes)); len(prefixes) == heads.OtherCount && checksum == heads.OtherChecksum {
			return prefixes, sequence, knownCount < len(named)
		}
	}
	return nil, 0, knownCount < len(named) || maxOtherCount < heads.OtherCount
}

// evaluateOrders returns a row for each of orders, which target s and are whole subjects. It does not depend on the time.
func (s *station) evaluateOrders(orders []*order) []row {
	var current, stated headFilter
	rows := make([]row, len(orders))
	for index, o := range orders {
		if index > 0 && o.Subject != orders[index-1].Subject {
			current, stated = headFilter{}, headFilter{}
		}
		r, successor, known := &rows[index], current.setpoint, s.results[o.prefix]
		r.order, r.isFollowed = o, current.hasCommand && !o.OneShot
		r.isHead = current.acceptOrder(o)
		if o.Sequence <= s.commonSequence && stated.acceptOrder(o) && known.ReceivedAt.Before(s.common.ReceivedAt.Time) {
			known = mergeResults(known, s.common)
		}
		s.interpretResult(r, known)
		r.judgeReplacedOrder(successor)
	}
	return rows
}

func (s *station) interpretResult(r *row, known result) {
	r.isUnstated = s.state != nil && known.ReceivedAt.Before(s.state.ReceivedAt.Time)
	if r.isUnstated && r.isHead && s.isComplete && s.state.ReceivedAt.After(r.DeliveredAt.Time) {
		known = result{OrderResult: client.OrderResult{State: client.ReceiptMissing, ReceivedAt: s.state.ReceivedAt, AppliedAt: known.GetAppliedAt()}}
	}
	r.state, r.asOf, r.appliedAt, r.value = coverage.StateUnconfirmed, known.ReceivedAt.Time, known.AppliedAt.Time, known.reading.value
	switch {
	case s.isRevoked:
		r.state, r.detail, r.appliedAt = coverage.StateRevoked, "enroll a replacement, or remove its row", known.GetAppliedAt().Time
	case !s.HasDeviceKey():
		r.detail = "no key in the roster"
	case known.State == "":
		r.detail = "no receipt"
	default:
		r.state, r.detail = coverage.InterpretResult(&known.OrderResult)
	}
	if r.getFault() != "" && (!r.isHead || r.isFollowed) { // A later order has ended the fault.
		r.detail = ""
	}
}

// judgeReplacedOrder leaves the judgement of an order that is no head to its successor, which may be nil.
func (r *row) judgeReplacedOrder(successor *order) {
	if !r.isHead && successor != nil {
		r.state, r.detail = coverage.JudgeBySuccessor(r.state, r.detail, &r.Order, &successor.Order)
	}
	isSkipped := r.state == coverage.StateSuperseded || r.state == coverage.StateCancelled && !r.Tombstone
	if r.isHead || r.needsOwnResult() && !isSkipped {
		r.isUnstated = r.isUnstated && (r.isHead || !r.isResult())
		return
	}
	// Only the station can tell that it has skipped an order.
	switch r.isUnstated = false; {
	case r.state == coverage.StateSkipped:
		r.state = coverage.StateSuperseded
	case r.state.NeedsAttention() && (r.state != coverage.StateUncertain || r.isOld):
		r.state = coverage.StateReplaced
	}
}

// needsDetail reports whether only a survey of orders can tell the state of r.
func (s *station) needsDetail(r *row) bool {
	if s.state == nil {
		return r.state == coverage.StateUnconfirmed
	}
	return r.isUnstated && (!s.isComplete || !r.isHead || s.state.ReceivedAt.Sub(r.DeliveredAt.Time) > minAbsence)
}
