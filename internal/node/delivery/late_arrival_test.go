package delivery

import (
	"fmt"
	"testing"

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
