package promises

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

const witnessesSubject = "quorumcast/witnesses"

// witnessList has the indexes of the peers that the system order id names. The list of the enrollments has no id.
type witnessList struct {
	id      string
	indexes []int
}

// listPeriod is the time in which a peer may have had a list: from the request for the last status with another one, to the first
// status with another one again.
type listPeriod struct {
	listIndex  int
	start, end time.Duration
}

func (c *checker) collectWitnessLists(events []event) {
	c.witnessLists, c.listPeriods = []witnessList{{indexes: []int{0, 1, 2}}}, map[int][]listPeriod{}
	requestedAt := map[int]time.Duration{}
	for _, observed := range events {
		switch observed.Kind {
		case kindListSigned:
			c.witnessLists = append(c.witnessLists, witnessList{observed.Entry.ID, observed.Witnesses})
		case kindStatus:
			periods := c.getListPeriods(observed.Peer)
			if last, listIndex := &periods[len(periods)-1], c.findListIndex(observed); listIndex >= 0 && listIndex != last.listIndex {
				last.end = observed.Time
				c.listPeriods[observed.Peer] = append(periods, listPeriod{listIndex, requestedAt[observed.Peer], never})
			}
			requestedAt[observed.Peer] = observed.RequestedAt
		}
	}
}

func (c *checker) getListPeriods(peerIndex int) []listPeriod {
	if periods := c.listPeriods[peerIndex]; periods != nil {
		return periods
	}
	return []listPeriod{{end: never}}
}

// findListIndex returns the index in witnessLists of the list in a status, which may omit the peer itself, or -1.
func (c *checker) findListIndex(observed event) int {
	shown := []int{observed.Peer}
	for _, witness := range observed.Status.Witnesses {
		shown = append(shown, witness.getIndex())
	}
	toSet := func(indexes []int) []int { return slices.Compact(slices.Sorted(slices.Values(indexes))) }
	return slices.IndexFunc(c.witnessLists, func(list witnessList) bool {
		return slices.Equal(toSet(shown), toSet(slices.Concat(list.indexes, []int{observed.Peer})))
	})
}

// findWitnessLists returns the lists that a peer may have had at some time from start to end.
func (c *checker) findWitnessLists(peerIndex int, start, end time.Duration) (lists [][]int) {
	for _, period := range c.getListPeriods(peerIndex) {
		if period.start <= max(start, end, 0) && min(start, end) <= period.end {
			lists = append(lists, c.witnessLists[period.listIndex].indexes)
		}
	}
	return lists
}

func (c *checker) mayBeWitness(index, askingIndex int, start, end time.Duration) bool {
	return index != askingIndex && slices.ContainsFunc(c.findWitnessLists(askingIndex, start, end), func(list []int) bool { return slices.Contains(list, index) })
}

// checkWitnessList requires that a status shows a signed list, and no earlier one than before. Only an image restores a list.
func (c *checker) checkWitnessList(observed event, peer *peerHistory) {
	if len(c.witnessLists) == 1 {
		return
	}
	listIndex := c.findListIndex(observed)
	if listIndex < peer.listIndex {
		c.reportViolation(ruleWitnesses, observed, "the witnesses are %v, expected %v or a later list", observed.Status.Witnesses, c.witnessLists[peer.listIndex].indexes)
	}
	peer.listIndex = max(listIndex, 0)
}

// checkListDeadline requires that a peer takes the last list in its log within catchUpDeadline, if most of that list serve it.
func (c *checker) checkListDeadline(observed event) {
	peer, disk := c.getHistories(observed)
	start, listIndex := observed.RequestedAt-catchUpDeadline, len(c.witnessLists)-1
	for listIndex > 0 && !disk.holdsOrder(c.witnessLists[listIndex].id, observed.Time) {
		listIndex--
	}
	list := c.witnessLists[listIndex]
	if listIndex == 0 || peer.isRevoked || c.findListIndex(observed) >= listIndex || !disk.holdsOrder(list.id, start) ||
		c.adoptedAt[list.id] > start || !disk.isOnline(start, observed.Time) {
		return
	}
	var tally witnessTally
	for _, index := range list.indexes {
		if index != disk.peer {
			tally.totalCount++
		}
	}
	for _, witness := range c.disks {
		if witness.peer != disk.peer && slices.Contains(list.indexes, witness.peer) && witness.isServing(start, observed.Time) {
			tally.matchCount++
		}
	}
	if tally.hasMajority() {
		c.reportViolation(ruleWitnesses, observed, "the witnesses are %v, %s after the delivery of the list %v", observed.Status.Witnesses, catchUpDeadline, list.indexes)
	}
}

// mayFenceForMove reports whether the peer on disk has a later list in its log than it had at its last start, and could not register
// that start with a majority of its witnesses. It then fences, because it cannot tell whether its disk is old.
func (c *checker) mayFenceForMove(disk *diskHistory, at time.Duration) bool {
	startedAt := disk.findLastStart(at)
	periods := c.getListPeriods(disk.peer)
	listIndex := periods[slices.IndexFunc(periods, func(period listPeriod) bool { return period.end >= startedAt })].listIndex
	return slices.ContainsFunc(c.witnessLists[listIndex+1:], func(list witnessList) bool { return disk.holdsOrder(list.id, at) }) &&
		(!disk.isOnline(startedAt+overtakingMargin, at) || !c.hasServingMajority(disk.peer, startedAt, at))
}

