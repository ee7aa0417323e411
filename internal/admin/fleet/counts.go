package fleet

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/resultrange"
)

// The methods of Fleet in this file require its mutex, except addOrder.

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
	addFields(uint64(f.log.countBroadcasts(stateTime)), "", s.state == nil, s.isComplete, s.isSilent, s.isRevoked, s.HasDeviceKey(), s.statesEffects())
	addFields(uint64(f.log.countBroadcasts(stateTime.Add(-f.absence))), "")
	broadcastCount, _ := slices.BinarySearch(f.log.broadcastSequences, s.logSequence+1)
	addFields(uint64(broadcastCount), "")
	addFields(uint64(len(overlaps)), "")
	for _, subject := range overlaps {
		addFields(0, subject)
	}
	key = s.results.Select(f.log.broadcastIndexes).Transform(func(result resultrange.Result) resultrange.Result {
		ageClass := countIf(result.ReceivedAt < stateTime.UnixMilli()) + countIf(isRenewalDue(result.ReceivedAt, stateTime))
		return resultrange.Result{Value: result.Value, ReceivedAt: int64(ageClass)}
	}).Encode(key)
	found := f.profiles[string(key)]
	if found == nil {
		found = &profile{sample: *s, overlaps: overlaps}
		found.sample.profile, f.profiles[string(key)] = nil, found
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
		r.openCount += stationCount * countIf(r.needsAttention())
		r.failedCount += stationCount * countIf(r.needsAttention() && r.state.IsFailure())
		if r.counts.AddStations(r.state, s.isSilent && !r.asOf.IsZero(), stationCount); r.isHead {
			r.headCount += stationCount
			r.followedCount += stationCount * countIf(r.isFollowed)
			r.noConsumerCount += stationCount * countIf(r.lacksConsumer())
		}
	}
}

// countStation adds s to the counts if sign is 1, and removes it if sign is -1.
func (f *Fleet) countStation(s *station, sign int) {
	orders, overlaps := f.log.listOwnOrders(s)
	if s.summary = nil; sign > 0 {
		s.profile = f.findProfile(s, overlaps)
	}
	s.countRows(s.evaluateOrders(orders), sign)
	s.profile.stationCount += sign
}

func (f *Fleet) setFlags(o *order) {
	o.isUnsealed, o.isOld = slices.Contains(f.status.UnsealedOrders, o.ID), time.Since(o.DeliveredAt.Time) > recentPeriod
	o.isEnded, o.hasUnknownTarget = !o.ExpiresAt.IsZero() && time.Since(o.ExpiresAt.Time) > recentPeriod, f.roster.CheckTargets(o.TargetGroups) != nil
}

// recount must follow each change other than by addOrder and updateStation.
func (f *Fleet) recount() {
	f.profiles, f.log.broadcastIndexes = map[string]*profile{}, nil
	for _, o := range f.log.byPrefix {
		o.counts, o.headCount, o.followedCount, o.noConsumerCount, o.openCount, o.failedCount = coverage.Counts{}, 0, 0, 0, 0, 0
		if o.index = f.indexes.byPrefix[o.prefix]; o.index != 0 && len(o.TargetGroups) == 0 {
			f.log.broadcastIndexes = append(f.log.broadcastIndexes, o.index)
		}
		f.setFlags(o)
	}
	slices.Sort(f.log.broadcastIndexes)
	for _, s := range f.stations {
		f.countStation(s, 1)
		f.markUnreported(s)
	}
}

// updateStation keeps the counts in step with modify.
func (f *Fleet) updateStation(s *station, modify func()) {
	f.countStation(s, -1)
	modify()
	f.countStation(s, 1)
	f.markUnreported(s)
}

// addOrder follows readLog.
func (f *Fleet) addOrder(delivered client.Order) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.flushProfiles()
	added, isBroadcast := newOrder(delivered), len(delivered.TargetGroups) == 0
	f.setFlags(added)
	added.index = f.indexes.byPrefix[added.prefix]
	surplus := f.log.selectSurplus(added, (*order).needsAttention)
	// The profiles take care of the other targeted stations, unless a result has preceded the order.
	var recounted []*station
	areProfilesValid := !isBroadcast || added.index == 0 || f.log.addBroadcastIndex(added.index)
	for _, index := range f.roster.ListTargeted(delivered.TargetGroups) {
		s := f.stations[index]
		if !s.results.Find(added.index).IsZero() {
			areProfilesValid = areProfilesValid && !isBroadcast
			f.markUnreported(s)
		}
		isOwnSubject := func(target string) bool { return len(f.log.byTarget[target][added.Subject]) > 0 }
		if s.summary = nil; !isBroadcast || slices.ContainsFunc(s.targets, isOwnSubject) {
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
		f.countStation(s, 1)
	}
	if !areProfilesValid {
		f.recount()
	}
	f.scheduleTargeted(added)
}

