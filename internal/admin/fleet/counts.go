package fleet

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
)

// The methods of Fleet in this file require its mutex, except addOrder.

// maxDetailCount limits the orders of one station for which a survey of orders is made. They are the newest.
const maxDetailCount = 64

// profile stands for the stations that have the same rows, apart from times and values, for the orders to every device.
// Those are evaluated once for all of them, so the work does not grow with the product of stations and orders.
type profile struct {
	sample   station
	overlaps []string
	// The counts of the orders include countedCount of the stationCount stations.
	stationCount, countedCount int
	// tally is nil after a change.
	tally *tally
}

// findProfile must not be followed by flushProfiles before the station is counted.
func (f *Fleet) findProfile(s *station, overlaps []string) *profile {
	var key []byte
	addFields := func(number uint64, text string, flags ...bool) {
		key = append(binary.AppendUvarint(binary.AppendUvarint(key, number), uint64(len(text))), text...)
		for _, isSet := range flags {
			key = strconv.AppendBool(key, isSet)
		}
	}
	var stateTime time.Time
	if s.state != nil {
		stateTime = s.state.ReceivedAt.Time
	}
	addResult := func(number uint64, r *result) {
		addFields(number, string(r.State)+" "+r.Reason, r.ReceivedAt.Before(stateTime), r.ReceivedAt.Before(s.common.ReceivedAt.Time))
	}
	addFields(uint64(f.log.countBroadcasts(stateTime)), "", s.state == nil, s.isComplete, s.isSilent, s.isRevoked, s.HasDeviceKey())
	addFields(uint64(f.log.countBroadcasts(stateTime.Add(-minAbsence))), "")
	broadcastCount, _ := slices.BinarySearch(f.log.broadcastSequences, s.commonSequence+1)
	addResult(uint64(broadcastCount), &s.common)
	for _, subject := range overlaps {
		addFields(0, subject)
	}
	for _, prefix := range slices.Sorted(maps.Keys(s.results)) {
		if o := f.log.byPrefix[prefix]; o == nil || len(o.TargetGroups) == 0 { // The order of a receipt may be on its way.
			addResult(prefix, new(s.results[prefix]))
		}
	}
	found := f.profiles[string(key)]
	if found == nil {
		found = &profile{sample: *s, overlaps: overlaps}
		found.sample.results, found.sample.profile, f.profiles[string(key)] = maps.Clone(s.results), nil, found
	}
	return found
}

func (f *Fleet) evaluateProfile(p *profile) []row {
	return p.sample.evaluateOrders(f.log.listBroadcasts(p.overlaps))
}

// flushProfiles must precede each use of the orders' counts.
func (f *Fleet) flushProfiles() {
	for key, p := range f.profiles {
		if p.stationCount != p.countedCount {
			p.sample.countRows(f.evaluateProfile(p), p.stationCount-p.countedCount)
		}
		if p.countedCount = p.stationCount; p.stationCount == 0 {
			delete(f.profiles, key)
		}
	}
}

// countRows adds rows to the counts of their orders stationCount times, which may be negative.
func (s *station) countRows(rows []row, stationCount int) {
	for index := range rows {
		r := &rows[index]
		if r.counts.AddStations(r.state, s.isSilent && !r.asOf.IsZero(), stationCount); r.isHead {
			r.headCount += stationCount
			r.followedCount += stationCount * countIf(r.isFollowed)
			r.noConsumerCount += stationCount * countIf(r.lacksConsumer())
		}
	}
}

// countStation adds s to the counts if sign is 1, and removes it if sign is -1. It returns the rows outside its profile.
func (f *Fleet) countStation(s *station, sign int) []row {
	orders, overlaps := f.log.listOwnOrders(s)
	if s.summary = nil; sign > 0 {
		s.profile = f.findProfile(s, overlaps)
	}
	rows := s.evaluateOrders(orders)
	s.countRows(rows, sign)
	s.profile.stationCount += sign
	return rows
}

func (f *Fleet) setFlags(o *order) {
	o.isUnsealed, o.isOld = slices.Contains(f.status.UnsealedOrders, o.ID), time.Since(o.DeliveredAt.Time) > recentPeriod
	o.isEnded, o.hasUnknownTarget = !o.ExpiresAt.IsZero() && time.Since(o.ExpiresAt.Time) > recentPeriod, f.roster.CheckTargets(o.TargetGroups) != nil
}

// recount must follow each change other than by addOrder and updateStation.
func (f *Fleet) recount() {
	f.profiles = map[string]*profile{}
	for _, o := range f.log.byPrefix {
		o.counts, o.headCount, o.followedCount, o.noConsumerCount = coverage.Counts{}, 0, 0, 0
		f.setFlags(o)
	}
	for _, s := range f.stations {
		s.resolveHeads(&f.log)
		f.countStation(s, 1)
	}
}

// updateStation keeps the counts in step with modify, and records the results that it changes.
func (f *Fleet) updateStation(s *station, modify func()) {
	before, previous := f.countStation(s, -1), s.profile
	modify()
	for _, key := range listChanges(before, f.countStation(s, 1)) {
		f.recordChange(key, s)
	}
	if previous != s.profile {
		f.recordChange(changeKey{kind: ChangeResult, from: previous, to: s.profile}, s)
	}
}

// listChanges takes rows of the same orders. The first result of an old order is news only if it needs attention.
func listChanges(before, after []row) (keys []changeKey) {
	for index, r := range after {
		if r.state != before[index].state && r.isResult() && (!r.isOld || r.state.NeedsAttention() || !before[index].asOf.IsZero()) {
			keys = append(keys, changeKey{kind: ChangeResult, order: r.order, state: r.state, detail: r.detail})
		}
		if fault := r.getFault(); fault != "" && fault != before[index].getFault() {
			keys = append(keys, changeKey{kind: ChangeFault, order: r.order, detail: fault})
		}
	}
	return keys
}

