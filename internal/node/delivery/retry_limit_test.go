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
