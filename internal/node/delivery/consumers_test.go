package delivery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestConsumerOptionsSelectOrders(t *testing.T) {
	d := newDevice(t)
	d.deliverOrders(
		newOrder("superseded", record.Header{Subject: "intake/1"}),
		newOrder("expired", record.Header{Subject: "intake/2", ExpiresAt: 1}),
		newOrder("current", record.Header{Subject: "intake/1", IssuedAt: 10}),
		newOrder("for pumps", record.Header{TargetGroups: []string{"pumps"}}),
		newOrder("for others", record.Header{TargetGroups: []string{"tablets"}}),
	)
	for index, test := range []struct {
		options  client.ConsumerOptions
		expected []string
	}{
		{client.ConsumerOptions{}, []string{"current", "for pumps"}},
		{client.ConsumerOptions{Subjects: []string{"x", "intake/*"}}, []string{"current"}},
		{client.ConsumerOptions{Groups: []string{"valves"}}, []string{"current"}},
		{client.ConsumerOptions{IncludeSuperseded: true}, []string{"superseded", "current", "for pumps"}},
		{client.ConsumerOptions{IncludeExpired: true}, []string{"expired", "current", "for pumps"}},
		{client.ConsumerOptions{StartAtEnd: true}, nil},
	} {
		d.openConsumer(fmt.Sprint(index), test.options)
		d.expectPayloads(fmt.Sprint(index), test.expected...)
	}
}

func TestOrderForAnotherGroupMakesNoConsumerSkip(t *testing.T) {
	d := newDevice(t)
	d.deliverOrders(
		newOrder("stop pumps", record.Header{Subject: "flood", TargetGroups: []string{"pumps"}}),
		newOrder("close valves", record.Header{Subject: "flood", IssuedAt: 1, TargetGroups: []string{"valves"}}),
		newOrder("notify crews", record.Header{Subject: "flood", IssuedAt: 2, TargetGroups: []string{"tablets"}}),
	)
	d.openConsumer("default", client.ConsumerOptions{})
	d.expectPayloads("default", "close valves")
	// The valves' order targets the device, but this consumer would never see it.
	d.openConsumer("pumps", client.ConsumerOptions{Groups: []string{"pumps"}})
	d.expectPayloads("pumps", "stop pumps")
	d.deliverOrders(newOrder("by name", record.Header{TargetGroups: []string{"DEVICE:station"}}))
	d.expectPayloads("pumps", "by name")
}

func TestUnacknowledgedOrderReturnsAsRetryAlsoAfterRestart(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("open", record.Header{Subject: "intake"}), newOrder("second", record.Header{}))
	d.expectAttempt("open", 1)
	d.expectAttempt("open", 2)
	d.restart(func() {})
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
	d.expectAttempt("open", 3)

	d.deliverOrders(newOrder("close", record.Header{Subject: "intake", IssuedAt: 1}))
	d.expectAttempt("second", 1) // The outstanding order is now superseded.
	d.expectPayloads("valve", "second", "close")
	d.restart(func() {})
	d.expectPayloads("valve")
}

func TestConsumerSurvivesWipedLog(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("a", record.Header{}), newOrder("b", record.Header{}))
	d.expectPayloads("valve", "a", "b")
	d.restart(func() { requireSuccess(t, os.RemoveAll(filepath.Join(d.directory, store.LogDirectoryName))) })
	fresh := newOrder("c", record.Header{})
	d.deliverOrders(fresh) // It reuses sequence number 1.
	d.expectOutcome(fresh, eligibility.OutcomePending, "valve")
	d.restart(func() {})
	d.expectPayloads("valve", "c")
}

// Known failure: a consumer was behind when the backup was made, so after the restore it repeats old commands.
func TestOrdersUnreadInBackupAreRecoveredBacklog(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("siren", record.Header{OneShot: true}), newOrder("open", record.Header{Subject: "intake"}), newOrder("pump", record.Header{}))
	backup := t.TempDir()
	requireSuccess(t, os.CopyFS(backup, os.DirFS(d.directory)))
	d.expectPayloads("valve", "siren", "open", "pump")
	d.restart(func() {
		requireSuccess(t, os.RemoveAll(d.directory))
		requireSuccess(t, os.CopyFS(d.directory, os.DirFS(backup)))
	})
	successor := newOrder("close", record.Header{Subject: "intake", IssuedAt: 1})
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, successor)
	d.deliverOrders(successor)
	d.restart(func() {})
	d.expectAttempt("pump", 2)
	d.deliverOrders(newOrder("horn", record.Header{OneShot: true}))
	d.expectPayloads("valve", "pump", "horn", "close")
}

func TestDamagedOrderIsDeferredUntilRepaired(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	damaged := newOrder("close the intake", record.Header{Subject: "intake"})
	d.deliverOrders(damaged, newOrder("next", record.Header{}))
	d.corruptPayload("close the intake")
	d.expectPayloads("valve", "next")
	d.deliverOrders(damaged)
	d.expectAttempt("close the intake", 1)
}

