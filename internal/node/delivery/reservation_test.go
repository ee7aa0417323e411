package delivery

import (
	"errors"
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func TestSetpointCostsOneWrite(t *testing.T) {
	const orderCount = 100
	for _, isLive := range []bool{false, true} {
		var storage memoryStorage
		var writeCount, markerSyncCount int
		consumers := storage.startConsumers(t, Config{})
		storage.onWrite, storage.onMarkerSync = func() { writeCount++ }, func() { markerSyncCount++ }
		for index := range orderCount {
			for number := len(storage.entries); number < 2*orderCount && (!isLive || number < 2*index+2); number++ {
				entry := newEntry(number, fmt.Sprint(number))
				entry.TargetGroups = [][]string{{"others"}, nil}[number%2]
				storage.appendEntry(entry)
			}
			delivery, _, err := consumers.TakeNext("valve", 0)
			if err != nil || delivery.Attempt != 1 || writeCount != index || markerSyncCount != map[bool]int{true: index + 1, false: 1}[isLive] {
				t.Fatalf("live %t, order %d: attempt %d, error %v, %d writes, %d marker syncs", isLive, index, delivery.Attempt, err, writeCount, markerSyncCount)
			}
			requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
		}
	}
}

func TestCrashRaisesOnlyTheAttemptOfTheReservedSetpoint(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{OneShotRetry: client.OneShotRetryNever})
	reserved, next, command := newOrder("reserved", record.Header{}), newOrder("next", record.Header{}), newOrder("command", record.Header{OneShot: true})
	d.deliverOrders(newOrder("untargeted", record.Header{TargetGroups: []string{"others"}}), reserved, next, command, newOrder("last", record.Header{}))
	d.expectAttempt("reserved", 1)
	d.restart(func() {})
	d.expectAttempt("reserved", 2)
	d.acknowledge(reserved, client.ResultApplied)
	d.expectAttempt("next", 1)
	d.restart(func() {})
	d.acknowledge(next, client.ResultRunning)
	d.acknowledge(next, client.ResultApplied)
	d.restart(func() {})
	d.openConsumer("valve", client.ConsumerOptions{OneShotRetry: client.OneShotRetryNever})
	d.expectAttempt("command", 1)
	d.acknowledge(command, client.ResultApplied)
	requireSuccess(t, d.consumers.ReleaseReservations())
	d.restart(func() {})
	d.expectAttempt("last", 1)
}

func TestReservedSetpointDoesNotOvertakeItsSubjectAfterCrash(t *testing.T) {
	d := newDevice(t)
	command := newOrder("open by 10%", record.Header{Subject: "gate", OneShot: true})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldClock}, command)
	d.deliverOrders(command)
	d.expectPayloads("valve")
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("close", record.Header{Subject: "gate", IssuedAt: 1}))
	d.restart(func() { clear(d.assessments) })
	d.expectPayloads("valve", "open by 10%", "close")
}

func TestFailedWriteInvalidatesReservation(t *testing.T) {
	var storage memoryStorage
	consumers := storage.startConsumers(t, Config{})
	storage.writeError = errors.New("directory sync failed")
	if consumers.ReleaseReservations() == nil {
		t.Fatal("the write succeeded, expected an error")
	}
	storage.writeError = nil
	storage.appendEntry(newEntry(1, "intake"))
	for expected := uint32(1); expected <= 2; expected++ {
		if delivery, _, err := consumers.TakeNext("valve", 0); err != nil || delivery.Attempt != expected {
			t.Fatalf("attempt %d, error %v, expected attempt %d", delivery.Attempt, err, expected)
		}
		consumers = storage.startConsumers(t, Config{})
	}
}

func TestAppliedSetpointDoesNotReturnAfterACrashAndAChangeOfGroups(t *testing.T) {
	for name, change := range map[string]func(*device){
		"consumer is down":            func(*device) {},
		"consumer skips":              func(d *device) { d.expectPayloads("valve") },
		"successor for the old group": func(d *device) { d.deliverOrders(newPumpSetpoint("fast", 2, "pumps")) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeviceWithConsumer(t)
			d.deliverOrders(newPumpSetpoint("run", 1))
			d.expectPayloads("valve", "run")
			d.deliverOrders(newPumpSetpoint("slow", 0))
			change(d)
			d.restartWithGroups("south")
			d.expectPayloads("valve")
		})
	}
}

func TestCorrectionDoesNotReturnAfterACrashThatFollowsAPostdatedOrder(t *testing.T) {
	d, postdated := newDeviceWithConsumer(t), newPumpSetpoint("run", 1000)
	discounts := map[record.OrderID]int64{postdated.ID: 999 * 60_000}
	d.deliverOrders(newPumpSetpoint("stop", 2))
	d.expectPayloads("valve", "stop")
	d.log.SetDiscounts(discounts)
	d.deliverOrders(postdated)
	d.expectPayloads("valve")
	d.restart(func() {})
	d.log.SetDiscounts(discounts)
	d.expectPayloads("valve")
}

func TestCrashRaisesTheAttemptOfACorrection(t *testing.T) {
	d, postdated := newDeviceWithConsumer(t), newPumpSetpoint("run", 1000)
	discounts := map[record.OrderID]int64{postdated.ID: 999 * 60_000}
	d.log.SetDiscounts(discounts)
	d.deliverOrders(postdated)
	d.expectPayloads("valve", "run")
	d.deliverOrders(newPumpSetpoint("stop", 2))
	d.expectAttempt("stop", 1)
	d.restart(func() {}) // The daemon also sets the discounts after LoadConsumers.
	d.log.SetDiscounts(discounts)
	d.expectAttempt("stop", 2)
}
