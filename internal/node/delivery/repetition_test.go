package delivery

import (
	"math/rand/v2"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func TestChangeOfViewUndoesNoCommand(t *testing.T) {
	for _, change := range []string{"certificate", "option", "pin"} {
		t.Run(change, func(t *testing.T) {
			d, run := newDevice(t), newOrder("run", record.Header{Subject: "pump"})
			slow := newOrder("slow", record.Header{Subject: "pump", IssuedAt: 1, TargetGroups: []string{"valves"}})
			d.openConsumer("valve", client.ConsumerOptions{})
			d.deliverOrders(run)
			d.expectPayloads("valve", "run")
			d.deliverOrders(slow, newOrder("stop", record.Header{Subject: "pump", IssuedAt: 2, OneShot: true}))
			d.expectPayloads("valve", "slow", "stop")
			switch change {
			case "certificate":
				d.restartWithGroups("pumps")
			case "option":
				d.openConsumer("valve", client.ConsumerOptions{Groups: []string{"pumps"}})
			case "pin":
				d.log.SetAbandonedOrders([]record.OrderID{slow.ID})
			}
			d.expectPayloads("valve")
			d.expectOutcome(run, eligibility.OutcomeSkipped, "followed by a one-shot command")
			d.expectProblems(client.ProblemCommandSkipped)
			d.acknowledge(run, client.ResultDismissed)
			d.expectProblems()
		})
	}
}

func TestChangeOfGroupsUndoesNoCommandThatASetpointOfTheOldGroupHasFollowed(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	d.deliverOrders(run)
	d.expectPayloads("valve", "run")
	d.deliverOrders(newPumpCommand("stop", 1), newPumpSetpoint("slow", 2, "valves"))
	d.expectPayloads("valve", "stop", "slow")
	d.restartWithGroups("pumps")
	d.expectPayloads("valve")
	d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
}

func TestAbandonedCommandBlocksNoSetpoint(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("close", record.Header{Subject: "intake"}))
	d.expectPayloads("valve", "close")
	setpoint, command := newOrder("open", record.Header{Subject: "intake", IssuedAt: 1}), newOrder("flush", record.Header{Subject: "intake", IssuedAt: 2, OneShot: true})
	d.deliverOrders(setpoint, command)
	d.expectPayloads("valve", "open", "flush")
	d.log.SetAbandonedOrders([]record.OrderID{setpoint.ID, command.ID})
	d.expectPayloads("valve", "close")
}

// The consumer gets exactly the new orders of its groups, and each setpoint that becomes current unless a later command
// is one of its groups, or is the latest order that has run. That skip is reported.
func TestInvariantsHoldUnderRandomChangesOfGroups(t *testing.T) {
	for seed := range uint64(2000) {
		random, groups := rand.New(rand.NewPCG(seed, 0)), []string{"north", "south", "flood"}
		var storage memoryStorage
		var lastSetpoint, latestRun uint64
		config := Config{Targets: groups}
		consumers := storage.startConsumers(t, config)
		for step := range 30 {
			var expected, actual []uint64
			if index := random.IntN(len(groups)); random.IntN(2) == 0 {
				config.Targets = groups[index : index+random.IntN(len(groups)-index+1)]
				consumers = storage.startConsumers(t, config)
			} else {
				entry := newEntry(step+1, "pump")
				entry.OneShot, entry.TargetGroups = random.IntN(3) == 0, groups[index:index+1]
				if storage.appendEntry(entry); entry.OneShot && slices.Contains(config.Targets, groups[index]) {
					expected = append(expected, storage.LastSequence())
				}
			}
			var current store.Entry
			var isFollowed bool
			for _, entry := range storage.entries {
				if isOwn := slices.Contains(config.Targets, entry.TargetGroups[0]); isOwn && !entry.OneShot {
					current, isFollowed = entry, false
				} else if entry.OneShot && (isOwn || entry.Sequence == latestRun) {
					isFollowed = true
				}
			}
			isDue := current.Sequence != 0 && current.Sequence != lastSetpoint
			if isDue && !isFollowed {
				expected, lastSetpoint = append(expected, current.Sequence), current.Sequence
			}
			for {
				delivery, isFound, err := consumers.TakeNext("valve", 0)
				if requireSuccess(t, err); !isFound {
					break
				}
				actual, latestRun = append(actual, delivery.Sequence), max(latestRun, delivery.Sequence)
				requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
			}
			isReported := slices.ContainsFunc(consumers.List()[0].Unresolved, func(order client.UnresolvedOrder) bool {
				return order.ID == current.ID.String() && order.Reason == ReasonFollowedByCommand
			})
			if !slices.Equal(actual, expected) || isReported != (isDue && isFollowed) {
				t.Fatalf("seed %d, step %d: received %d, expected %d; the skip of setpoint %d is reported: %t", seed, step, actual, expected, current.Sequence, isReported)
			}
		}
	}
}

