package delivery

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// checkNextPayload takes the next order of the consumer "valve". An empty expected means that there is none.
func (d *device) checkNextPayload(expected string) error {
	if payload := string(d.takeNext("valve").Payload); payload != expected {
		return fmt.Errorf("received %q, expected %q", payload, expected)
	}
	return nil
}

func TestRetryStartsWithinMaximumBackoffBesideRunningRetries(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	for index := range runningRetryLimit + 1 {
		order := newOrder("open", record.Header{Subject: fmt.Sprint(index)})
		d.deliverOrders(order)
		d.expectAttempt("open", 1)
		d.acknowledge(order, client.ResultFailed)
		if d.now += maxBackoff; index < runningRetryLimit {
			d.expectAttempt("open", 2)
			d.acknowledge(order, client.ResultRunning)
		}
	}
	knownbug.ExpectFailure(t, "C12", d.checkNextPayload("open"))
}

func TestLostConsumerGetsCurrentOrderAfterReopeningPeriod(t *testing.T) {
	d := newDevice(t)
	d.log.config.HasLostState = true
	d.deliverOrders(newOrder("close", record.Header{}))
	d.now += reopeningPeriod
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
	knownbug.ExpectFailure(t, "C15", d.checkNextPayload("close"))
}

func TestReturnToEarlierNameRepeatsNoCommand(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.openConsumer("renamed", client.ConsumerOptions{})
	d.deliverOrders(newOrder("dose", record.Header{OneShot: true}))
	d.expectPayloads("renamed", "dose")
	d.openConsumer("valve", client.ConsumerOptions{})
	knownbug.ExpectFailure(t, "Q11", d.checkNextPayload(""))
}

func TestLateCommandDoesNotFollowALaterSetpoint(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("close", record.Header{Subject: "valve", IssuedAt: 1}))
	d.expectPayloads("valve", "close")
	d.deliverOrders(newOrder("open", record.Header{Subject: "valve", OneShot: true}))
	knownbug.ExpectFailure(t, "U12", d.checkNextPayload(""))
}

func TestSetpointFollowsCommandOfFastDraftingClock(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpCommand("stop", 4)) // It was drafted at minute 0.
	d.expectPayloads("valve", "stop")
	d.deliverOrders(newPumpSetpoint("run", 1))
	knownbug.ExpectFailure(t, "Q23", d.checkNextPayload("run"))
}

func TestWipedStationUndoesNoCommandOfAFormerGroup(t *testing.T) {
	d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1, "flood") // The lost disk was in that group.
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, run, stop)
	d.deliverOrders(run, stop)
	knownbug.ExpectFailure(t, "G47", d.checkNextPayload(""))
}
