package delivery

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func newPumpSetpoint(payload string, issuedAt int64, groups ...string) credentials.Order {
	return newOrder(payload, record.Header{Subject: "pump", IssuedAt: issuedAt, TargetGroups: groups})
}

func newPumpCommand(payload string, issuedAt int64, groups ...string) credentials.Order {
	return newOrder(payload, record.Header{Subject: "pump", IssuedAt: issuedAt, TargetGroups: groups, OneShot: true})
}

func newDeviceWithConsumer(t *testing.T) *device {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	return d
}

func TestOrdersOfSubjectAreHandedOutByIssueTime(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpCommand("stop", 2), newOrder("notice", record.Header{}), newPumpSetpoint("run", 1), newPumpCommand("prime", 0))
	d.expectPayloads("valve", "prime", "run", "stop", "notice")
	d.expectProblems()
}

func TestOrderWaitsForEarlierOneThatArrivedLaterAndHasShortHold(t *testing.T) {
	d, prime := newDeviceWithConsumer(t), newPumpCommand("prime", 0)
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldClock}, prime)
	d.deliverOrders(newPumpCommand("stop", 1), newOrder("siren", record.Header{IssuedAt: 2, OneShot: true}), prime, newOrder("notice", record.Header{}))
	d.expectPayloads("valve", "notice")
	d.setAssessment(eligibility.Assessment{}, prime)
	d.expectPayloads("valve", "prime", "stop", "siren")
}

func TestOrderThatAnEarlierOneFollowedIsReported(t *testing.T) {
	for _, orders := range [][2]credentials.Order{
		{newPumpSetpoint("later", 1), newPumpCommand("earlier", 0)},
		{newPumpCommand("later", 1), newPumpCommand("earlier", 0)},
	} {
		for _, isDismissed := range []bool{false, true} {
			d := newDeviceWithConsumer(t)
			d.deliverOrders(orders[0])
			d.expectPayloads("valve", "later")
			d.deliverOrders(orders[1])
			d.expectPayloads("valve", "earlier")
			d.restart(func() {})
			d.expectProblems(client.ProblemOrderReversed)
			if d.expectOutcome(orders[0], eligibility.OutcomeFailed, "valve: "+ReasonReversed); isDismissed {
				d.acknowledge(orders[0], client.ResultDismissed)
			} else {
				d.deliverOrders(newPumpCommand("latest", 2))
				d.expectPayloads("valve", "latest")
			}
			d.expectProblems()
			d.expectOutcome(orders[0], eligibility.OutcomeApplied, "")
		}
	}
}

func TestLateSetpointUndoesNoCommand(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	d.deliverOrders(newPumpCommand("stop", 1))
	d.expectPayloads("valve", "stop")
	d.deliverOrders(run)
	d.restart(func() {})
	d.expectPayloads("valve")
	d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	d.expectProblems(client.ProblemCommandSkipped)
}

func TestRetryUndoesNoLaterOrder(t *testing.T) {
	for _, orders := range [][2]credentials.Order{{newPumpSetpoint("run", 0), newPumpCommand("stop", 1)}, {newPumpCommand("run", 0), newPumpSetpoint("stop", 1)}} {
		d := newDevice(t)
		d.openConsumer("valve", client.ConsumerOptions{OneShotRetry: client.OneShotRetryAlways})
		d.deliverOrders(orders[0])
		d.expectAttempt("run", 1)
		d.acknowledge(orders[0], client.ResultFailed)
		d.deliverOrders(orders[1])
		d.expectPayloads("valve", "stop")
		d.now += maxBackoff
		d.expectPayloads("valve")
		d.expectProblems(client.ProblemOrderFailed)
	}
}

func TestSetpointOfRefusedSuccessorUndoesNoCommand(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	d.setAssessment(eligibility.Assessment{PendingSuccessor: record.OrderID{1}}, run)
	d.deliverOrders(run, newPumpCommand("stop", 1))
	d.expectPayloads("valve", "stop")
	d.setAssessment(eligibility.Assessment{}, run)
	d.expectPayloads("valve")
	d.expectProblems(client.ProblemCommandSkipped)
}

func TestRecoveredSetpointUndoesNoCommandAndIsReportedAtAnyAge(t *testing.T) {
	d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1)
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, run, stop)
	d.deliverOrders(run, stop, newOrder("notice", record.Header{IssuedAt: 48 * 60}))
	d.expectPayloads("valve", "notice")
	d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	d.expectProblems(client.ProblemCommandSkipped)
	d.deliverOrders(newPumpSetpoint("slow", 48*60))
	d.expectPayloads("valve", "slow")
	d.expectProblems()
}

