package fleet

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// station is what is known of one device of the roster.
type station struct {
	*roster.Device
	keyPrefix, region string
	// targets includes everyDevice.
	targets []string
	// state is the latest receipt of a state survey, or nil.
	state *client.StationState
	// results has what the station has signed about single orders, by the prefix of their IDs.
	results map[string]result
	// isComplete means that state has the result of every head that the station had.
	isComplete bool
	// common is the result of those among its heads as of commonSequence that results lacks. It saves an entry for each.
	common         result
	commonSequence uint64
	// hasUnexpectedHead means that state names an order which the log lacks, or which the roster does not give the station.
	hasUnexpectedHead bool
	// isSilent means that the latest request has timed out.
	isSilent, isRevoked bool
	// summary is nil after a change.
	summary *summary
	schedule
}

type result struct {
	client.OrderResult
	value string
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

// isResult reports whether the station has stated what became of the order.
func (r *row) isResult() bool {
	return !r.asOf.IsZero() && (r.state.Rank() < coverage.StateUnconfirmed.Rank() || !r.state.NeedsAttention() && r.state != coverage.StateSuperseded)
}

// lacksConsumer is false for an order to every device, which also reaches relays and tablets.
func (r *row) lacksConsumer() bool {
	return r.state == coverage.StateStored && r.detail == client.ReasonNoConsumer && len(r.TargetGroups) > 0
}

// headFilter selects the heads among the orders of one subject and station, which it gets by descending rank.
type headFilter struct {
	hasCommand bool
	// setpoint is the lowest setpoint or tombstone so far.
	setpoint *order
}

func (h *headFilter) acceptOrder(o *order) (isHead bool) {
	if o.Abandoned || o.isUnsealed {
		return false
	}
	if isHead = h.setpoint == nil && (!o.OneShot || !h.hasCommand); o.OneShot {
		h.hasCommand = true
	} else {
		h.setpoint = o
	}
	return isHead
}

// selectHeads returns the heads among those of orders, sorted by compareOrders, that the log had at sequence.
func selectHeads(orders []*order, sequence uint64) (heads []*order) {
	var filter headFilter
	for index, o := range orders {
		if index > 0 && o.Subject != orders[index-1].Subject {
			filter = headFilter{}
		}
		if o.Sequence <= sequence && filter.acceptOrder(o) {
			heads = append(heads, o)
		}
	}
	return heads
}

// recordResult keeps the later of two results, and the time at which the order was last reported as applied.
func (s *station) recordResult(prefix string, added result) {
	older, newer := s.results[prefix], added
	if older.ReceivedAt.After(newer.ReceivedAt.Time) {
		older, newer = newer, older
	}
	if appliedAt := older.GetAppliedAt(); newer.State != client.ReceiptApplied && appliedAt.After(newer.AppliedAt.Time) {
		newer.AppliedAt = appliedAt
	}
	if s.results == nil {
		s.results = map[string]result{}
	}
	s.results[prefix] = newer
}

// resolveHeads derives the results of orders, which is all that target s, from its state.
func (s *station) resolveHeads(orders []*order) {
	s.isComplete, s.hasUnexpectedHead, s.commonSequence, s.summary = false, false, 0, nil
	if s.state == nil {
		return
	}
	// The map then holds no more than the orders that are kept.
	previous := s.results
	s.results = nil
	for _, o := range orders {
		if known, isKnown := previous[o.getPrefix()]; isKnown {
			s.recordResult(o.getPrefix(), known)
		}
	}
	for prefix, stated := range s.state.History {
		s.recordResult(prefix, result{OrderResult: stated})
	}
	heads := s.state.Heads
	if heads == nil {
		return
	}
	others, sequence, namedCount := matchOtherHeads(heads, orders)
	prefixes, stated := slices.Concat(heads.Named, others), client.ExpandResults(heads.Results)
	s.isComplete, s.hasUnexpectedHead = len(others) == heads.OtherCount && len(stated) == len(prefixes), namedCount < len(heads.Named)
	for index, prefix := range prefixes[:min(len(prefixes), len(stated))] {
		added := result{stated[index], heads.Values[index]}
		if added.ReceivedAt = s.state.ReceivedAt; s.isComplete && index == len(heads.Named) {
			s.common, s.commonSequence = result{OrderResult: added.OrderResult}, sequence
		}
		if _, isKnown := s.results[prefix]; isKnown || s.commonSequence == 0 || added != s.common {
			s.recordResult(prefix, added)
		}
	}
}

// matchOtherHeads returns the sorted prefixes of the heads that a receipt states by their checksum, if they are those of orders as of
// some sequence number. It tries that of the newest named head, and the present. namedCount of the named heads are among orders.
func matchOtherHeads(heads *client.Heads, orders []*order) (prefixes []string, sequence uint64, namedCount int) {
	var namedSequence, lastSequence uint64
	for _, o := range orders {
		if lastSequence = max(lastSequence, o.Sequence); slices.Contains(heads.Named, o.getPrefix()) {
			namedSequence, namedCount = max(namedSequence, o.Sequence), namedCount+1
		}
	}
	for _, sequence := range []uint64{namedSequence, lastSequence} {
		checksum := uint64(0)
		prefixes = nil
		for _, o := range selectHeads(orders, sequence) {
			if !slices.Contains(heads.Named, o.getPrefix()) {
				value, _ := strconv.ParseUint(o.getPrefix(), 16, 64) // The peer has formatted the ID.
				prefixes, checksum = append(prefixes, o.getPrefix()), checksum+value
			}
		}
		if len(prefixes) == heads.OtherCount && checksum == heads.OtherChecksum {
			slices.Sort(prefixes)
			return prefixes, sequence, namedCount
		}
	}
	return nil, 0, namedCount
}

// evaluateOrders appends a row for each of orders, which target s and are sorted by compareOrders. It does not depend on the time.
func (s *station) evaluateOrders(rows []row, orders []*order) []row {
	var current, stated headFilter
	for index, o := range orders {
		if index > 0 && o.Subject != orders[index-1].Subject {
			current, stated = headFilter{}, headFilter{}
		}
		successor := current.setpoint
		r := row{order: o, isFollowed: current.hasCommand && !o.OneShot}
		r.isHead = current.acceptOrder(o)
		known, isKnown := s.results[o.getPrefix()]
		if o.Sequence <= s.commonSequence && stated.acceptOrder(o) && !isKnown {
			known = s.common
		}
		s.interpretResult(&r, known)
		r.judgeReplacedOrder(successor)
		rows = append(rows, r)
	}
	return rows
}

func (s *station) interpretResult(r *row, known result) {
	r.isUnstated = s.state != nil && known.ReceivedAt.Before(s.state.ReceivedAt.Time)
	if r.isUnstated && r.isHead && s.isComplete && s.state.ReceivedAt.After(r.DeliveredAt.Time) {
		known = result{OrderResult: client.OrderResult{State: client.ReceiptMissing, ReceivedAt: s.state.ReceivedAt, AppliedAt: known.GetAppliedAt()}}
	}
	r.state, r.asOf, r.appliedAt, r.value = coverage.StateUnconfirmed, known.ReceivedAt.Time, known.AppliedAt.Time, known.value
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
}

// judgeReplacedOrder leaves the judgement of an order that is no head to its successor, which may be nil.
// Only a recent command, or an order that missed its seal, needs a result of its own.
func (r *row) judgeReplacedOrder(successor *order) {
	isSkipped := r.state == coverage.StateSkipped && r.detail == client.ReasonSuperseded && successor != nil
	needsResult := r.isUnsealed || r.OneShot && !r.isOld && !r.Abandoned && !isSkipped
	if r.isHead || needsResult {
		r.isUnstated = r.isUnstated && (r.isHead || !r.isResult())
		return
	}
	if r.isUnstated = false; !r.state.NeedsAttention() {
		return
	}
	if r.state != coverage.StateFailed {
		r.detail = ""
	}
	if r.state = coverage.StateSuperseded; isSkipped && successor.Tombstone {
		r.state = coverage.StateCancelled
	}
}

// countRows adds rows to the counts of their orders if sign is 1, and subtracts them if it is -1.
func (s *station) countRows(rows []row, sign int) {
	s.summary = nil
	for index := range rows {
		r := &rows[index]
		r.counts.AddStations(r.state, s.isSilent && !r.asOf.IsZero(), sign)
		if r.isHead {
			r.headCount += sign
		}
		if r.isHead && r.isFollowed {
			r.followedCount += sign
		}
		if r.isHead && r.lacksConsumer() {
			r.noConsumerCount += sign
		}
	}
}

// Condition is the one word that describes a station.
type Condition string

// The values of Condition, worst first.
const (
	// ConditionAttention means that an order has failed or was skipped, or that the station has an alarm.
	ConditionAttention Condition = "attention"
	// ConditionSilent means that the station has not answered the latest survey.
	ConditionSilent Condition = "silent"
	// ConditionUnknown means that it has never answered.
	ConditionUnknown Condition = "unknown"
	// ConditionWaiting means that an order is unconfirmed, held or pending.
	ConditionWaiting Condition = "waiting"
	ConditionOK      Condition = "ok"
	ConditionRevoked Condition = "revoked"
)

// Conditions lists the values of Condition, worst first.
var Conditions = []Condition{ConditionAttention, ConditionSilent, ConditionUnknown, ConditionWaiting, ConditionOK, ConditionRevoked}

// summary is what follows from all rows of a station.
type summary struct {
	condition Condition
	alarms    []string
	// worst has no order if no row counts.
	worst     row
	headCount int
	// mayChange means that a later receipt may state another result. needsDetails means that only a survey of orders can tell one.
	mayChange, needsDetails bool
}

// getSummary requires f.mutex.
func (f *Fleet) getSummary(s *station) *summary {
	if s.summary != nil {
		return s.summary
	}
	v := &summary{condition: ConditionOK}
	lacksConsumer, needsRanks := false, false
	for _, r := range s.evaluateOrders(nil, f.log.listOrders(s)) {
		if r.isEnded || !r.isHead && !r.state.NeedsAttention() {
			continue
		}
		if r.isHead && !r.Tombstone {
			v.headCount++
		}
		if v.worst.order == nil || cmp.Or(r.state.Rank()-v.worst.state.Rank(), cmp.Compare(v.worst.Sequence, r.Sequence)) < 0 {
			v.worst = r
		}
		lacksConsumer, needsRanks = lacksConsumer || r.lacksConsumer(), needsRanks || coverage.NeedsRanks(&r.Order)
		isUnreported := r.state == coverage.StateStored && !r.isOld && (r.detail != client.ReasonNoConsumer || r.lacksConsumer())
		v.mayChange = v.mayChange || r.state.NeedsAttention() && r.state != coverage.StateSkipped || isUnreported
		v.needsDetails = v.needsDetails || s.needsDetail(&r)
	}
	if s.state != nil {
		generation := f.status.Generation
		if s.state.ReceivedAt.Before(f.generationSeenAt) { // The station may have followed the rotation since.
			generation = s.state.Generation
		}
		if v.alarms = coverage.ListAlarms(&s.state.Receipt, generation, lacksConsumer, needsRanks); s.hasUnexpectedHead {
			v.alarms = append(v.alarms, alarmUnexpectedOrder)
		}
	}
	switch worst := v.worst.state; {
	case s.isRevoked:
		v.condition, v.alarms, v.mayChange = ConditionRevoked, nil, false
	case worst == coverage.StateFailed || worst == coverage.StateSkipped || len(v.alarms) > 0:
		v.condition = ConditionAttention
	case s.isSilent:
		v.condition = ConditionSilent
	case s.state == nil:
		v.condition = ConditionUnknown
	case v.worst.order != nil && worst.NeedsAttention():
		v.condition = ConditionWaiting
	}
	s.summary = v
	return v
}

// needsDetail also selects a head that the station has lacked for a while, since its certificate may lack the group.
func (s *station) needsDetail(r *row) bool {
	const minAbsence = 10 * time.Second
	return r.isUnstated && !r.isEnded && (!s.isComplete || !r.isHead || s.state.ReceivedAt.Sub(r.DeliveredAt.Time) > minAbsence)
}
