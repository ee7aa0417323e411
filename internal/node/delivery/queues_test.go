package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func TestRecentOrderOvertakesOldOnes(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	recovered := newOrder("recovered", record.Header{IssuedAt: 99})
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, recovered)
	d.deliverOrders(recovered, newOrder("old", record.Header{IssuedAt: 84}), newOrder("old command", record.Header{OneShot: true}),
		newOrder("newest", record.Header{IssuedAt: 100}), newOrder("recent", record.Header{IssuedAt: 85}))
	d.expectPayloads("valve", "newest", "recent", "old", "old command", "recovered")
}

func TestRecentOrderOvertakesOrdersThatWereQueuedAsRecent(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	first, second := newOrder("first", record.Header{}), newOrder("second", record.Header{})
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldClock}, first, second)
	d.deliverOrders(first, second)
	d.expectPayloads("valve")
	d.setAssessment(eligibility.Assessment{}, first, second)
	d.expectAttempt("first", 1)
	d.acknowledge(first, client.ResultApplied)
	d.deliverOrders(newOrder("new", record.Header{IssuedAt: 100}))
	d.expectPayloads("valve", "new", "second")
}

func TestOvertakingReordersNeitherSubjectNorCommands(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.openConsumer("archive", client.ConsumerOptions{IncludeSuperseded: true, Subjects: []string{"gate"}})
	d.deliverOrders(newOrder("unrelated", record.Header{}),
		newOrder("pump 40%", record.Header{Subject: "pump", IssuedAt: 1}),
		newOrder("pump +10%", record.Header{Subject: "pump", IssuedAt: 2, OneShot: true}),
		newOrder("gate open", record.Header{Subject: "gate", IssuedAt: 3}),
		newOrder("gate +10%", record.Header{Subject: "gate", IssuedAt: 4, OneShot: true}),
		newOrder("flush", record.Header{IssuedAt: 5, OneShot: true}),
		newOrder("gate close", record.Header{Subject: "gate", IssuedAt: 100}),
		newOrder("siren", record.Header{IssuedAt: 101, OneShot: true}))
	d.expectPayloads("valve", "pump 40%", "pump +10%", "gate +10%", "gate close", "flush", "siren", "unrelated")
	d.expectPayloads("archive", "gate open", "gate +10%", "gate close")
}

func TestBusySubjectDelaysOnlyItsOrdersAndTheCommandsBehindThem(t *testing.T) {
	d, stop, siren := newDeviceWithConsumer(t), newPumpCommand("stop", 0), newOrder("siren", record.Header{IssuedAt: 2})
	d.deliverOrders(stop, newOrder("dose", record.Header{IssuedAt: 1, OneShot: true}), siren)
	d.expectAttempt("stop", 1)
	d.acknowledge(stop, client.ResultUnstarted)
	for _, expected := range []string{"siren", ""} {
		delivery, isFound, err := d.consumers.TakeNext("valve", 0, "pump")
		if requireSuccess(t, err); string(delivery.Payload) != expected {
			t.Fatalf("received %q, expected %q", delivery.Payload, expected)
		} else if isFound {
			d.acknowledge(siren, client.ResultApplied)
		}
	}
	d.expectAttempt("stop", 1)
	d.expectPayloads("valve", "stop", "dose")
}