func TestJoinedGroupUndoesNoCommandOfThatGroup(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpSetpoint("run", 0, "flood"), newPumpCommand("stop", 1, "flood"), newOrder("notice", record.Header{}))
	d.expectPayloads("valve", "notice")
	d.restartWithGroups("flood")
	d.expectPayloads("valve")
	d.expectProblems(client.ProblemCommandSkipped)
}

// Each command is handed out, and a subject that does not end at the latest order that the consumer got has a report.
func TestNoReversalIsSilentUnderRandomArrivals(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var storage memoryStorage
		var now time.Duration
		held, handed, last, latest := map[record.OrderID]bool{}, map[uint64]bool{}, map[string]store.Entry{}, map[string]store.Entry{}
		config := Config{Clock: func() time.Duration { return now }, Assess: func(id record.OrderID, _ []string) (assessment eligibility.Assessment) {
			if held[id] {
				assessment.Hold = []eligibility.Hold{eligibility.HoldClock, eligibility.HoldRepair}[id[0]%2]
			}
			return assessment
		}}
		consumers := storage.startConsumers(t, config)
		consumeOrder := func(result client.Result) {
			now += time.Second
			delivery, isFound, err := consumers.TakeNext("valve", 0)
			if requireSuccess(t, err); !isFound {
				return
			}
			entry := storage.entries[delivery.Sequence-1]
			if previous := last[entry.Subject]; (handed[entry.Sequence] || !entry.OneShot) && previous.IssuedAt > entry.IssuedAt {
				t.Fatalf("seed %d: entry %d is a setpoint or a repetition after the later entry %d", seed, entry.Sequence, previous.Sequence)
			}
			if handed[entry.Sequence], last[entry.Subject] = true, entry; entry.IssuedAt > latest[entry.Subject].IssuedAt {
				latest[entry.Subject] = entry
			}
			requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: result, Retry: result == client.ResultFailed}))
		}
		for _, number := range random.Perm(12) {
			entry := newEntry(number+1, fmt.Sprint(random.IntN(2)))
			entry.OneShot, held[entry.ID] = random.IntN(2) == 0, random.IntN(5) == 0
			storage.appendEntry(entry)
			for range random.IntN(3) {
				consumeOrder([]client.Result{client.ResultFailed, client.ResultApplied, client.ResultApplied}[random.IntN(3)])
			}
			if random.IntN(5) == 0 {
				consumers = storage.startConsumers(t, config)
			}
		}
		clear(held)
		consumers.Wake()
		for range 50 {
			consumeOrder(client.ResultApplied)
		}
		isReported := map[string]bool{}
		for _, unresolved := range consumers.List()[0].Unresolved {
			isReported[unresolved.Subject] = true
		}
		for _, entry := range storage.entries {
			if subject := entry.Subject; entry.OneShot && !handed[entry.Sequence] || last[subject].ID != latest[subject].ID && !isReported[subject] {
				t.Fatalf("seed %d: entry %d was handed out: %t; its subject ends at %d, and the latest is %d", seed, entry.Sequence, handed[entry.Sequence], last[subject].Sequence, latest[subject].Sequence)
			}
		}
	}
}

func TestSetpointOfLaterGenerationFollowsCommandWhateverItsIssueTime(t *testing.T) {
	var storage memoryStorage
	consumers, command, setpoint := storage.startConsumers(t, Config{}), newEntry(2, "pump"), newEntry(1, "pump")
	command.OneShot, setpoint.Generation = true, 2
	for _, entry := range []store.Entry{command, setpoint} {
		storage.appendEntry(entry)
		delivery, _, err := consumers.TakeNext("valve", 0)
		if requireSuccess(t, err); delivery.ID != entry.ID.String() {
			t.Fatalf("received order %q, expected %s", delivery.ID, entry.ID)
		}
		requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
	}
}

func TestReasonOfSkippedSetpointOutlastsReportLimit(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	orders := []credentials.Order{run}
	for index := range maxReportCount {
		orders = append(orders, newPumpCommand(fmt.Sprint(index), 1))
	}
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, orders...)
	d.deliverOrders(orders...)
	d.expectPayloads("valve")
	d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
}

func TestUndeliveredCommandEndsNoRetry(t *testing.T) {
	for _, isFirstAttempt := range []bool{false, true} {
		d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1)
		d.deliverOrders(run, stop)
		d.expectAttempt("run", 1)
		d.acknowledge(run, client.ResultFailed)
		if d.expectAttempt("stop", 1); !isFirstAttempt {
			d.expectAttempt("stop", 2)
		}
		requireSuccess(t, d.consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: stop.ID.String(), Result: client.ResultFailed, Undelivered: true}))
		if d.restart(func() {}); isFirstAttempt {
			d.expectPayloads("valve", "run")
		}
		d.expectPayloads("valve")
	}
}