// tally is what follows from some rows of a station.
type tally struct {
	// worst is nil if no row counts.
	worst      *order
	worstState coverage.State
	// states has the distinct states of the rows that count, sorted.
	states    []coverage.State
	headCount int
	// faults has the distinct results of row.getFault, and faulty is one of the orders with one, or nil.
	faults []string
	faulty *order
	// mayChange means that a later receipt may state another result.
	lacksConsumer, needsRanks, mayChange bool
	// details has orders whose results only a survey of orders can tell. hasOpenDetail means that no successor stands for one of them.
	details       []detail
	hasOpenDetail bool
	// awaitsResult means that such an order has no result yet. The renewal of a result is no wait.
	awaitsResult bool
}

// detail is an order for a survey of orders.
type detail struct {
	*order
	// hasResult means that the survey would only renew a result.
	hasResult, isExcused bool
}

// selectFirstDetails returns those for one survey, the most important first. It sorts details.
func selectFirstDetails(details []detail) []detail {
	slices.SortFunc(details, func(a, b detail) int {
		return cmp.Or(countIf(a.isExcused)-countIf(b.isExcused), countIf(a.hasResult)-countIf(b.hasResult), cmp.Compare(b.Sequence, a.Sequence))
	})
	return slices.Clone(details[:min(len(details), survey.MaxOrderCount)])
}

func (t *tally) addWorst(o *order, state coverage.State) {
	if o != nil && (t.worst == nil || cmp.Or(state.Rank()-t.worstState.Rank(), cmp.Compare(t.worst.Sequence, o.Sequence)) < 0) {
		t.worst, t.worstState = o, state
	}
}

// addRows replaces t.details by those of rows. absence is that of needsDetail.
func (t *tally) addRows(s *station, rows []row, absence time.Duration) {
	t.details = nil
	for index := range rows {
		r := &rows[index]
		if !r.isEnded && s.needsDetail(r, absence) {
			t.details, t.hasOpenDetail = append(t.details, detail{r.order, r.isResult(), r.isExcused}), t.hasOpenDetail || !r.isExcused
			t.awaitsResult = t.awaitsResult || !r.isExcused && !r.isResult()
		}
		if r.isEnded || !r.isHead && !r.needsAttention() {
			continue
		}
		if t.addWorst(r.order, r.state); r.getFault() != "" && !slices.Contains(t.faults, r.detail) {
			t.faulty, t.faults = r.order, append(slices.Clip(t.faults), r.detail)
		}
		if position, isFound := slices.BinarySearch(t.states, r.state); !isFound {
			t.states = slices.Insert(slices.Clip(t.states), position, r.state)
		}
		t.headCount += countIf(r.isHead && !r.Tombstone)
		t.lacksConsumer, t.needsRanks = t.lacksConsumer || r.lacksConsumer(), t.needsRanks || coverage.NeedsRanks(&r.Order)
		isUnreported := r.state == coverage.StateStored && !r.isOld && (r.detail != client.ReasonNoConsumer || r.lacksConsumer())
		t.mayChange = t.mayChange || r.state.NeedsAttention() && r.state != coverage.StateSkipped && !r.isFinallyUncertain() || isUnreported
	}
	t.details = selectFirstDetails(t.details)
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

// summary is what follows from all rows of a station. Its details omit those of the profile.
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
		p.tally.addRows(&p.sample, f.evaluateProfile(p), f.absence)
	}
	v := &summary{tally: *s.profile.tally, condition: ConditionOK}
	orders, _ := f.log.listOwnOrders(s)
	if v.addRows(s, s.evaluateOrders(orders), f.absence); s.state != nil {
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
	case v.worst != nil && v.worstState.NeedsAttention() || v.awaitsResult:
		v.condition = ConditionWaiting
	}
	s.summary = v
	return v
}
