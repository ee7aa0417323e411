package promises

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"
)

// buildValidHistory has three peers. The disk of peer 1 is emptied at 200 s.
func buildValidHistory() []event {
	issuedAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	log := []entry{
		{ID: "open", Subject: "intake", IssuedAt: issuedAt, Superseded: true},
		{ID: "close", Subject: "intake", IssuedAt: issuedAt.Add(time.Second)},
		{ID: "siren", Subject: "siren", IssuedAt: issuedAt.Add(startMargin), OneShot: true},
	}
	var events []event
	addEvent := func(seconds int, observed event) {
		observed.Time = time.Duration(seconds) * time.Second
		observed.WallTime = issuedAt.Add(observed.Time)
		events = append(events, observed)
	}
	for index := range log {
		log[index].Sequence, log[index].Cursor, log[index].Generation, log[index].Targeted = index+1, log[index].ID, 1, true
		log[index].Version = log[index].IssuedAt.UnixMilli()
		addEvent(0, event{Kind: kindSigned, Entry: log[index]})
	}
	addDisk := func(peer, disk, onlineAt, deliveredAt int, logKind eventKind, actuated ...string) {
		addEvent(onlineAt, event{Kind: kindStarted, Peer: peer, Disk: disk})
		addEvent(onlineAt, event{Kind: kindOnline, Peer: peer, Disk: disk})
		addEvent(onlineAt, event{Kind: kindResumed, Peer: peer, Disk: disk})
		held := slices.Clone(log)
		for index := range held {
			held[index].Recovered, held[index].DeliveredAt = disk > 0, issuedAt.Add(time.Duration(deliveredAt)*time.Second)
			addEvent(deliveredAt, event{Kind: kindFollowed, Peer: peer, Disk: disk, Entry: held[index]})
			for _, name := range []string{archiveConsumer, actuatorConsumer} {
				if handed := held[index]; name == archiveConsumer || slices.Contains(actuated, handed.ID) {
					handed.Attempt = 1
					addEvent(deliveredAt, event{Kind: kindHanded, Peer: peer, Disk: disk, Entry: handed, Detail: name})
					addEvent(deliveredAt, event{Kind: kindAcknowledged, Peer: peer, Disk: disk, Entry: handed, Detail: name})
				}
			}
		}
		addEvent(deliveredAt, event{Kind: kindStatus, Peer: peer, Disk: disk, Status: peerStatus{Generation: 1, OrderCount: len(log), Synchronized: true, Healthy: true}, RequestedAt: time.Duration(deliveredAt) * time.Second})
		addEvent(deliveredAt+100, event{Kind: logKind, Peer: peer, Disk: disk, Log: held})
	}
	addEvent(40, event{Kind: kindPublished, Entry: log[0], HTTPStatus: http.StatusOK, Status: peerStatus{Generation: 1}})
	addEvent(41, event{Kind: kindReplayed, Entry: log[0], HTTPStatus: http.StatusOK, Duplicate: true})
	addEvent(11, event{Kind: kindForged, HTTPStatus: http.StatusUnprocessableEntity})
	addDisk(0, 0, 0, 10, kindFinalLog, "close", "siren")
	addDisk(2, 0, 0, 11, kindFinalLog, "close", "siren")
	addDisk(1, 0, 0, 40, kindLog, "close", "siren")
	addEvent(199, event{Kind: kindOffline, Peer: 1})
	addEvent(199, event{Kind: kindDiskReplaced, Peer: 1, Disk: 1, Detail: diskEmpty})
	addEvent(199, event{Kind: kindCursorRefused, Peer: 1, Disk: 1})
	addDisk(1, 1, 200, 320, kindFinalLog, "close")
	addEvent(430, event{Kind: kindSurveyed, Peer: 1, Disk: 1, Entry: log[2], Detail: "uncertain", Reason: "fenced, but may have run: record lost", ExitStatus: 1})
	addEvent(430, event{Kind: kindSurveyed, Peer: 1, Disk: 1, Entry: log[1], Detail: "applied"})
	return events
}

// mutation changes the last event that has its kind, peer and disk, and the order ID if that is set.
type mutation struct {
	name, rule string
	kind       eventKind
	peer, disk int
	id         string
	mutate     func(*event)
}

