package delivery

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func (d *device) deliverOldCommands(count int) {
	for index := range count {
		d.deliverOrders(newOrder(fmt.Sprint("dose ", index), record.Header{Subject: "dose", IssuedAt: int64(index), OneShot: true}))
	}
}

func TestLateArrivalBehindABacklogCostsFewAssessments(t *testing.T) {
	const backlogCount = 100
	d := newDeviceWithConsumer(t)
	d.deliverOldCommands(backlogCount)
	d.deliverOrders(newPumpSetpoint("speed", 1001), newPumpCommand("prime", 1000))
	assess, assessmentCount := d.log.config.Assess, 0
	d.log.config.Assess = func(id record.OrderID, targets []string) eligibility.Assessment {
		assessmentCount++
		return assess(id, targets)
	}
	var expected []string
	for index := range backlogCount {
		expected = append(expected, fmt.Sprint("dose ", index))
	}
	d.expectPayloads("valve", append(expected, "prime", "speed")...)
	if limit := 20 * backlogCount; assessmentCount > limit {
		t.Errorf("%d assessments for %d orders, expected at most %d", assessmentCount, backlogCount, limit)
	}
}

func TestLateCommandDoesNotOvertakeOneThatWaitsForItsSubject(t *testing.T) {
	d, running := newDeviceWithConsumer(t), newOrder("position", record.Header{Subject: "valve"})
	d.deliverOrders(running)
	d.expectAttempt("position", 1)
	d.acknowledge(running, client.ResultRunning)
	d.deliverOrders(newOrder("open valve", record.Header{Subject: "valve", IssuedAt: 1, OneShot: true}), newPumpSetpoint("speed", 3), newPumpCommand("start", 2),
		newOrder("notice", record.Header{IssuedAt: 4}))
	d.expectPayloads("valve", "notice")
	d.acknowledge(running, client.ResultApplied)
	d.expectPayloads("valve", "open valve", "start", "speed")
}

func TestNewSetpointOvertakesTheBacklogOfANewCommand(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newOrder("new dose", record.Header{Subject: "dose", IssuedAt: 1000, OneShot: true}))
	d.deliverOldCommands(3)
	d.deliverOrders(newOrder("close", record.Header{Subject: "gate", IssuedAt: 1001}))
	d.expectPayloads("valve", "close", "dose 0", "dose 1", "dose 2", "new dose")
}

func TestNewSetpointWaitsForNoBacklogBehindItsQueuedPredecessor(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOldCommands(2)
	d.deliverOrders(newOrder("open", record.Header{Subject: "gate"}), newOrder("new dose", record.Header{Subject: "dose", IssuedAt: 1000, OneShot: true}))
	d.expectAttempt("dose 0", 1)
	d.deliverOrders(newOrder("close", record.Header{Subject: "gate", IssuedAt: 1001}))
	d.expectPayloads("valve", "dose 0", "close", "dose 1", "new dose")
}

// No hook counts comparisons, so this compares times. Quadratic growth is a factor of 900.
func TestSkippedLateArrivalsCostAboutLinearTime(t *testing.T) {
	measureHandout := func(skippedCount int) time.Duration {
		var storage memoryStorage
		consumers := storage.startConsumers(t, Config{})
		for index := range skippedCount + 1 {
			entry := newEntry(skippedCount+1-index, "dose")
			if entry.OneShot = true; index > 0 {
				entry.ExpiresAt = -1 << 40
			}
			storage.appendEntry(entry)
		}
		shortest := time.Hour
		for range 5 {
			startTime := time.Now()
			delivery, _, err := consumers.TakeNext("valve", 0)
			shortest = min(shortest, time.Since(startTime))
			requireSuccess(t, errors.Join(err, consumers.WithdrawDelivery("valve", delivery)))
		}
		return shortest
	}
	if small, large := measureHandout(200), measureHandout(6000); large > 250*small {
		t.Errorf("a handout takes %s with 200 skipped orders and %s with 6,000, expected a factor of at most 250", small, large)
	}
}
