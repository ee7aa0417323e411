package delivery

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func TestFailureBeyondTheLimitOfRetriesIsFinalAndReported(t *testing.T) {
	d, order := newDevice(t), newOrder("level", record.Header{})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(order)
	d.expectAttempt("level", 1)
	for _, state := range d.consumers.copyStates() {
		for index := range uint64(maxRetryCount) {
			state.scheduleRetry(1000+index, 1000*time.Hour)
		}
	}
	d.acknowledge(order, client.ResultFailed)
	d.now += time.Hour
	d.expectPayloads("valve")
	d.expectOutcome(order, eligibility.OutcomeFailed, "valve: jammed")
	d.expectProblems(client.ProblemOrderFailed)
}

func TestBlockedCountOutlastsARestartAndIgnoresRepeatedRequests(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	d.deliverOrders(run)
	var expectedCount uint32
	for _, isBlocked := range []bool{true, false, true, false} {
		delivery := d.takeNext("valve")
		if delivery.Attempt == 0 || delivery.BlockedCount != expectedCount {
			t.Fatalf("attempt %d with blocked count %d, expected %d", delivery.Attempt, delivery.BlockedCount, expectedCount)
		}
		for range 2 {
			requireSuccess(t, d.consumers.Acknowledge("valve", 0, client.Acknowledgement{
				ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultFailed, Retry: true, Undelivered: true, Blocked: isBlocked,
			}))
		}
		if d.restart(func() {}); isBlocked {
			expectedCount++
		}
	}
	err := d.consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: run.ID.String(), Result: client.ResultFailed, Blocked: true})
	if !client.HasCode(err, client.CodeInvalidRequest) {
		t.Errorf("error %v, expected a refusal of blocked without undelivered", err)
	}
}