func TestCheckerAcceptsValidHistoryAndDetectsEachViolation(t *testing.T) {
	if result := checkHistory(buildValidHistory()); len(result.violations) > 0 || result.times[0].worstLive != liveDeadline || result.times[0].worstCatchUp != catchUpDeadline {
		t.Fatalf("verdict %+v, expected no violation and deliveries exactly at the deadlines", result)
	}
	removeEvent := func(e *event) { e.Kind = "" }
	for _, m := range []mutation{
		{"unsigned order", ruleAuthentic, kindFollowed, 1, 0, "", func(e *event) { e.Entry.ID = "forged" }},
		{"other payload", ruleAuthentic, kindFinalLog, 1, 1, "", func(e *event) { e.Log[0].PayloadHash = "other" }},
		{"other subject at a consumer", ruleAuthentic, kindHanded, 1, 0, "", func(e *event) { e.Entry.Subject = "other" }},
		{"accepted forgery", ruleAuthentic, kindForged, 0, 0, "", func(e *event) { e.HTTPStatus = http.StatusOK }},
		{"refused order", ruleAccepted, kindPublished, 0, 0, "", func(e *event) { e.HTTPStatus = http.StatusUnprocessableEntity }},
		{"replay accepted as new", ruleOnce, kindReplayed, 0, 0, "", func(e *event) { e.Duplicate = false }},
		{"repeated entry", ruleOnce, kindLog, 1, 0, "", func(e *event) { e.Log = append(e.Log, e.Log[0]); e.Log[3].Sequence = 4 }},
		{"sequence gap", ruleOnce, kindLog, 1, 0, "", func(e *event) { e.Log[2].Sequence = 4 }},
		{"followed twice", ruleOnce, kindFollowed, 1, 0, "", func(e *event) { e.Entry.ID = "open" }},
		{"lost entry", ruleDurable, kindLog, 1, 0, "", func(e *event) { e.Log = e.Log[:2] }},
		{"lost confirmation", ruleDurable, kindPublished, 0, 0, "", func(e *event) { e.Entry.ID = "lost" }},
		{"unrepaired entry", ruleDurable, kindFinalLog, 1, 1, "", func(e *event) { e.Log[0].Unavailable = "damaged" }},
		{"skipped entry", ruleCursor, kindFollowed, 1, 0, "close", removeEvent},
		{"undetected empty disk", ruleCursor, kindCursorRefused, 1, 1, "", removeEvent},
		{"refused valid cursor", ruleCursor, kindCursorRefused, 1, 1, "", func(e *event) { e.Disk = 0 }},
		{"late live order", ruleDeadline, kindFollowed, 1, 0, "", func(e *event) { e.Time += time.Millisecond }},
		{"late catch-up", ruleDeadline, kindFollowed, 1, 1, "", func(e *event) { e.Time += time.Millisecond }},
		{"missed order", ruleDeadline, kindFollowed, 1, 1, "", removeEvent},
		{"unpublished generation", ruleChain, kindStatus, 1, 0, "", func(e *event) { e.Status.Generation = 2 }},
		{"missed rotation", ruleChain, kindOffline, 1, 0, "", func(e *event) { e.Kind, e.Status.Generation = kindRotating, 2 }},
		{"order at a revoked device", ruleRevoked, kindOffline, 1, 0, "", func(e *event) { e.Kind, e.Time = kindRevoked, -time.Second }},
		{"synchronized too early", ruleSynchronized, kindStatus, 1, 1, "", func(e *event) { e.Status.OrderCount = 2 }},
		{"missing superseded flag", ruleFlags, kindFinalLog, 1, 1, "", func(e *event) { e.Log[0].Superseded = false }},
		{"unproven expiry", ruleFlags, kindFinalLog, 1, 1, "", func(e *event) { e.Log[1].Expired = true }},
		{"acknowledged order again", ruleConsumer, kindAcknowledged, 1, 1, "open", func(e *event) { e.Entry.ID = "close" }},
		{"repeated attempt 1", ruleConsumer, kindAcknowledged, 1, 1, "open", func(e *event) { e.Kind = kindHanded }},
		{"order skipped by the archive", ruleConsumer, kindHanded, 0, 0, "open", removeEvent},
		{"current order skipped", ruleSkipped, kindHanded, 0, 0, "close", removeEvent},
		{"current order skipped after an empty disk", ruleSkipped, kindHanded, 1, 1, "close", removeEvent},
		{"command skipped on an intact disk", ruleSkipped, kindHanded, 0, 0, "siren", removeEvent},
		{"live order late at the consumer", ruleArrival, kindHanded, 1, 0, "close", func(e *event) { e.Time += time.Millisecond }},
		{"catch-up late at the consumer", ruleArrival, kindHanded, 1, 1, "close", func(e *event) { e.Time += time.Millisecond }},
		{"older order after a later one", ruleReverted, kindHanded, 1, 0, "siren", func(e *event) { e.Entry = entry{ID: "open", Subject: "intake", Attempt: 1} }},
		{"older order after an empty disk", ruleReverted, kindHanded, 1, 1, "open", func(e *event) { e.Detail = actuatorConsumer }},
		{"order flagged as superseded", ruleStale, kindHanded, 1, 0, "open", func(e *event) { e.Detail = actuatorConsumer }},
		{"order with a successor in the log", ruleStale, kindHanded, 1, 0, "close", func(e *event) {
			e.Entry, e.RequestedAt = entry{ID: "open", Subject: "intake", Attempt: 1}, e.Time+1
		}},
		{"order flagged as expired", ruleExpired, kindHanded, 1, 0, "close", func(e *event) { e.Entry.Expired = true }},
		{"expired order without the flag", ruleExpired, kindSigned, 0, 0, "siren", func(e *event) { e.Entry.ExpiresAt = e.WallTime.Add(34 * time.Second) }},
		{"held order", ruleConsumer, kindHanded, 1, 0, "close", func(e *event) { e.Entry.Held = "unsealed" }},
		{"one-shot command after an empty disk", ruleRepeated, kindHanded, 1, 1, "siren", func(e *event) { e.Detail = actuatorConsumer }},
		{"applied command as a retry", ruleRepeated, kindHanded, 1, 1, "siren", func(e *event) { e.Detail, e.Entry.Attempt = actuatorConsumer, 2 }},
		{"confirmation with one other copy", ruleConfirmed, kindPublished, 0, 0, "", func(e *event) { e.WallTime = e.WallTime.Add(-time.Millisecond) }},
		{"confirmed order lost", ruleConfirmed, kindFollowed, 1, 1, "open", removeEvent},
		{"healthy with an open snapshot", ruleSynchronized, kindStatus, 1, 1, "", func(e *event) { e.Status.SnapshotOpen, e.Status.Healthy = true, true }},
		{"synchronized while recovering", ruleSynchronized, kindStatus, 1, 1, "", func(e *event) { e.Status.Recovering = true }},
		{"synchronized behind the witnesses on an intact disk", ruleSynchronized, kindStatus, 1, 0, "", func(e *event) {
			e.RequestedAt, e.Status.OrderCount = 42*time.Second, 2
		}},
		{"healthy with a problem", ruleHealthy, kindStatus, 0, 0, "", func(e *event) { e.Status.Problems = []problem{{"command_skipped"}} }},
		{"disk problem without a fault", ruleHealthy, kindStatus, 1, 0, "", func(e *event) {
			e.Status.Healthy, e.Status.Problems = false, []problem{{problemDiskWriteFailed}}
		}},
		{"order whose successor every source held", ruleStale, kindHanded, 1, 1, "close", func(e *event) {
			e.Entry = entry{ID: "open", Subject: "intake", Attempt: 1}
		}},
		{"pruned without a cap", ruleDurable, kindFinalLog, 1, 1, "", func(e *event) { e.Log[0].Unavailable = unavailablePruned }},
		{"executed command reported as skipped", ruleEffect, kindSurveyed, 1, 1, "siren", func(e *event) { e.Detail = "skipped" }},
		{"skip reported as stored", ruleReported, kindSurveyed, 1, 1, "siren", func(e *event) { e.Detail = "stored" }},
		{"superseded without a successor in the survey", ruleReported, kindSurveyed, 1, 1, "siren", func(e *event) { e.Entry.ID, e.Detail = "open", "superseded" }},
		{"cancelled without a tombstone", ruleReported, kindSurveyed, 1, 1, "siren", func(e *event) { e.Detail = "cancelled" }},
		{"skip without a reason", ruleReported, kindSurveyed, 1, 1, "siren", func(e *event) { e.Reason = "" }},
		{"skip with exit status 0", ruleReported, kindSurveyed, 1, 1, "siren", func(e *event) { e.ExitStatus = 0 }},
		{"old one-shot command without the flag", ruleBacklog, kindHanded, 1, 1, "siren", func(e *event) { e.Detail, e.Entry.Recovered = actuatorConsumer, false }},
		{"fenced one-shot command", ruleBacklog, kindHanded, 1, 0, "siren", func(e *event) { e.Entry.Recovered = true }},
		{"other version", ruleAuthentic, kindFollowed, 1, 0, "", func(e *event) { e.Entry.Version++ }},
		{"raised version without known orders", ruleRank, kindSigned, 0, 0, "siren", func(e *event) { e.Entry.Version++ }},
		{"order drafted below a known one", ruleRank, kindOffline, 1, 0, "", func(e *event) {
			e.Kind, e.RequestedAt, e.Entry = kindSigned, e.Time, entry{ID: "low", Subject: "intake", Generation: 1, IsInformed: true}
		}},
		{"tombstone at the actuator", ruleConsumer, kindSigned, 0, 0, "close", func(e *event) { e.Entry.Tombstone = true }},
		{"unacknowledged command again", ruleRepeated, kindAcknowledged, 1, 0, "siren", func(e *event) { e.Kind, e.Entry.Attempt = kindHanded, 2 }},
		{"order of unknown expiry", ruleExpired, kindHanded, 1, 0, "close", func(e *event) { e.Entry.ExpiryUnknown = true }},
		{"skipped order reported as applied", ruleReported, kindSurveyed, 1, 1, "siren", func(e *event) { e.Entry.ID, e.Detail = "open", "applied" }},
		{"intermediate order of the backlog", ruleBacklog, kindHanded, 1, 1, "open", func(e *event) { e.Detail, e.Entry.Superseded = actuatorConsumer, false }},
		{"holder reported as unconfirmed", ruleCoverage, kindSurveyed, 1, 1, "", func(e *event) { e.Detail = "unconfirmed" }},
		{"confirmation without the order", ruleCoverage, kindSurveyed, 1, 1, "", func(e *event) { e.Entry.ID = "lost" }},
		{"crash", ruleRunning, kindOffline, 1, 0, "", func(e *event) { e.Kind = kindCrashed }},
	} {
		t.Run(m.name, func(t *testing.T) {
			events := buildValidHistory()
			for index, observed := range slices.Backward(events) {
				if observed.Kind == m.kind && observed.Peer == m.peer && observed.Disk == m.disk && (m.id == "" || observed.Entry.ID == m.id) {
					m.mutate(&events[index])
					break
				}
			}
			if found := checkHistory(events).violations; !slices.ContainsFunc(found, func(v violation) bool { return v.rule == m.rule }) {
				t.Errorf("violations %+v, expected one of rule %q", found, m.rule)
			}
		})
	}
}

