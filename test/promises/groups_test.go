package promises

import (
	"maps"
	"slices"
	"testing"
	"time"
)

const (
	// Stations join and leave zoneGroup by system orders. Its orders have subjects of their own, and isTargeted is false for them,
	// so the other rules still apply in full to the orders of the fixed groups.
	zoneGroup          = "zone"
	certificateSubject = "quorumcast/certificate"
)

func isZoneOrder(order entry) bool { return slices.Contains(order.TargetGroups, zoneGroup) }

func hasFixedTargets(order entry) bool {
	return !isZoneOrder(order) && !isSystemOrder(order)
}

func isSystemOrder(order entry) bool {
	return order.Subject == certificateSubject || order.Subject == witnessesSubject
}

// membership is what is known about a device's membership of zoneGroup.
type membership struct {
	// certificateIDs are the system orders for the device, of which every second one makes it leave.
	// Its statuses have shown that it has applied at least appliedCount of them.
	certificateIDs []string
	appliedCount   int
	// periods are those in which it may have been a member.
	periods []onlineInterval
	// provenPeriods are those in which it certainly was one.
	provenPeriods []onlineInterval
	// changedAt is the time of the first status with the present groups, or 0.
	changedAt time.Duration
}

func (m *membership) isMember() bool { return m.appliedCount%2 == 1 }

// isReconnecting reports whether the device may be replacing its sessions, as it does for a new certificate.
func (m *membership) isReconnecting(at time.Duration) bool {
	return m.changedAt != 0 && at < m.changedAt+liveDeadline
}

// beginPeriod records that the membership can change from at on.
func (m *membership) beginPeriod(at time.Duration) {
	if last := len(m.provenPeriods) - 1; last >= 0 {
		m.provenPeriods[last].end = min(m.provenPeriods[last].end, at)
	}
	if len(m.periods) == 0 || m.periods[len(m.periods)-1].end != never {
		m.periods = append(m.periods, onlineInterval{at, never})
	}
}

func (m *membership) mayBeMember(start, end time.Duration) bool {
	return slices.ContainsFunc(m.periods, func(period onlineInterval) bool { return period.start <= end && start <= period.end })
}

func (m *membership) isProvenMember(start, end time.Duration) bool {
	return slices.ContainsFunc(m.provenPeriods, func(period onlineInterval) bool { return period.start <= start && end <= period.end })
}

// consumeRejoin reports whether the device may have joined again since the setpoint id was last handed out on disk.
// Each such certificate is a fence, and excuses one repetition.
func (m *membership) consumeRejoin(id string, disk *diskHistory) bool {
	joinNumber := (disk.certificateCounts[id] + 1) | 1 // Odd numbers are those of joins.
	if joinNumber > len(m.certificateIDs) {
		return false
	}
	disk.certificateCounts[id] = joinNumber
	return true
}

// recordImage follows the restore of a whole data directory, which may have any earlier certificate.
func (m *membership) recordImage(at time.Duration) {
	if m.appliedCount = 0; len(m.certificateIDs) > 0 {
		m.beginPeriod(at)
	}
}

// checkGroups requires that a status shows the certificates in their sequence, each within liveDeadline of its delivery.
func (c *checker) checkGroups(observed event, m *membership, disk *diskHistory) {
	switch isChanged := slices.Contains(observed.Status.Groups, zoneGroup) != m.isMember(); {
	case isChanged && m.appliedCount == len(m.certificateIDs):
		c.reportViolation(ruleGroups, observed, "the groups have changed to %q without a new certificate", observed.Status.Groups)
	case isChanged:
		m.appliedCount, m.changedAt = m.appliedCount+1, observed.Time
	}
	pendingIDs := m.certificateIDs[m.appliedCount:]
	if len(pendingIDs) == 0 && m.isMember() && !m.isProvenMember(observed.Time, never) {
		m.provenPeriods = append(m.provenPeriods, onlineInterval{observed.Time, never})
	}
	if last := len(m.periods) - 1; len(pendingIDs) == 0 && !m.isMember() && last >= 0 {
		m.periods[last].end = min(m.periods[last].end, observed.Time)
	}
	if dueAt := observed.RequestedAt - liveDeadline; len(pendingIDs)%2 == 1 && disk.isOnline(dueAt, observed.Time) {
		if id := pendingIDs[len(pendingIDs)-1]; disk.holdsOrder(id, dueAt) && !c.isUnsealed[id] {
			c.reportViolation(ruleGroups, observed, "the groups are %q, %s after the delivery of certificate %.8s", observed.Status.Groups, liveDeadline, id)
		}
	}
}