func TestAttemptCountSurvivesDamageAndRepair(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	damaged := newOrder("close the intake", record.Header{Subject: "intake"})
	d.deliverOrders(damaged, newOrder("next", record.Header{}))
	d.expectAttempt("close the intake", 1)
	d.expectAttempt("close the intake", 2)
	d.corruptPayload("close the intake")
	d.expectPayloads("valve", "next")
	d.restart(func() {})
	d.deliverOrders(damaged)
	d.expectAttempt("close the intake", 3)
}

func TestResultsAreDurableAndFailureWins(t *testing.T) {
	d := newDevice(t)
	order := newOrder("close", record.Header{})
	d.deliverOrders(order)
	acknowledge := func(name string, result client.Result, reason string, expected eligibility.Outcome, expectedReason string) {
		t.Helper()
		d.openConsumer(name, client.ConsumerOptions{})
		d.takeNext(name)
		requireSuccess(t, d.consumers.Acknowledge(name, 0, client.Acknowledgement{ID: order.ID.String(), Result: result, Reason: reason}))
		d.restart(func() {})
		d.expectOutcome(order, expected, expectedReason)
	}
	acknowledge("logger", client.ResultNone, "", eligibility.OutcomeStored, "")
	acknowledge("display", client.ResultApplied, "", eligibility.OutcomeApplied, "")
	acknowledge("valve", client.ResultFailed, "x"+strings.Repeat("é", 200), eligibility.OutcomeFailed, "valve: x"+strings.Repeat("é", 99))
	acknowledge("valve", client.ResultApplied, "", eligibility.OutcomeApplied, "")
	acknowledge("valve", client.ResultApplied, "", eligibility.OutcomeApplied, "")
	if status := d.consumers.List()[2]; status.AppliedCount != 1 || status.FailedCount != 1 {
		t.Errorf("status %+v, expected each result counted once", status)
	}
}

func TestResultsAreBounded(t *testing.T) {
	var state consumerState
	const lastSequence = 2*maxResultRanges + 2*maxReportCount
	for sequence := uint64(2); sequence <= 2*maxResultRanges; sequence += 2 {
		state.Applied.add(sequence)
	}
	for sequence := uint64(2*maxResultRanges - 1); sequence <= lastSequence; sequence++ {
		state.setResult(store.Entry{Sequence: sequence}, []client.Result{client.ResultApplied, client.ResultFailed}[sequence%2], "jammed")
	}
	if len(state.Applied) != maxResultRanges || len(state.Failures) != maxReportCount || state.ForgottenThrough != 2*maxReportCount || !state.Applied.contains(lastSequence) {
		t.Errorf("%d ranges, %d failures, forgotten through %d", len(state.Applied), len(state.Failures), state.ForgottenThrough)
	}
}

func TestSecondProcessReplacesFirst(t *testing.T) {
	d := newDevice(t)
	first := d.openConsumer("valve", client.ConsumerOptions{})
	waitResult := make(chan error)
	go func() {
		_, _, err := d.consumers.Next(t.Context(), "valve", first.Epoch)
		waitResult <- err
	}()
	d.openConsumer("valve", client.ConsumerOptions{})
	if err := <-waitResult; !client.HasCode(err, client.CodeConsumerReplaced) {
		t.Errorf("error %v, expected %s", err, client.CodeConsumerReplaced)
	}
}

func TestInvalidConsumerRequestsNameTheCause(t *testing.T) {
	d := newDevice(t)
	order := newOrder("close", record.Header{})
	d.deliverOrders(order)
	open := func(name string, groups ...string) error {
		_, err := d.consumers.Open(name, client.ConsumerOptions{Groups: groups})
		return err
	}
	acknowledge := func(id string, result client.Result) error {
		return d.consumers.Acknowledge("0", 0, client.Acknowledgement{ID: id, Result: result})
	}
	for index := range maxConsumerCount {
		requireSuccess(t, open(fmt.Sprint(index)))
	}
	for expected, err := range map[string]error{
		"lowercase letters":       open("../x"),
		`group "pump" is not one`: open("0", "pump"),
		"64 consumers":            open("extra"),
		"has not been handed":     acknowledge(order.ID.String(), client.ResultApplied),
		`result is "done"`:        acknowledge(order.ID.String(), "done"),
		"not in this peer's log":  acknowledge(network.NewOrder("x", credentials.Epoch, nil).ID.String(), ""),
		`"absent" does not exist`: d.consumers.Delete("absent"),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected it to contain %q", err, expected)
		}
	}
	requireSuccess(t, d.consumers.Delete("0"))
	d.restart(func() {})
	requireSuccess(t, open("extra"))
}
