package promises

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"
)

// buildValidHistory has a control room and a station, whose disk is emptied at 200 s.
func buildValidHistory() []event {
	issuedAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	log := []entry{
		{ID: "open", Subject: "intake", IssuedAt: issuedAt, Superseded: true},
		{ID: "close", Subject: "intake", IssuedAt: issuedAt.Add(time.Second)},
		{ID: "siren", Subject: "siren", IssuedAt: issuedAt, OneShot: true},
	}
	var events []event
	addEvent := func(seconds int, observed event) {
		observed.Time = time.Duration(seconds) * time.Second
		events = append(events, observed)
	}
	for index := range log {
		log[index].Sequence, log[index].Cursor, log[index].Generation, log[index].Targeted = index+1, log[index].ID, 1, true
		addEvent(0, event{Kind: kindSigned, Entry: log[index]})
	}
	addDisk := func(peer, disk, onlineAt, deliveredAt int, logKind eventKind, actuated ...string) {
		addEvent(onlineAt, event{Kind: kindOnline, Peer: peer, Disk: disk})
		addEvent(onlineAt, event{Kind: kindResumed, Peer: peer, Disk: disk})
		held := slices.Clone(log)
		for index := range held {
			held[index].Recovered = disk > 0
			addEvent(deliveredAt, event{Kind: kindFollowed, Peer: peer, Disk: disk, Entry: held[index]})
			for _, name := range []string{archiveConsumer, actuatorConsumer} {
				if handed := held[index]; name == archiveConsumer || slices.Contains(actuated, handed.ID) {
					handed.Attempt = 1
					addEvent(deliveredAt, event{Kind: kindHanded, Peer: peer, Disk: disk, Entry: handed, Detail: name})
					addEvent(deliveredAt, event{Kind: kindAcknowledged, Peer: peer, Disk: disk, Entry: handed, Detail: name})
				}
			}
		}
		addEvent(deliveredAt, event{Kind: kindStatus, Peer: peer, Disk: disk, Status: peerStatus{Generation: 1, OrderCount: len(log), Synchronized: true}})
		addEvent(deliveredAt+100, event{Kind: logKind, Peer: peer, Disk: disk, Log: held})
	}
	addEvent(10, event{Kind: kindPublished, Entry: log[0], HTTPStatus: http.StatusOK, Status: peerStatus{Generation: 1}})
	addEvent(11, event{Kind: kindReplayed, Entry: log[0], HTTPStatus: http.StatusOK, Duplicate: true})
	addEvent(11, event{Kind: kindForged, HTTPStatus: http.StatusUnprocessableEntity})
	addDisk(0, 0, 0, 10, kindFinalLog, "close", "siren")
	addDisk(1, 0, 0, 40, kindLog, "close", "siren")
	addEvent(199, event{Kind: kindOffline, Peer: 1})
	addEvent(199, event{Kind: kindCursorRefused, Peer: 1, Disk: 1})
	addDisk(1, 1, 200, 320, kindFinalLog, "close")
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
		{"current order skipped", ruleActuator, kindHanded, 0, 0, "close", removeEvent},
		{"older order after a later one", ruleActuator, kindHanded, 1, 0, "siren", func(e *event) { e.Entry = entry{ID: "open", Subject: "intake", Attempt: 1} }},
		{"one-shot command after an empty disk", ruleOneShot, kindHanded, 1, 1, "siren", func(e *event) { e.Detail = actuatorConsumer }},
		{"old one-shot command without the flag", ruleBacklog, kindHanded, 1, 1, "siren", func(e *event) { e.Detail, e.Entry.Recovered = actuatorConsumer, false }},
		{"recovered one-shot command", ruleBacklog, kindHanded, 1, 0, "siren", func(e *event) { e.Entry.Recovered = true }},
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

// Peer 1 starts on an empty disk at 100 s and is still recovering. Peers 2 and 3 are its other neighbors.
func TestSkippedNewCommandIsAViolationOutsideTheDocumentedLimits(t *testing.T) {
	command := entry{ID: "siren", Sequence: 1, Generation: 1, OneShot: true, Recovered: true}
	createEvent := func(seconds int, kind eventKind, peer int) event {
		return event{Time: time.Duration(seconds) * time.Second, Kind: kind, Peer: peer, Entry: command, Detail: actuatorConsumer,
			Status: peerStatus{Generation: 1, Synchronized: true}, Log: []entry{command}}
	}
	rotation := event{Time: 111 * time.Second, Kind: kindRotating, Status: peerStatus{Generation: 2}}
	interruptPeer := func(peer, offlineAt, onlineAt int) []event {
		return []event{createEvent(offlineAt, kindOffline, peer), createEvent(onlineAt, kindOnline, peer)}
	}
	for _, testCase := range []struct {
		name        string
		signedAt    int // the command arrives at 112 s
		extraEvents []event
		isViolation bool
	}{
		{"skipped", 105, nil, true},
		{"handed out at the deadline", 105, []event{createEvent(172, kindHanded, 1)}, false},
		{"handed out late", 105, []event{createEvent(173, kindHanded, 1)}, true},
		{"signed just after the start", 104, nil, false},
		{"generation superseded", 105, []event{rotation}, false},
		{"restart during the polls", 105, append(interruptPeer(1, 141, 150), createEvent(149, kindResumed, 1)), false},
		{"restart after the polls", 105, append(interruptPeer(1, 142, 150), createEvent(149, kindResumed, 1)), true},
		{"partition during the polls", 105, interruptPeer(1, 113, 150), true},
		{"one neighbor returned", 105, interruptPeer(2, 101, 110), true},
		{"two neighbors returned", 105, slices.Concat(interruptPeer(2, 101, 110), interruptPeer(3, 101, 110)), false},
		{"two neighbors returned, handed out late", 105, slices.Concat(interruptPeer(2, 101, 110), interruptPeer(3, 101, 110), []event{createEvent(173, kindHanded, 1)}), true},
		{"two neighbors returned after recovery", 105, slices.Concat(interruptPeer(2, 101, 110), interruptPeer(3, 101, 110), []event{createEvent(102, kindStatus, 1)}), true},
	} {
		events := []event{createEvent(100, kindOnline, 1), createEvent(100, kindResumed, 1), createEvent(testCase.signedAt, kindSigned, 0),
			createEvent(112, kindFollowed, 1), createEvent(300, kindLog, 1)}
		for _, peer := range []int{0, 2, 3} {
			events = append(events, createEvent(0, kindOnline, peer), createEvent(1, kindStatus, peer), createEvent(111, kindFollowed, peer))
		}
		events = append(events, testCase.extraEvents...)
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
		found := checkHistory(events).violations
		if slices.ContainsFunc(found, func(v violation) bool { return v.rule == ruleLive }) != testCase.isViolation {
			t.Errorf("%s: violations %+v, expected one of rule %q: %t", testCase.name, found, ruleLive, testCase.isViolation)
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
				order := entry{ID: strconv.Itoa(index), Sequence: index + 1, PayloadSize: published.payloadSize}
				heldAt := time.Duration(published.seconds) * time.Second
				deliveredAt := max(heldAt, 101*time.Second)
				events = append(events, event{Kind: kindSigned, Entry: order}, event{Kind: kindFollowed, Entry: order, Time: heldAt},
					event{Kind: kindFollowed, Peer: 2, Entry: order, Time: deliveredAt})
				if index == len(testCase.publications)-1 {
					deliveredAt = time.Duration(testCase.deadlineSeconds)*time.Second + delay
				}
				events = append(events, event{Kind: kindFollowed, Peer: 1, Entry: order, Time: deliveredAt})
			}
			if found := checkHistory(events).violations; (len(found) > 0) != (delay > 0) {
				t.Errorf("%s, delivered %s after the deadline: violations %+v", testCase.name, delay, found)
			}
		}
	}
}