func TestCommandThatDidNotFollowSetpointAllowsItsRepetition(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("flush", record.Header{Subject: "intake", IssuedAt: 60, OneShot: true}))
	d.expectPayloads("valve", "flush")
	d.deliverOrders(newOrder("close", record.Header{Subject: "intake", IssuedAt: 61}),
		newOrder("run", record.Header{Subject: "pump", IssuedAt: 60}), newOrder("expired", record.Header{Subject: "pump", ExpiresAt: 1, OneShot: true}))
	d.expectPayloads("valve", "close", "run")
	for _, subject := range []string{"intake", "pump"} {
		list, err := d.consumers.GetSubject("valve", 0, subject)
		if requireSuccess(t, err); list.Subjects[0].Delivery == nil {
			t.Errorf("subject %q has no delivery", subject)
		}
	}
}

func (m *memoryStorage) RemoveState(name string) error {
	delete(m.states, name)
	return nil
}

func TestNewNameSkipsPrunedCommandThatIsPublishedAgain(t *testing.T) {
	for _, deletedNames := range [][]string{nil, {"valve"}, {"valve", "display"}} {
		var storage memoryStorage
		consumers, command := storage.startConsumers(t, Config{}), newEntry(1, "chlorine")
		_, err := consumers.Open("display", client.ConsumerOptions{})
		requireSuccess(t, err)
		command.OneShot = true
		storage.appendEntry(command)
		delivery, _, err := consumers.TakeNext("valve", 0)
		requireSuccess(t, err)
		requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
		storage.entries[0].State = store.StatePruned
		for _, name := range deletedNames {
			requireSuccess(t, consumers.Delete(name))
		}
		_, err = consumers.Open("renamed", client.ConsumerOptions{})
		requireSuccess(t, err)
		storage.entries[0].State = store.StateStored
		if _, isFound, err := consumers.TakeNext("renamed", 0); isFound || err != nil {
			t.Errorf("deleted names %q: found %t, error %v, expected no order", deletedNames, isFound, err)
		}
	}
}

func TestLateDetectionOfRestoreEndsOnlyAttemptsOfImage(t *testing.T) {
	d, earlier, later := newDevice(t), newOrder("earlier", record.Header{}), newOrder("later", record.Header{})
	d.openConsumer("valve", client.ConsumerOptions{OneShotRetry: client.OneShotRetryNever})
	d.deliverOrders(earlier)
	d.expectAttempt("earlier", 1)
	d.acknowledge(earlier, client.ResultRunning)
	d.restart(func() {})
	command := newOrder("dose", record.Header{OneShot: true})
	d.deliverOrders(later, command)
	d.expectAttempt("later", 1)
	d.acknowledge(later, client.ResultRunning)
	d.expectAttempt("dose", 1)
	d.log.SetRestoreEpoch(7)
	d.expectProblems()
	d.acknowledge(command, client.ResultRunning)
	d.now += idleTimeout - 1
	d.expectPayloads("valve")
	d.now++
	d.expectPayloads("valve", "earlier")
}

func TestNewNameSkipsCommandsOfLiveProcessThatHasStoppedReading(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.consumers.SetProcess("valve", 0, func() bool { return true })
	d.deliverOrders(newOrder("dose", record.Header{OneShot: true}))
	d.expectPayloads("valve", "dose")
	d.openConsumer("renamed", client.ConsumerOptions{})
	d.expectPayloads("renamed")
}