// Peer 3 starts on an empty disk at 100 s, has the order in its log at 112 s, and stays recovering.
// The order is a command, unless it was signed at setpointSeconds.
func TestRecoveryIsExcusedOnlyByItsWitnesses(t *testing.T) {
	const station, setpointSeconds = witnessCount, 90
	command := entry{ID: "siren", Sequence: 1, Generation: 1, OneShot: true, Targeted: true, Attempt: 1}
	createEvent := func(seconds int, kind eventKind, peer int) event {
		created := event{Time: time.Duration(seconds) * time.Second, Kind: kind, Peer: peer, Entry: command, Detail: actuatorConsumer}
		if peer == station && seconds >= 100 {
			created.Disk = 1
		}
		return created
	}
	handOut := func(seconds int) []event { return []event{createEvent(seconds, kindHanded, station)} }
	interruptWitnesses := func(peers ...int) (events []event) {
		for _, peer := range peers {
			events = append(events, createEvent(101, kindOffline, peer), createEvent(150, kindOnline, peer))
		}
		return events
	}
	for _, testCase := range []struct {
		name        string
		signedAt    int
		heldAt      [witnessCount]int
		extraEvents []event
		expected    []string
	}{
		{"skipped", 105, [...]int{111, 111, 111}, nil, []string{ruleArrival}},
		{"signed just after the start", 104, [...]int{111, 111, 111}, nil, nil},
		{"handed out at the deadline", 105, [...]int{111, 111, 111}, handOut(141), nil},
		{"handed out late", 105, [...]int{111, 111, 111}, handOut(142), []string{ruleArrival}},
		{"one witness away, late", setpointSeconds, [...]int{111, 111, 151}, slices.Concat(interruptWitnesses(2), handOut(142)), []string{ruleArrival}},
		{"two witnesses away", setpointSeconds, [...]int{111, 151, 151}, slices.Concat(interruptWitnesses(1, 2), handOut(270)), nil},
		{"two witnesses away, late", setpointSeconds, [...]int{111, 151, 151}, slices.Concat(interruptWitnesses(1, 2), handOut(271)), []string{ruleArrival}},
		{"two witnesses away, skipped", setpointSeconds, [...]int{111, 151, 151}, interruptWitnesses(1, 2), []string{ruleArrival}},
		{"two witnesses away, new command", 105, [...]int{111, 151, 151}, slices.Concat(interruptWitnesses(1, 2), handOut(142)), []string{ruleArrival}},
		{"repeated, one witness lacked it", 98, [...]int{99, 99, 101}, slices.Concat(handOut(99), handOut(113)), []string{ruleRepeated}},
		{"repeated, two witnesses lacked it", 98, [...]int{99, 101, 101}, slices.Concat(handOut(99), handOut(113)), []string{ruleRepeated}},
	} {
		events := []event{
			createEvent(testCase.signedAt, kindSigned, 0), createEvent(100, kindStarted, station), createEvent(100, kindOnline, station),
			createEvent(100, kindResumed, station), createEvent(112, kindFollowed, station),
		}
		for peer, heldAt := range testCase.heldAt {
			events = append(events, createEvent(0, kindStarted, peer), createEvent(0, kindOnline, peer), createEvent(heldAt, kindFollowed, peer), createEvent(heldAt, kindHanded, peer))
		}
		events = append(events, testCase.extraEvents...)
		for index := range events {
			events[index].Entry.OneShot = testCase.signedAt != setpointSeconds
		}
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
		found := checkHistory(events).violations
		if !slices.EqualFunc(found, testCase.expected, func(v violation, rule string) bool { return v.rule == rule }) {
			t.Errorf("%s: violations %+v, expected the rules %q", testCase.name, found, testCase.expected)
		}
	}
}

