package delivery

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func (d *device) restartWithBaseRun(id uint32) {
	d.restart(func() {})
	d.log.config.GetBaseRunID = func() uint32 { return id }
}

func (d *device) detectRestore(baseRunID uint32) {
	d.log.SetRestoredBaseRunID(baseRunID)
	d.log.SetRestoreEpoch(7)
}

func TestCommandThatRanBeforeTheDetectionOfARestoreIsReported(t *testing.T) {
	d := newDeviceWithConsumer(t)
	old, repeated, live := newPumpCommand("old", 0), newPumpCommand("repeated", 1), newPumpCommand("live", 2)
	d.deliverOrders(old)
	d.expectPayloads("valve", "old")
	d.restartWithBaseRun(1)
	d.deliverOrders(repeated, live)
	d.expectPayloads("valve", "repeated", "live")
	d.restartWithBaseRun(1)
	d.expectProblems()
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, old, repeated)
	for range 2 {
		d.detectRestore(1)
		d.expectProblems(client.ProblemOrderSuspect)
		d.expectOutcome(old, eligibility.OutcomeApplied, "")
		d.expectOutcome(repeated, eligibility.OutcomeFailed, "valve: "+client.ReasonPossiblyRepeated)
		d.expectOutcome(live, eligibility.OutcomeApplied, "")
		d.restartWithBaseRun(2)
	}
	d.detectRestore(1)
	d.acknowledge(repeated, client.ResultDismissed)
	d.restartWithBaseRun(2)
	d.detectRestore(1)
	d.expectProblems()
	d.expectOutcome(repeated, eligibility.OutcomeApplied, "")
}

func TestRestoreThatIsDetectedInTimeMakesNoCommandSuspect(t *testing.T) {
	d, command := newDeviceWithConsumer(t), newPumpCommand("dose", 0)
	d.deliverOrders(command)
	d.expectPayloads("valve", "dose")
	d.restartWithBaseRun(1)
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, command)
	d.detectRestore(1)
	d.expectProblems()
}

func TestSetpointThatRanBeforeTheDetectionOfARestoreIsReportedToUndoACommand(t *testing.T) {
	d, command := newDeviceWithConsumer(t), newPumpCommand("close", 1)
	d.deliverOrders(newPumpSetpoint("open", 0))
	d.expectPayloads("valve", "open")
	d.detectRestore(0)
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, command)
	d.deliverOrders(command)
	d.expectPayloads("valve")
	d.expectOutcome(command, eligibility.OutcomeSkipped, ReasonUndone)
}

func TestOrderThatAClockCallsExpiredIsReportedUntilItIsResolved(t *testing.T) {
	answerAt := func(d *device, order credentials.Order, wallTime time.Duration) {
		d.now += 20 * time.Minute
		d.log.config.EstimateWallTime = func() (int64, bool) { return credentials.Epoch + wallTime.Milliseconds(), true }
		d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, order)
	}
	for name, test := range map[string]struct {
		change     func(*device, credentials.Order)
		isResolved bool
	}{
		"no answer":              {func(*device, credentials.Order) {}, false},
		"expired at the handout": {func(d *device, order credentials.Order) { answerAt(d, order, 31*time.Minute) }, false},
		"valid at the handout":   {func(d *device, order credentials.Order) { answerAt(d, order, 29*time.Minute) }, true},
		"still valid":            {func(d *device, order credentials.Order) { d.setAssessment(eligibility.Assessment{}, order) }, true},
		"dismissal":              {func(d *device, order credentials.Order) { d.acknowledge(order, client.ResultDismissed) }, true},
		"open snapshot": {func(d *device, order credentials.Order) {
			d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldSnapshotOpen}, order)
		}, false},
		"a day later": {func(d *device, _ credentials.Order) {
			d.deliverOrders(newOrder("other", record.Header{IssuedAt: 25 * 60, TargetGroups: []string{"tablets"}}))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeviceWithConsumer(t)
			order, valid := newOrder("open", record.Header{OneShot: true, ExpiresAt: 10}), newOrder("valid", record.Header{OneShot: true, ExpiresAt: 90})
			suspected := eligibility.Assessment{Expiry: eligibility.ExpiryUnknown, IsExpirySuspected: true}
			d.setAssessment(suspected, order)
			d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryUnknown}, valid)
			d.deliverOrders(order, valid)
			d.expectPayloads("valve", "open", "valid")
			d.expectOutcome(order, eligibility.OutcomeFailed, "valve: "+client.ReasonPossiblyExpired)
			d.expectOutcome(valid, eligibility.OutcomeApplied, "")
			test.change(d, order)
			d.expectPayloads("valve")
			d.restart(func() {})
			if d.setAssessment(suspected, order); test.isResolved {
				d.expectProblems()
			} else {
				d.expectProblems(client.ProblemOrderSuspect)
			}
		})
	}
}
