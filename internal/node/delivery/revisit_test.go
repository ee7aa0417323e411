package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func (d *device) restartWithGroups(groups ...string) {
	d.t.Helper()
	d.restart(func() { d.targets = append([]string{"DEVICE:station"}, groups...) })
}

func TestConsumerEndsAtCurrentOrderAfterEachChangeOfGroups(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	north := newOrder("boil", record.Header{Subject: "notice", IssuedAt: 1, TargetGroups: []string{"north"}})
	d.deliverOrders(newOrder("normal", record.Header{Subject: "notice"}), north, newOrder("unrelated", record.Header{}),
		newOrder("siren", record.Header{OneShot: true, TargetGroups: []string{"north"}}))
	d.expectPayloads("valve", "normal", "unrelated")
	for range 2 {
		d.restartWithGroups("north")
		d.expectOutcome(north, eligibility.OutcomePending, "valve")
		d.expectPayloads("valve", "boil")
		d.restartWithGroups("north", "pumps")
		d.expectPayloads("valve")
		d.restartWithGroups()
		d.expectAttempt("normal", 2)
		d.expectPayloads("valve", "normal")
		d.restartWithGroups("pumps")
		d.expectPayloads("valve")
	}
}

func TestConsumerGetsCurrentOrdersOfWidenedFilter(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"intake*"}, Groups: []string{"valves"}})
	d.deliverOrders(newOrder("gate", record.Header{}), newOrder("intake 1", record.Header{TargetGroups: []string{"pumps"}}), newOrder("intake 2", record.Header{}))
	d.expectPayloads("valve", "intake 2")
	d.openConsumer("valve", client.ConsumerOptions{})
	d.expectPayloads("valve", "gate", "intake 1")
}

func TestConsumerEndsAtCurrentOrderAfterEachPin(t *testing.T) {
	for _, wasApplied := range []bool{false, true} {
		d := newDevice(t)
		d.openConsumer("valve", client.ConsumerOptions{})
		if d.deliverOrders(newOrder("close", record.Header{Subject: "intake"})); wasApplied {
			d.expectPayloads("valve", "close")
		}
		forked := newOrder("open", record.Header{Subject: "intake", IssuedAt: 1})
		d.deliverOrders(forked)
		d.expectPayloads("valve", "open")
		d.log.SetAbandonedOrders([]record.OrderID{forked.ID})
		d.expectPayloads("valve", "close")
		d.restart(func() {})
		d.log.SetAbandonedOrders([]record.OrderID{forked.ID})
		d.expectPayloads("valve")
		d.log.SetAbandonedOrders(nil)
		d.expectPayloads("valve", "open")
	}
}

func TestSkipEndsIfPendingSuccessorIsRefusedButNotIfItIsForgotten(t *testing.T) {
	for isRefused, expected := range map[bool][]string{true: {"close"}, false: nil} {
		d, order := newDevice(t), newOrder("close", record.Header{})
		d.openConsumer("valve", client.ConsumerOptions{})
		d.setAssessment(eligibility.Assessment{PendingSuccessor: record.OrderID{1}}, order)
		d.deliverOrders(order)
		d.expectPayloads("valve")
		if d.restart(func() {}); isRefused {
			d.expectPayloads("valve")
		}
		d.setAssessment(eligibility.Assessment{}, order)
		d.expectPayloads("valve", expected...)
	}
}

func TestSetpointThatNamesDeviceIsHandedOutAfterUpgradeFromFirstRelease(t *testing.T) {
	d := newDevice(t)
	d.deliverOrders(newOrder("by name", record.Header{TargetGroups: []string{"DEVICE:station"}}), newOrder("applied", record.Header{}))
	d.log.config.LogEpoch = 0
	var err error
	d.consumers, err = LoadConsumers(d.log, map[string][]byte{"consumer.valve": []byte(`{"options":{},"epoch":1,"position":2}`)})
	requireSuccess(t, err)
	d.expectPayloads("valve", "by name")
}

func TestOrderThatWasSkippedForUnreadSuccessorIsHandedOutAfterPin(t *testing.T) {
	d, forked := newDevice(t), newOrder("open", record.Header{Subject: "intake", IssuedAt: 1})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("close", record.Header{Subject: "intake"}), newOrder("notice", record.Header{}), forked)
	d.expectAttempt("notice", 1)
	d.log.SetAbandonedOrders([]record.OrderID{forked.ID})
	d.expectPayloads("valve", "notice", "close")
}