// At 9.6 kbit/s, the rule for slow links drains 600 bytes/s. Peer 1 has that link and is online from 100 s.
func TestSlowLinkDeadlineIsExtendedOnlyToTheEndOfTheBusyPeriod(t *testing.T) {
	type publication struct{ seconds, payloadSize int }
	for _, testCase := range []struct {
		name string
		// publications are deliveries at the control room. The last one is due at peer 1 at deadlineSeconds.
		publications    []publication
		deadlineSeconds int
	}{
		{"short busy period", []publication{{200, 5700}}, 230},
		{"large order", []publication{{200, 29700}}, 250},
		{"large order behind another", []publication{{200, 29700}, {210, 5700}}, 260},
		{"large order after the busy period", []publication{{200, 29700}, {251, 5700}}, 281},
		{"small order behind a large one", []publication{{200, 29700}, {210, maxSmallPayloadSize}}, 240},
		{"small backlog", []publication{{0, 300}}, 220},
		{"large backlog", []publication{{0, 89700}, {0, 300}}, 251},
	} {
		for _, delay := range []time.Duration{-time.Millisecond, time.Millisecond} {
			events := []event{
				{Kind: kindSlowLink, Peer: 1, DownlinkKbit: 9.6},
				{Kind: kindOnline},
				{Kind: kindOnline, Peer: 1, Time: 100 * time.Second},
				{Kind: kindOnline, Peer: 2, Time: 100 * time.Second},
			}
			for index, published := range testCase.publications {
				order := entry{ID: strconv.Itoa(index), Sequence: index + 1, PayloadSize: published.payloadSize, OneShot: true, Attempt: 1}
				heldAt := time.Duration(published.seconds) * time.Second
				deliveredAt := max(heldAt, 101*time.Second)
				events = append(events, event{Kind: kindSigned, Entry: order}, event{Kind: kindFollowed, Entry: order, Time: heldAt},
					event{Kind: kindFollowed, Peer: 2, Entry: order, Time: deliveredAt})
				if index == len(testCase.publications)-1 {
					deliveredAt = time.Duration(testCase.deadlineSeconds)*time.Second + delay
				}
				events = append(events, event{Kind: kindFollowed, Peer: 1, Entry: order, Time: deliveredAt})
			}
			for _, observed := range events {
				if observed.Kind == kindFollowed {
					observed.Kind, observed.Detail = kindHanded, actuatorConsumer
					events = append(events, observed)
				}
			}
			if found := checkHistory(events).violations; (len(found) > 0) != (delay > 0) {
				t.Errorf("%s, delivered %s after the deadline: violations %+v", testCase.name, delay, found)
			}
		}
	}
}