// Regression: the times of arrival took part in the ranking, so a step of the clock or a fast drafting clock reversed two orders.
func TestTimeOfArrivalReversesNoOrders(t *testing.T) {
	d, stop := newDeviceWithConsumer(t), newPumpCommand("stop", 4)
	d.log.config.EstimateWallTime = func() (int64, bool) { return credentials.Epoch + 10*time.Minute.Milliseconds(), true }
	_, err := d.store.Append(time.Now().Add(-10*time.Minute), []store.Order{{Order: stop.Verified, Payload: stop.Payload}})
	requireSuccess(t, err)
	d.expectPayloads("valve", "stop")
	d.deliverOrders(newPumpSetpoint("run", 3))
	d.expectPayloads("valve")
}

func TestLateCommandOvertakesNoEarlierCommand(t *testing.T) {
	for _, later := range []credentials.Order{newPumpSetpoint("later", 2), newPumpCommand("later", 2)} {
		d := newDeviceWithConsumer(t)
		d.deliverOrders(later, newOrder("open", record.Header{OneShot: true}), newPumpCommand("start", 1))
		d.expectPayloads("valve", "open", "start", "later")
	}
}

func TestCommandEndsWaitOfItsSetpointForCatchUp(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpSetpoint("speed", 0, "flood"))
	d.expectPayloads("valve")
	d.restartWithGroups("flood")
	d.log.config.IsCaughtUp = func() bool { return false }
	d.expectPayloads("valve")
	d.deliverOrders(newPumpCommand("start", 1))
	d.expectPayloads("valve", "speed", "start")
}

func TestNewOrderWithLateArrivalOvertakesBacklog(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newOrder("backlog", record.Header{}), newPumpCommand("stop", 60), newPumpSetpoint("run", 0))
	d.expectPayloads("valve", "run", "stop", "backlog")
}

// Whatever the sequence of the log, every order is handed out, and none before one for which mustPrecede holds.
func TestUnreadOrdersKeepTheirSequenceUnderRandomPermutations(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var storage memoryStorage
		consumers, hasSetpoint := storage.startConsumers(t, Config{}), map[string]bool{}
		for _, number := range random.Perm(8) {
			entry := newEntry(number+1, fmt.Sprint(random.IntN(3)))
			entry.IssuedAt *= 4 * time.Minute.Milliseconds() // The orders span two priorities.
			entry.OneShot = hasSetpoint[entry.Subject] || random.IntN(4) > 0
			hasSetpoint[entry.Subject] = hasSetpoint[entry.Subject] || !entry.OneShot
			storage.appendEntry(entry)
		}
		var handed []store.Entry
		for range storage.entries {
			delivery, isFound, err := consumers.TakeNext("valve", 0)
			if requireSuccess(t, err); !isFound {
				t.Fatalf("seed %d: %d of %d orders were handed out", seed, len(handed), len(storage.entries))
			}
			entry := storage.entries[delivery.Sequence-1]
			for _, other := range handed {
				if entry.IssuedAt < other.IssuedAt && (entry.Subject == other.Subject || entry.OneShot && other.OneShot && entry.Sequence < other.Sequence) {
					t.Fatalf("seed %d: entry %d overtook entry %d", seed, other.Sequence, entry.Sequence)
				}
			}
			handed = append(handed, entry)
			requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
		}
	}
}

func TestLateSetpointUndoesNoInterruptedCommandThatHasExpired(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	d.deliverOrders(newOrder("stop", record.Header{Subject: "pump", IssuedAt: 1, ExpiresAt: 2, OneShot: true}))
	d.expectAttempt("stop", 1)
	d.deliverOrders(newOrder("notice", record.Header{IssuedAt: 10}))
	d.expectPayloads("valve", "notice")
	d.restart(func() {})
	d.deliverOrders(run)
	d.expectPayloads("valve")
	d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
}

func TestUndeliveredCommandEndsNoRetryBeyondTheReportLimit(t *testing.T) {
	d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1)
	orders := []credentials.Order{run, stop}
	for index := range maxReportCount {
		orders = append(orders, newOrder(fmt.Sprint(index), record.Header{}))
	}
	d.deliverOrders(orders...)
	for index, order := range orders {
		d.expectAttempt(string(order.Payload), 1)
		requireSuccess(t, d.consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: order.ID.String(), Result: client.ResultFailed, Retry: index == 0, Undelivered: true}))
	}
	d.restart(func() {})
	d.expectPayloads("valve", "run")
}

