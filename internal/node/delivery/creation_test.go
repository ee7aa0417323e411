package delivery

import (
	"fmt"
	"os"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// createBackup copies the store, and returns a function that restarts the device on that copy.
func (d *device) createBackup() (restoreBackup func()) {
	backup := d.t.TempDir()
	requireSuccess(d.t, os.CopyFS(backup, os.DirFS(d.directory)))
	return func() {
		d.restart(func() {
			requireSuccess(d.t, os.RemoveAll(d.directory))
			requireSuccess(d.t, os.CopyFS(d.directory, os.DirFS(backup)))
		})
	}
}

func TestOrderThatWasRunningInBackupBlocksNoSuccessor(t *testing.T) {
	d, order := newDevice(t), newOrder("open", record.Header{Subject: "intake"})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(order)
	d.expectAttempt("open", 1)
	d.acknowledge(order, client.ResultRunning)
	restoreBackup := d.createBackup()
	d.acknowledge(order, client.ResultApplied)
	restoreBackup()
	d.deliverOrders(newOrder("close", record.Header{Subject: "intake", IssuedAt: 1}))
	d.expectPayloads("valve", "close")
}

func TestEpochIsNotReusedAfterDeletionRestoreOrWipe(t *testing.T) {
	d, usedEpochs := newDevice(t), map[uint64]bool{}
	expectNewEpoch := func(event string) {
		epoch := d.openConsumer("valve", client.ConsumerOptions{}).Epoch
		if usedEpochs[epoch] {
			t.Errorf("epoch %d is used again after the %s", epoch, event)
		}
		usedEpochs[epoch] = true
	}
	expectNewEpoch("creation")
	requireSuccess(t, d.consumers.Delete("valve"))
	d.restart(func() {})
	expectNewEpoch("deletion")
	restoreBackup := d.createBackup()
	expectNewEpoch("backup")
	restoreBackup()
	expectNewEpoch("restore")
	d.restart(func() { requireSuccess(t, os.RemoveAll(d.directory)) })
	d.log.config.HasLostState = true
	expectNewEpoch("wipe")
}

func TestStartAtEndIgnoresNoCurrentOrderAfterLostDisk(t *testing.T) {
	d, options := newDevice(t), client.ConsumerOptions{StartAtEnd: true}
	d.log.config.HasLostState = true
	d.deliverOrders(newOrder("close", record.Header{}), newOrder("siren", record.Header{OneShot: true}))
	d.openConsumer("valve", options)
	d.expectPayloads("valve", "close")
	d.expectProblems(client.ProblemCommandSkipped)

	d.now += reopeningPeriod
	d.openConsumer("valve", options)
	d.restart(func() { d.now = 0 })
	d.log.config.HasLostState = true
	d.openConsumer("monitor", options)
	d.expectPayloads("monitor")
}

func TestNewNameSkipsAndReportsCommandsThatAnotherWasHanded(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		d, dose := newDevice(t), newOrder("dose", record.Header{OneShot: true})
		d.openConsumer("valve", client.ConsumerOptions{})
		d.deliverOrders(dose, newOrder("level", record.Header{}))
		d.expectPayloads("valve", "dose", "level")
		d.deliverOrders(newOrder("interrupted", record.Header{OneShot: true}), newOrder("unread", record.Header{OneShot: true}))
		if d.expectAttempt("interrupted", 1); isDeleted {
			requireSuccess(t, d.consumers.Delete("valve"))
		}
		d.openConsumer("renamed", client.ConsumerOptions{OneShotRetry: client.OneShotRetryNever})
		d.restart(func() {})
		d.expectPayloads("renamed", "level", "unread")
		if d.expectProblems(client.ProblemCommandSkipped); !isDeleted {
			d.expectOutcome(dose, eligibility.OutcomeSkipped, ReasonInherited)
			requireSuccess(t, d.consumers.Acknowledge("renamed", 0, client.Acknowledgement{ID: dose.ID.String(), Result: client.ResultDismissed}))
			d.expectOutcome(dose, eligibility.OutcomeApplied, "")
		}
	}
}