// checkAppliedList requires that a peer had a list at some time during the survey that reports it as applied.
func (c *checker) checkAppliedList(observed event) {
	isListed := func(period listPeriod) bool {
		return c.witnessLists[period.listIndex].id == observed.Entry.ID && period.start <= observed.Time && observed.RequestedAt <= period.end
	}
	if !slices.ContainsFunc(c.getListPeriods(observed.Peer), isListed) {
		c.reportViolation(ruleCoverage, observed, "the list %.8s is reported as applied, but no status has it", observed.Entry.ID)
	}
}

// The station has the list of the peers 4 to 6 in its log from 11 s on.
func TestCheckerJudgesListsOfWitnesses(t *testing.T) {
	list, oldIndexes, newIndexes := entry{ID: "list", Subject: witnessesSubject, Generation: 1}, []int{0, 1, 2}, []int{4, 5, 6}
	createStatus := func(seconds time.Duration, indexes []int) event {
		created := event{Kind: kindStatus, Peer: witnessCount, Time: seconds * time.Second, RequestedAt: seconds * time.Second, Status: peerStatus{Generation: 1, Healthy: true}}
		for _, index := range indexes {
			created.Status.Witnesses = append(created.Status.Witnesses, witnessStatus{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 71, byte(index + 1), 1}), 1)})
		}
		return created
	}
	createEvent := func(seconds time.Duration, kind eventKind, peerIndex int) event {
		at := seconds * time.Second
		return event{Kind: kind, Peer: peerIndex, Time: at, RequestedAt: at, WallTime: time.Unix(int64(seconds), 0), Entry: list, HTTPStatus: 200}
	}
	moved := []event{createStatus(20, newIndexes), createStatus(30, newIndexes)}
	for _, testCase := range []struct {
		name, rule     string
		events         []event
		violationCount int
	}{
		{"moved", ruleWitnesses, append([]event{createStatus(200, newIndexes)}, moved...), 0},
		{"back at the old list", ruleWitnesses, append([]event{createStatus(40, oldIndexes)}, moved...), 1},
		{"mixed list", ruleWitnesses, []event{createStatus(20, []int{0, 4, 5})}, 1},
		{"not yet moved", ruleWitnesses, []event{createStatus(130, oldIndexes)}, 0},
		{"late", ruleWitnesses, []event{createStatus(132, oldIndexes)}, 1},
		{"late without a majority", ruleWitnesses, []event{createEvent(50, kindOffline, 4), createEvent(50, kindOffline, 5), createStatus(132, oldIndexes)}, 0},
		{"applied", ruleCoverage, append([]event{createEvent(25, kindListApplied, witnessCount)}, moved...), 0},
		{"applied too early", ruleCoverage, append([]event{createEvent(12, kindListApplied, witnessCount), createStatus(15, oldIndexes)}, moved...), 1},
		{"confirmed by old witnesses", ruleConfirmed, append([]event{createEvent(25, kindPublished, witnessCount)}, moved...), 1},
		{"confirmed by a new witness", ruleConfirmed, append([]event{createEvent(12, kindFollowed, 4), createEvent(25, kindPublished, witnessCount)}, moved...), 0},
	} {
		h := newStationHistory(list)
		for _, index := range newIndexes {
			h.events = append(h.events, event{Kind: kindOnline, Peer: index})
		}
		h.addEvent(10, event{Kind: kindListSigned, Entry: list, Witnesses: newIndexes})
		h.appendToLog(11, list)
		h.events = append(h.events, testCase.events...)
		if count := h.countViolations(testCase.rule); count != testCase.violationCount {
			t.Errorf("%s: %d violations of rule %q, expected %d", testCase.name, count, testCase.rule, testCase.violationCount)
		}
	}
}

// The station has acknowledged a setpoint at 12 s, and restarts at 20 s. It gets that setpoint again at each of handoutSeconds.
func TestOnlyAMoveWithoutTheOldWitnessesRepeatsASetpoint(t *testing.T) {
	for _, testCase := range []struct {
		name                      string
		hasList, areWitnessesAway bool
		handoutSeconds            []int64
		violationCount            int
	}{
		{"move without the old witnesses", true, true, []int64{50}, 0},
		{"twice", true, true, []int64{50, 60}, 1},
		{"the old witnesses serve", true, false, []int64{50}, 1},
		{"no move", false, true, []int64{50}, 1},
	} {
		setpoint, list := createCommand("setpoint", 10), entry{ID: "list", Subject: witnessesSubject, Generation: 1}
		setpoint.OneShot = false
		h := newStationHistory(setpoint, list)
		h.addEvent(10, event{Kind: kindListSigned, Entry: list, Witnesses: []int{4, 5, 6}})
		h.appendToLog(11, setpoint)
		if testCase.hasList {
			h.appendToLog(21, list)
		}
		if testCase.areWitnessesAway {
			h.interruptWitnesses(15)
		}
		h.addEvent(20, event{Kind: kindStarted})
		h.addEvent(12, event{Kind: kindHanded, Entry: entry{ID: setpoint.ID, Attempt: 1}, Detail: archiveConsumer})
		for index, seconds := range append([]int64{12}, testCase.handoutSeconds...) {
			setpoint.Attempt = index + 1
			for _, kind := range []eventKind{kindHanded, kindAcknowledged} {
				h.addEvent(seconds, event{Kind: kind, Entry: setpoint, Detail: actuatorConsumer})
			}
		}
		if count := h.countViolations(ruleConsumer); count != testCase.violationCount {
			t.Errorf("%s: %d repeated setpoints, expected %d", testCase.name, count, testCase.violationCount)
		}
	}
}