// Peer 1 is synchronized at 320 s without one order of its backlog, and the test learns at 321 s that a rotation omitted it.
func TestUnsealedOrderIsExcusedFromItsRotationOn(t *testing.T) {
	for rotationSeconds, isExcused := range map[time.Duration]bool{319: true, 321: false} {
		events := append(buildValidHistory(),
			event{Time: rotationSeconds * time.Second, Kind: kindRotating, Status: peerStatus{Generation: 2}},
			event{Time: 321 * time.Second, Kind: kindUnsealed, Entry: entry{ID: "open"}})
		events[slices.IndexFunc(events, func(e event) bool { return e.Kind == kindStatus && e.Disk == 1 })].Status.OrderCount--
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
		found := checkHistory(events).violations
		if slices.ContainsFunc(found, func(v violation) bool { return v.rule == ruleSynchronized }) == isExcused {
			t.Errorf("rotation at %d s: violations %+v, expected one of rule %q: %t", rotationSeconds, found, ruleSynchronized, !isExcused)
		}
	}
}

func requireViolation(t *testing.T, events []event, rule string) {
	t.Helper()
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
	if found := checkHistory(events).violations; !slices.ContainsFunc(found, func(v violation) bool { return v.rule == rule }) {
		t.Errorf("violations %+v, expected one of rule %q", found, rule)
	}
}