// addOrder follows readLog.
func (f *Fleet) addOrder(delivered client.Order) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.flushProfiles()
	added, isBroadcast := newOrder(delivered), len(delivered.TargetGroups) == 0
	f.setFlags(added)
	surplus := f.log.selectSurplus(added)
	// The profiles take care of the other targeted stations.
	var recounted []*station
	for _, index := range f.roster.ListTargeted(delivered.TargetGroups) {
		s := f.stations[index]
		isOwnSubject := func(target string) bool { return len(f.log.byTarget[target][added.Subject]) > 0 }
		if s.summary = nil; !isBroadcast || s.awaitsOrder(added) || slices.ContainsFunc(s.targets, isOwnSubject) {
			recounted = append(recounted, s)
			f.countStation(s, -1)
		}
	}
	countProfiles := func(sign int) {
		for _, p := range f.profiles {
			if isBroadcast && !slices.Contains(p.overlaps, added.Subject) {
				p.sample.countRows(p.sample.evaluateOrders(f.log.byTarget[everyDevice][added.Subject]), sign*p.countedCount)
				p.tally = nil
			}
		}
	}
	countProfiles(-1)
	f.log.insertOrder(added, surplus)
	countProfiles(1)
	for _, s := range recounted {
		if s.awaitsOrder(added) {
			s.resolveHeads(&f.log)
		}
		f.countStation(s, 1)
	}
	f.scheduleTargeted(added)
}

// tally is what follows from some rows of a station.
type tally struct {
	// worst is nil if no row counts.
	worst      *order
	worstState coverage.State
	headCount  int
	// faults has the distinct results of row.getFault, and faulty is one of the orders with one, or nil.
	faults []string
	faulty *order
	// mayChange means that a later receipt may state another result.
	lacksConsumer, needsRanks, mayChange bool
	// details has the newest orders whose results only a survey of orders can tell.
	details []*order
}

func (t *tally) addWorst(o *order, state coverage.State) {
	if o != nil && (t.worst == nil || cmp.Or(state.Rank()-t.worstState.Rank(), cmp.Compare(t.worst.Sequence, o.Sequence)) < 0) {
		t.worst, t.worstState = o, state
	}
}

// addRows does not modify the array of t.details.
func (t *tally) addRows(s *station, rows []row) {
	t.details = slices.Clip(t.details)
	previousCount := len(t.details)
	for index := range rows {
		r := &rows[index]
		if r.isEnded || !r.isHead && !r.state.NeedsAttention() {
			continue
		}
		if t.addWorst(r.order, r.state); r.getFault() != "" && !slices.Contains(t.faults, r.detail) {
			t.faulty, t.faults = r.order, append(slices.Clip(t.faults), r.detail)
		}
		t.headCount += countIf(r.isHead && !r.Tombstone)
		t.lacksConsumer, t.needsRanks = t.lacksConsumer || r.lacksConsumer(), t.needsRanks || coverage.NeedsRanks(&r.Order)
		isUnreported := r.state == coverage.StateStored && !r.isOld && (r.detail != client.ReasonNoConsumer || r.lacksConsumer())
		if t.mayChange = t.mayChange || r.state.NeedsAttention() && r.state != coverage.StateSkipped && !r.isFinallyUncertain() || isUnreported; s.needsDetail(r) {
			t.details = append(t.details, r.order)
		}
	}
	if len(t.details) > previousCount {
		slices.SortFunc(t.details, func(a, b *order) int { return cmp.Compare(b.Sequence, a.Sequence) })
		t.details = slices.Clone(t.details[:min(len(t.details), maxDetailCount)])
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
	tally
	condition Condition
	alarms    []string
}

func (f *Fleet) getSummary(s *station) *summary {
	if s.summary != nil {
		return s.summary
	}
	if p := s.profile; p.tally == nil {
		p.tally = new(tally)
		p.tally.addRows(&p.sample, f.evaluateProfile(p))
	}
	v := &summary{tally: *s.profile.tally, condition: ConditionOK}
	orders, _ := f.log.listOwnOrders(s)
	if v.addRows(s, s.evaluateOrders(orders)); s.state != nil {
		generation := f.status.Generation
		if s.state.ReceivedAt.Before(f.generationSeenAt) { // The station may have followed the rotation since.
			generation = s.state.Generation
		}
		if v.alarms = coverage.ListAlarms(&s.state.Receipt, generation, v.lacksConsumer, v.needsRanks, v.faults); s.hasUnexpectedHead {
			v.alarms = append(v.alarms, alarmUnexpectedOrder)
		}
		if v.faulty != nil && !v.worstState.NeedsAttention() {
			v.worst, v.worstState = v.faulty, coverage.StateApplied
		}
		v.mayChange = v.mayChange || s.state.Heads != nil && !s.isComplete || s.state.RecoveringAlarm || s.state.NotCurrentAlarm
	}
	switch {
	case s.isRevoked:
		v.condition, v.alarms, v.mayChange = ConditionRevoked, nil, false
	case v.worstState.IsFailure() || len(v.alarms) > 0:
		v.condition = ConditionAttention
	case s.isSilent:
		v.condition = ConditionSilent
	case s.state == nil:
		v.condition = ConditionUnknown
	case v.worst != nil && v.worstState.NeedsAttention() || len(v.details) > 0:
		v.condition = ConditionWaiting
	}
	s.summary = v
	return v
}
