package delivery

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Regression: an order that only a reservation counted as handed out was reported as reversed.
func TestReservedOrderThatIsSkippedIsNotReversed(t *testing.T) {
	d, slow := newDeviceWithConsumer(t), newPumpSetpoint("slow", 1)
	d.deliverOrders(slow)
	d.restart(func() {})
	d.deliverOrders(newPumpCommand("prime", 0))
	d.expectAttempt("prime", 1)
	d.setAssessment(eligibility.Assessment{PendingSuccessor: record.OrderID{1}}, slow)
	d.expectPayloads("valve", "prime")
	d.expectOutcome(slow, eligibility.OutcomeSkipped, ReasonSuperseded)
}

func TestRestoreRepeatsSetpointThatAnotherGroupMayHaveReplaced(t *testing.T) {
	for _, isInBackup := range []bool{false, true} {
		d, other := newDeviceWithConsumer(t), newPumpSetpoint("open", 1, "south")
		if d.deliverOrders(newPumpSetpoint("close", 0, "pumps"), newOrder("notice", record.Header{})); isInBackup {
			d.deliverOrders(other)
		}
		d.expectPayloads("valve", "close", "notice")
		d.createBackup()()
		d.deliverOrders(newOrder("new", record.Header{Subject: "notice", IssuedAt: 2, TargetGroups: []string{"south"}}))
		if d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, other); !isInBackup {
			d.deliverOrders(other)
		}
		d.expectPayloads("valve", "close")
		d.restart(func() {})
		d.expectPayloads("valve")
	}
}

func TestNewNameRunsNoCommandAfterALaterInheritedOne(t *testing.T) {
	d, run := newDevice(t), newPumpCommand("run", 0, "pumps")
	d.openConsumer("valve", client.ConsumerOptions{Groups: []string{"valves"}})
	d.deliverOrders(run, newPumpCommand("stop", 1))
	d.expectPayloads("valve", "stop")
	requireSuccess(t, d.consumers.Delete("valve"))
	d.openConsumer("renamed", client.ConsumerOptions{})
	d.expectPayloads("renamed")
	d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByOrder)
}

func TestOrderThatCrashesItsConsumerIsReportedAndBlocksNoOther(t *testing.T) {
	for _, result := range []client.Result{client.ResultApplied, client.ResultDismissed} {
		d, order := newDeviceWithConsumer(t), newOrder("crash", record.Header{})
		d.deliverOrders(order, newOrder("close", record.Header{}))
		for attempt := range uint32(3) {
			d.expectProblems()
			d.expectAttempt("crash", attempt+1)
			d.openConsumer("valve", client.ConsumerOptions{})
		}
		d.expectProblems(client.ProblemOrderFailed)
		if result == client.ResultDismissed {
			d.acknowledge(order, result)
			d.expectPayloads("valve", "close")
		} else {
			d.expectPayloads("valve", "close", "crash")
		}
		d.expectProblems()
	}
}

func TestStartAtEndReportsOrdersSinceDeletionOfEarlierName(t *testing.T) {
	d, order := newDeviceWithConsumer(t), newPumpSetpoint("close", 1)
	d.openConsumer("display", client.ConsumerOptions{})
	requireSuccess(t, d.consumers.Delete("valve"))
	d.deliverOrders(order)
	d.expectPayloads("display", "close")
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
	d.expectOutcome(order, eligibility.OutcomeSkipped, ReasonStartedAtEnd)
	d.acknowledge(order, client.ResultDismissed)
	d.openConsumer("logger", client.ConsumerOptions{StartAtEnd: true})
	d.expectOutcome(order, eligibility.OutcomeApplied, "")
}

func TestExpiredOrderToEveryDeviceStaysStoredWithoutConsumer(t *testing.T) {
	d := newDevice(t)
	broadcast, targeted := newOrder("siren", record.Header{OneShot: true, ExpiresAt: 1}), newOrder("dose", record.Header{ExpiresAt: 1, TargetGroups: []string{"pumps"}})
	d.deliverOrders(broadcast, targeted, newOrder("notice", record.Header{IssuedAt: 60}))
	d.expectOutcome(broadcast, eligibility.OutcomeStored, client.ReasonNoConsumer)
	d.expectOutcome(targeted, eligibility.OutcomeSkipped, ReasonExpired)
}

// Regression: the result of a setpoint that a command had followed ended a daemon without consumers.
func TestEverySequenceHasResultsWithoutConsumer(t *testing.T) {
	const orderCount = 3
	headers := []record.Header{{}, {OneShot: true}, {TargetGroups: []string{"pumps"}}, {OneShot: true, TargetGroups: []string{"elsewhere"}}}
	for combination := range len(headers) * len(headers) * len(headers) {
		for _, direction := range []int{1, -1} {
			d := newDevice(t)
			var orders []credentials.Order
			for index, remainder := 0, combination; index < orderCount; index, remainder = index+1, remainder/len(headers) {
				header := headers[remainder%len(headers)]
				header.Subject, header.IssuedAt = "intake", int64(orderCount+direction*index)
				orders = append(orders, newOrder(fmt.Sprint(index), header))
				d.deliverOrders(orders[index])
			}
			for index, order := range orders {
				if outcome, reason := d.consumers.FindResult(order.ID, d.log.config.Assess); outcome != eligibility.OutcomeStored && outcome != eligibility.OutcomeSkipped {
					t.Errorf("combination %d, direction %d, order %d: outcome %d with reason %q, expected stored or skipped", combination, direction, index, outcome, reason)
				}
			}
		}
	}
}