// Peer 2 has only a pruned entry from 39 to 41 s, and the order is confirmed at 40 s.
func TestPrunedEntryIsNoCopy(t *testing.T) {
	events := buildValidHistory()
	pruned := events[0].Entry
	pruned.Unavailable = unavailablePruned
	for _, at := range []time.Duration{39 * time.Second, 41 * time.Second} {
		events = append(events, event{Kind: kindLog, Peer: 2, Time: at, WallTime: events[0].WallTime.Add(at), Log: []entry{pruned}})
	}
	requireViolation(t, events, ruleConfirmed)
}

func TestFullDiskThatKeepsAnOrderOutMustBeReported(t *testing.T) {
	requireViolation(t, append(buildValidHistory(),
		event{Kind: kindOffline, Peer: 2, Time: 500 * time.Second, Detail: faultFullDisk},
		event{Kind: kindStatus, Peer: 2, Time: 531 * time.Second, RequestedAt: 531 * time.Second, Status: peerStatus{Generation: 1, OrderCount: 2, Healthy: true}},
	), ruleHealthy)
}

// Peer 0 stores the order at 10 s, peer 2 at 11 s, and peer 1 at 40 s.
func TestCappedPeerMayPruneOnlyAnOrderThatHasSpread(t *testing.T) {
	for at, hasSpread := range map[time.Duration]bool{10500 * time.Millisecond: false, 20 * time.Second: false, 50 * time.Second: true} {
		events := buildValidHistory()
		log := slices.Clone(events[slices.IndexFunc(events, func(e event) bool { return e.Kind == kindFinalLog })].Log)
		log[0].Unavailable = unavailablePruned
		events = append(events, event{Kind: kindDiskCap}, event{Kind: kindLog, Time: at, WallTime: events[0].WallTime.Add(at), Log: log})
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
		found := checkHistory(events).violations
		if slices.ContainsFunc(found, func(v violation) bool { return v.rule == ruleDurable }) == hasSpread {
			t.Errorf("pruned at %v: violations %+v, expected one of rule %q: %t", at, found, ruleDurable, !hasSpread)
		}
	}
}