// mayBeTargeted reports whether a consumer may get the order of a handout or an action.
func (c *checker) mayBeTargeted(observed event, disk *diskHistory) bool {
	order, m := c.orders[observed.Entry.ID], &c.peers[observed.Peer].zone
	if !isZoneOrder(order) {
		return isTargeted(order, observed.Peer)
	}
	decidedAt := observed.Time - overtakingMargin
	if !disk.isOnline(decidedAt, observed.Time) { // A fault may have delayed the response.
		decidedAt = c.signedAt[order.ID]
	}
	isBeforeJoining := order.OneShot && !m.mayBeMember(c.issuedAt[order.ID], c.signedAt[order.ID])
	return m.mayBeMember(decidedAt, observed.Time) && (!isBeforeJoining || observed.Detail == archiveConsumer || disk.imageCreatedAt != never)
}

// checkZoneSkips applies checkSkips to the orders of zoneGroup at a member, for which joining is a fence.
func (c *checker) checkZoneSkips(observed event, m *membership, disk *diskHistory) {
	if !m.isMember() {
		return
	}
	zone, fencedDisk := *c, *disk
	zone.orders, zone.violations, fencedDisk.datingStart = maps.Clone(c.orders), nil, max(disk.datingStart, m.changedAt)
	observed.Log = slices.DeleteFunc(slices.Clone(observed.Log), func(order entry) bool { return !isZoneOrder(order) })
	for id, order := range zone.orders {
		if isZoneOrder(order) {
			order.TargetGroups = nil
			zone.orders[id] = order
		}
	}
	zone.checkSkips(observed, &fencedDisk)
	c.violations = append(c.violations, zone.violations...)
}

// The station's certificates are signed at 20 s and 200 s. It has the first from 21 s on, and an order of the zone from 51 s on.
func TestCheckerJudgesChangesOfGroups(t *testing.T) {
	createOrder := func(id string, issueSeconds int64, isCommand bool) entry {
		order := createCommand(id, issueSeconds)
		order.OneShot, order.TargetGroups = isCommand, []string{zoneGroup}
		return order
	}
	setpoint, oldCommand, newCommand := createOrder("setpoint", 10, false), createOrder("old", 10, true), createOrder("new", 50, true)
	for _, testCase := range []struct {
		name, rule string
		order      entry
		// The status changes its groups at each of changeSeconds. handoutSeconds is 0 for no handout.
		changeSeconds  []int64
		handoutSeconds int64
		violationCount int
	}{
		{"setpoint at a member", ruleConsumer, setpoint, []int64{22}, 52, 0},
		{"setpoint before joining", ruleConsumer, setpoint, []int64{22}, 15, 1},
		{"setpoint after leaving", ruleConsumer, setpoint, []int64{22, 201}, 210, 1},
		{"new command", ruleConsumer, newCommand, []int64{22}, 52, 0},
		{"command from before joining", ruleConsumer, oldCommand, []int64{22}, 52, 1},
		{"that command is skipped", ruleSkipped, oldCommand, []int64{22}, 0, 0},
		{"new command is skipped", ruleSkipped, newCommand, []int64{22}, 0, 1},
		{"setpoint is skipped", ruleSkipped, setpoint, []int64{22}, 0, 1},
		{"timely setpoint at a member", ruleArrival, setpoint, []int64{22}, 52, 0},
		{"late setpoint at a member", ruleArrival, setpoint, []int64{22}, 90, 1},
		{"setpoint from before joining", ruleArrival, setpoint, []int64{61}, 62, 0},
		{"timely changes", ruleGroups, setpoint, []int64{22, 201}, 0, 0},
		{"late change", ruleGroups, setpoint, []int64{61}, 0, 1},
		{"return to an earlier certificate", ruleGroups, setpoint, []int64{22, 201, 290}, 0, 1},
	} {
		join := entry{ID: "join", Subject: certificateSubject, Generation: 1, TargetGroups: []string{"DEVICE:station"}}
		h := newStationHistory(join)
		h.addEvent(testCase.order.IssuedAt.Unix(), event{Kind: kindSigned, Entry: testCase.order})
		h.addEvent(20, event{Kind: kindRegrouping, Entry: join})
		h.addEvent(200, event{Kind: kindRegrouping, Entry: entry{ID: "leave"}})
		h.appendToLog(21, join)
		h.appendToLog(51, testCase.order)
		h.events = append(h.events, event{Kind: kindFollowed, Entry: testCase.order, Time: 50 * time.Second})
		for _, seconds := range slices.Concat([]int64{1, 60}, testCase.changeSeconds) {
			status := peerStatus{Generation: 1}
			if changeCount, _ := slices.BinarySearch(testCase.changeSeconds, seconds+1); changeCount%2 == 1 {
				status.Groups = []string{zoneGroup}
			}
			h.addEvent(seconds, event{Kind: kindStatus, Status: status, RequestedAt: time.Duration(seconds) * time.Second})
		}
		if testCase.handoutSeconds != 0 {
			h.handOut(testCase.handoutSeconds, testCase.order)
		}
		if count := h.countViolations(testCase.rule); count != testCase.violationCount {
			t.Errorf("%s: %d violations of rule %q, expected %d", testCase.name, count, testCase.rule, testCase.violationCount)
		}
	}
}
