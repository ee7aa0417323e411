package observer

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// buildPlan returns two orders, at 0 s and 0.5 s, that enter at peer 0.
func buildPlan(t *testing.T, otherPeerCount int, durationSeconds float64) *scenario.Plan {
	t.Helper()
	description := scenario.New("test", durationSeconds)
	description.Groups = []scenario.Group{scenario.NewGroup("entry", 1, scenario.NewLink(9000, 9000, 1))}
	description.Groups[0].SeedCount = 1
	if otherPeerCount > 0 {
		description.Groups = append(description.Groups, scenario.NewGroup("other", otherPeerCount, scenario.NewLink(9000, 9000, 1)))
	}
	description.Events = []scenario.Event{scenario.NewPublishEvent(0, "entry", 120, scenario.NewStream(2, 256))}
	plan, err := scenario.Expand(description)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestJudgeAcceptsValidHistoriesAndDetectsEachViolation(t *testing.T) {
	plan := buildPlan(t, 1, 300)
	orders := workload.New(plan, credentials.Epoch).Orders
	newEvent := func(kind EventKind, peerIndex int, seconds float64) Event {
		return Event{Kind: kind, PeerIndex: peerIndex, At: scenario.ConvertSeconds(seconds)}
	}
	newOrderEvent := func(kind EventKind, peerIndex int, seconds float64, sequence uint64, orderIndex int) Event {
		result := newEvent(kind, peerIndex, seconds)
		result.Sequence, result.ID, result.PayloadHash = sequence, orders[orderIndex].ID.String(), orders[orderIndex].PayloadHash
		return result
	}
	readBoth := func(peerIndex int, seconds float64) []Event {
		return []Event{newOrderEvent(KindRead, peerIndex, seconds, 1, 0), newOrderEvent(KindRead, peerIndex, seconds, 2, 1)}
	}
	restart := func(peerIndex int, seconds float64, isNewDisk bool, log ...Event) []Event {
		started := newEvent(KindStarted, peerIndex, seconds)
		started.IsNewDisk = isNewDisk
		return slices.Concat([]Event{started}, log, []Event{newEvent(KindLoaded, peerIndex, seconds)})
	}
	frame := slices.Concat(restart(0, -5, true), restart(1, -5, true), []Event{
		newOrderEvent(KindConfirmed, 0, 0.1, 0, 0), newOrderEvent(KindConfirmed, 0, 0.6, 0, 1), newEvent(KindFinished, 0, 300), newEvent(KindFinished, 1, 300),
	})
	delivered, tampered := slices.Concat(readBoth(0, 1), readBoth(1, 2)), readBoth(1, 2)
	tampered[0].PayloadHash[0]++
	for name, test := range map[string]struct {
		events   []Event
		outages  []Outage
		expected string
	}{
		"valid":             {events: slices.Concat(delivered, restart(1, 50, false, readBoth(1, 50)...)), expected: "PASSED"},
		"replaced disk":     {events: slices.Concat(delivered, restart(1, 50, true), readBoth(1, 60)), expected: "PASSED"},
		"never refilled":    {events: slices.Concat(delivered, restart(1, 50, true)), expected: "FAILED: 2 missed"},
		"late":              {events: slices.Concat(readBoth(0, 1), readBoth(1, 40)), expected: "FAILED: 2 missed"},
		"late after outage": {events: slices.Concat(readBoth(0, 1), readBoth(1, 40)), outages: []Outage{{[]int{1}, 0, 10}}, expected: "PASSED"},
		"lost delivery":     {events: slices.Concat(delivered, restart(1, 50, false, readBoth(1, 50)[0])), expected: "missed, 1 lost;"},
		"lost confirmation": {events: slices.Concat(restart(0, 0.7, false), delivered), expected: "missed, 2 lost;"},
		"repeated":          {events: append(slices.Clone(delivered), newOrderEvent(KindRead, 1, 3, 3, 0)), expected: "1 duplicate"},
		"tampered":          {events: slices.Concat(readBoth(0, 1), tampered), expected: "1 invalid"},
		"crashed":           {events: append(slices.Clone(delivered), newEvent(KindFailed, 1, 9)), expected: "peer 1 failed"},
		"incomplete":        {events: slices.Concat(delivered, restart(1, 301, false, readBoth(1, 301)...)), expected: "ends before the run"},
		"reordered": {
			events:   slices.Concat(delivered, restart(1, 50, false, newOrderEvent(KindRead, 1, 50, 1, 1), newOrderEvent(KindRead, 1, 50, 2, 0))),
			expected: "entry 1 of peer 1 had changed",
		},
	} {
		result, err := Judge(plan.Scenario, slices.Concat(frame, test.events), test.outages)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		outcome := result.DescribeVerdict() + "; " + strings.Join(result.Warnings, "; ")
		if !strings.Contains(outcome, test.expected) || result.Passed != (test.expected == "PASSED") {
			t.Errorf("%s: outcome is %q, expected %q", name, outcome, test.expected)
		}
	}
}

// cancellingWriter ends a run at its first confirmation, as a kill would.
type cancellingWriter struct {
	bytes.Buffer
	cancel context.CancelFunc
}

func (w *cancellingWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(KindConfirmed)) {
		w.cancel()
	}
	return w.Buffer.Write(line)
}

func TestRunContinuesAfterAKillAndAStepOfTheClock(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "quorumcast")
	if output, err := exec.Command("go", "build", "-o", executable, "marrowbasin.example/quorumcast/cmd/quorumcast").CombinedOutput(); err != nil {
		t.Fatalf("build: %v: %s", err, output)
	}
	// The first daemon answers only after both orders are due, as on a busy host.
	script := "#!/bin/sh\nmkdir \"$0.started\" 2> /dev/null && sleep 3\nexec \"${0%.sh}\" \"$@\"\n"
	executable += ".sh"
	if err := os.WriteFile(executable, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// A peer without neighbors compares chain heads for 10 s after each start. The run outlasts the deadline of 30 s.
	plan, history := buildPlan(t, 0, 32), &cancellingWriter{cancel: cancel}
	options := Options{
		Executable: executable, Directory: filepath.Join(t.TempDir(), "peer"), ListenAddress: "127.0.0.1:0",
		StartTime: time.Now().Add(2 * time.Second), History: history,
	}
	if err := Run(ctx, plan, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("first run: error %v, expected its cancellation", err)
	}
	var err error
	if options.Earlier, err = ReadHistory(bytes.NewReader(history.Bytes())); err != nil {
		t.Fatal(err)
	}
	options.StartTime = options.StartTime.Add(time.Hour)
	if err := Run(t.Context(), plan, options); err != nil {
		t.Fatal(err)
	}
	events, err := ReadHistory(history)
	if err != nil {
		t.Fatal(err)
	}
	if result, err := Judge(plan.Scenario, events, nil); err != nil || !result.Passed || len(result.Warnings) > 0 || result.Groups[0].Small.Count != 2 {
		t.Errorf("report %+v, error %v; expected a pass with 2 confirmed orders", result, err)
	}
}