func TestConsumerEndsAtCurrentOrderAfterAnyPathThroughGroups(t *testing.T) {
	d := newDevice(t)
	d.restartWithGroups("north", "flood")
	d.openConsumer("valve", client.ConsumerOptions{})
	for index, group := range []string{"north", "flood"} {
		d.deliverOrders(newOrder(group, record.Header{Subject: "intake", IssuedAt: int64(index), TargetGroups: []string{group}}))
		d.expectPayloads("valve", group)
	}
	lastPayload := "flood"
	for _, group := range []string{"maintenance", "north", "maintenance", "north", "flood", "maintenance", "flood", "north", "maintenance", "flood"} {
		if d.restartWithGroups(group); group == "maintenance" || group == lastPayload {
			d.expectPayloads("valve")
		} else {
			d.expectPayloads("valve", group)
			lastPayload = group
		}
		d.openConsumer("valve", client.ConsumerOptions{}) // Saves the view.
	}
}

func TestFailedSetpointIsRetriedAfterRejoiningItsGroup(t *testing.T) {
	d, order := newDevice(t), newOrder("close", record.Header{TargetGroups: []string{"valves"}})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(order)
	d.expectAttempt("close", 1)
	d.acknowledge(order, client.ResultFailed)
	d.restartWithGroups()
	d.expectPayloads("valve")
	d.openConsumer("valve", client.ConsumerOptions{})
	d.restartWithGroups("valves")
	d.expectPayloads("valve", "close")
}

func TestSetpointThatBecomesCurrentWaitsForCatchUp(t *testing.T) {
	for _, ending := range []string{"successor", "catch-up", "timeout"} {
		d, isCaughtUp := newDeviceWithConsumer(t), false
		d.deliverOrders(newPumpSetpoint("run", 0, "flood"))
		d.expectPayloads("valve")
		d.restartWithGroups("flood")
		d.log.config.IsCaughtUp = func() bool { return isCaughtUp }
		d.deliverOrders(newOrder("notice", record.Header{}))
		d.expectPayloads("valve", "notice")
		if deadline, exists := d.consumers.FindDeadline("valve"); !exists || deadline > d.now+catchUpPollInterval {
			t.Errorf("deadline %s, exists %t, expected one within %s", deadline, exists, catchUpPollInterval)
		}
		expected := "run"
		switch ending {
		case "successor":
			expected = "slow"
			d.deliverOrders(newPumpSetpoint(expected, 1, "flood"))
		case "catch-up":
			isCaughtUp = true
		case "timeout":
			d.now += catchUpTimeout
		}
		d.expectPayloads("valve", expected)
	}
}

func TestSkippedCorrectionIsHandedOutWhenADiscountGrows(t *testing.T) {
	d, postdated := newDevice(t), newOrder("open", record.Header{Subject: "intake", IssuedAt: 1000})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.log.SetDiscounts(map[record.OrderID]int64{postdated.ID: 900 * 60_000})
	d.deliverOrders(postdated, newOrder("close", record.Header{Subject: "intake", IssuedAt: 100}))
	d.expectPayloads("valve", "open")
	d.log.SetDiscounts(map[record.OrderID]int64{postdated.ID: 900*60_000 + 1})
	d.expectPayloads("valve", "close")
	d.log.SetDiscounts(map[record.OrderID]int64{postdated.ID: 900*60_000 + 2})
	d.expectPayloads("valve")
}

func TestPassedCommandStaysPassedIfViewChangesAfterCrash(t *testing.T) {
	for name, header := range map[string]record.Header{
		"group":  {Subject: "dose", OneShot: true, TargetGroups: []string{"south"}},
		"filter": {Subject: "siren", OneShot: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDevice(t)
			d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"dose"}})
			d.deliverOrders(newOrder("passed", header))
			d.expectPayloads("valve")
			d.restartWithGroups("south")
			d.openConsumer("valve", client.ConsumerOptions{})
			d.deliverOrders(newOrder("new", header))
			d.expectPayloads("valve", "new")
		})
	}
}