func TestNewNameGetsCommandsOfConnectedConsumer(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("display", client.ConsumerOptions{})
	d.deliverOrders(newOrder("dose", record.Header{OneShot: true}))
	d.expectPayloads("display", "dose")
	d.consumers.recordRequest("display", 1)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.expectAttempt("dose", 1)
}

func TestTombstoneLimitNeitherSkipsNorRepeatsCommand(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("dose", record.Header{OneShot: true}), newOrder("level", record.Header{}))
	d.expectPayloads("valve", "dose", "level")
	requireSuccess(t, d.consumers.Delete("valve"))
	d.deliverOrders(newOrder("flush", record.Header{OneShot: true}))
	for index := range maxTombstoneCount {
		d.openConsumer(fmt.Sprint(index), client.ConsumerOptions{StartAtEnd: true})
		requireSuccess(t, d.consumers.Delete(fmt.Sprint(index)))
	}
	d.openConsumer("valve", client.ConsumerOptions{})
	d.expectAttempt("level", 2)
	d.expectPayloads("valve", "level", "flush")
}

func TestDeletedNameGetsCommandThatWasHeldAtItsDeletion(t *testing.T) {
	d, held := newDevice(t), newOrder("held", record.Header{OneShot: true})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldClock}, held)
	d.deliverOrders(held, newOrder("dose", record.Header{OneShot: true}))
	d.expectPayloads("valve", "dose")
	for range 2 {
		requireSuccess(t, d.consumers.Delete("valve"))
		d.openConsumer("valve", client.ConsumerOptions{})
	}
	d.setAssessment(eligibility.Assessment{}, held)
	d.expectAttempt("held", 1)
	d.expectPayloads("valve", "held")
}

func TestPeriodicConsumersEachGetEveryCommand(t *testing.T) {
	d := newDevice(t)
	for index := range 4 {
		var expected []string
		if index > 1 {
			expected = []string{fmt.Sprint("dose ", index)}
			d.deliverOrders(newOrder(expected[0], record.Header{OneShot: true}))
		}
		for _, name := range []string{"display", "valve"} {
			d.openConsumer(name, client.ConsumerOptions{})
			d.expectPayloads(name, expected...)
		}
	}
}

func TestStartAtEndReportsCurrentOrdersLongAfterLostDisk(t *testing.T) {
	d, order, options := newDevice(t), newOrder("close", record.Header{}), client.ConsumerOptions{StartAtEnd: true, Subjects: []string{"close"}}
	d.log.config.HasLostState = true
	d.deliverOrders(order, newOrder("other", record.Header{IssuedAt: 48 * 60}))
	d.now += reopeningPeriod
	d.openConsumer("valve", options)
	d.expectProblems(client.ProblemCommandSkipped)
	d.expectOutcome(order, eligibility.OutcomeSkipped, ReasonStartedAtEnd)
	d.acknowledge(order, client.ResultDismissed)
	d.expectProblems()
	requireSuccess(t, d.consumers.Delete("valve"))
	d.openConsumer("valve", options)
	d.expectProblems()
}

func TestUndeliveredCommandOfAnEarlierNameWithholdsNoSetpoint(t *testing.T) {
	for _, test := range []struct {
		name                     string
		isDeleted, isUndelivered bool
		expected                 []string
	}{
		{"gate", false, true, []string{"run"}}, {"gate", true, true, []string{"run"}}, {"valve", true, true, []string{"run"}},
		{"gate", true, false, nil}, {"valve", true, false, nil},
	} {
		d, stop := newDeviceWithConsumer(t), newPumpCommand("stop", 1)
		d.deliverOrders(newPumpSetpoint("run", 0), stop)
		for range 2 {
			requireSuccess(t, d.consumers.Acknowledge("valve", 0,
				client.Acknowledgement{ID: d.takeNext("valve").ID, Result: client.ResultFailed, Undelivered: test.isUndelivered}))
		}
		if test.isDeleted {
			requireSuccess(t, d.consumers.Delete("valve"))
		}
		d.restart(func() {})
		d.openConsumer(test.name, client.ConsumerOptions{})
		d.expectPayloads(test.name, test.expected...)
		if !d.consumers.states[test.name].Unresolved.contains(2) {
			t.Errorf("%+v: the command is not reported", test)
		}
	}
}