func TestUndeliveredCountOfAnOlderStateIsKept(t *testing.T) {
	state := newConsumerState()
	state.Position, state.Failed, state.Failures = 2, sequenceSet{{1, 2}}, []report{{Sequence: 1, UndeliveredCount: 1}, {Sequence: 2, UndeliveredCount: 2}}
	state.deferEntry(2, 2)
	if state.upgradeUndeliveredCounts(); !state.isUndelivered(1) || !state.isUndelivered(2) {
		t.Errorf("results %+v, expected two undelivered entries", state.results)
	}
}

func TestDueRetryPrecedesALaterOrderOfItsSubjectOnce(t *testing.T) {
	for _, result := range []client.Result{client.ResultApplied, client.ResultFailed} {
		d, speed := newDeviceWithConsumer(t), newPumpSetpoint("speed", 0)
		d.deliverOrders(speed, newPumpCommand("start", 1))
		d.expectAttempt("speed", 1)
		d.acknowledge(speed, client.ResultFailed)
		d.now += maxBackoff
		d.expectAttempt("speed", 2)
		d.acknowledge(speed, result)
		d.now += maxBackoff
		d.expectPayloads("valve", "start")
	}
}

func TestReversalOutlastsALaterOrderThatHadNoEffect(t *testing.T) {
	for _, acknowledgement := range []client.Acknowledgement{{Result: client.ResultFailed, Undelivered: true}, {Result: client.ResultUnstarted}} {
		d, later, third := newDeviceWithConsumer(t), newPumpCommand("close", 1), newPumpCommand("test", 2)
		d.deliverOrders(later)
		d.expectPayloads("valve", "close")
		d.deliverOrders(newPumpCommand("open", 0))
		d.expectPayloads("valve", "open")
		d.deliverOrders(third)
		d.expectAttempt("test", 1)
		acknowledgement.ID = third.ID.String()
		requireSuccess(t, d.consumers.Acknowledge("valve", 0, acknowledgement))
		d.restart(func() {})
		d.expectOutcome(later, eligibility.OutcomeFailed, "valve: "+ReasonReversed)
	}
}

func TestReversalOfACommandOfALostDiskIsReported(t *testing.T) {
	d, later := newDeviceWithConsumer(t), newPumpCommand("close", 1)
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, later)
	d.deliverOrders(later)
	d.expectPayloads("valve")
	d.acknowledge(later, client.ResultDismissed)
	d.deliverOrders(newPumpCommand("open", 0))
	d.expectPayloads("valve", "open")
	d.expectProblems(client.ProblemOrderReversed)
	d.expectOutcome(later, eligibility.OutcomeSkipped, ReasonPossiblyReversed)
	d.acknowledge(later, client.ResultDismissed)
	d.expectProblems()
}

func TestNewNameUndoesNoCommandOfAFormerGroup(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpSetpoint("run", 0), newPumpCommand("stop", 1, "valves"))
	d.expectPayloads("valve", "run", "stop")
	d.restartWithGroups("pumps")
	requireSuccess(t, d.consumers.Delete("valve"))
	d.openConsumer("renamed", client.ConsumerOptions{})
	d.expectPayloads("renamed")
	d.expectProblems(client.ProblemCommandSkipped)
}

func TestIgnoredCommandStaysPassedAfterACrashAndAChangeOfGroups(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpCommand("dose", 0, "flood"))
	d.expectPayloads("valve")
	d.restartWithGroups("flood")
	d.expectPayloads("valve")
}

func TestDismissalOfAReversalCanBeRepeated(t *testing.T) {
	d, later := newDeviceWithConsumer(t), newPumpSetpoint("close", 1)
	d.deliverOrders(later)
	d.expectPayloads("valve", "close")
	d.deliverOrders(newPumpCommand("open", 0))
	d.expectPayloads("valve", "open")
	for range 2 {
		d.acknowledge(later, client.ResultDismissed)
		d.expectProblems()
	}
}

func TestReversalEndsWithASetpointThatIsAcknowledgedAfterACrash(t *testing.T) {
	d, latest := newDeviceWithConsumer(t), newPumpSetpoint("run", 2)
	d.deliverOrders(newPumpCommand("close", 1))
	d.expectPayloads("valve", "close")
	d.deliverOrders(newPumpCommand("open", 0))
	d.expectPayloads("valve", "open")
	d.deliverOrders(latest)
	d.expectAttempt("run", 1)
	d.restart(func() {})
	d.acknowledge(latest, client.ResultApplied)
	d.expectProblems()
}
