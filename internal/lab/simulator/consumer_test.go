package simulator

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// buildValveFleet publishes orders of two subjects and one-shot commands, and then replaces the disks of the cellular peers.
func buildValveFleet(disk scenario.Disk) *scenario.Scenario {
	stream := scenario.NewStream(40, 100, 20_000)
	stream.SubjectCount, stream.OneShotPercent = 2, 30
	final := scenario.NewStream(4, 60_000)
	final.SubjectCount = 2
	description := buildFleet(4, 4, append(newRestart(60, 61, scenario.StopPowerLoss, disk),
		scenario.NewPublishEvent(1, "wired", 3000, stream), scenario.NewPublishEvent(10, "wired", 60, final))...)
	description.Groups[0].SeedCount = 3
	return description
}

func TestConsumersActWronglyWithoutTheDecision(t *testing.T) {
	for _, disk := range []scenario.Disk{scenario.DiskEmpty, scenario.DiskOld} {
		requirePass(t, finishRun(t, newSimulation(t, buildValveFleet(disk), Options{})))
		defects := map[int]Defect{4: DefectNoDecision, 5: DefectNoDecision, 6: DefectNoDecision, 7: DefectNoDecision}
		found := finishRun(t, newSimulation(t, buildValveFleet(disk), Options{Defects: defects})).Violations
		if found.Reverted == 0 || found.Stale == 0 || found.Repeated == 0 {
			t.Errorf("disk %s: %v; expected reverted, stale and repeated orders", disk, found)
		}
	}
}

func TestCheckerCatchesAConsumerThatIsNeverWoken(t *testing.T) {
	description := buildFleet(3, 1, scenario.NewPublishEvent(1, "wired", 1, scenario.NewStream(1, 100)))
	found := finishRun(t, newSimulation(t, description, Options{Defects: map[int]Defect{3: DefectNoWake}})).Violations
	if found != (checker.Violations{Skipped: 1}) {
		t.Errorf("%v, expected 1 skipped", found)
	}
}

// The witnesses reveal the old journal, so no command is repeated. But a kept disk excuses no fence.
func TestCheckerCatchesAJournalThatIsNotSynced(t *testing.T) {
	command := scenario.NewStream(1, 100)
	command.OneShotPercent = 100
	description := buildFleet(3, 1, append(newRestart(40, 60, scenario.StopPowerLoss, scenario.DiskKept),
		scenario.NewPublishEvent(1, "wired", 1, command), scenario.NewPublishEvent(50, "wired", 1, command))...)
	requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
	found := finishRun(t, newSimulation(t, description, Options{Defects: map[int]Defect{3: DefectNoJournalSync}})).Violations
	if found != (checker.Violations{Skipped: 1}) {
		t.Errorf("%v, expected 1 skipped", found)
	}
}

// Small orders overtake large ones on the path and in the catch-up, and a slow disk leaves several unread.
func TestConsumersKeepTheSequenceOfASubject(t *testing.T) {
	stream := scenario.NewStream(100, 100, 20_000)
	stream.SubjectCount, stream.OneShotPercent = 30, 50
	description := buildFleet(4, 8, append(newRestart(100, 101, scenario.StopKill, scenario.DiskEmpty), scenario.NewPublishEvent(1, "wired", 6000, stream))...)
	description.Groups[0].SeedCount, description.Groups[1].FsyncMilliseconds = 3, 50
	requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
}

// The order's append takes one sync. The handout takes another, for the cursor.
func TestLatencyIncludesTheConsumersSyncs(t *testing.T) {
	description := buildFleet(3, 1, scenario.NewPublishEvent(1, "wired", 1, scenario.NewStream(1, 100)))
	description.Loss, description.Groups[1].FsyncMilliseconds = scenario.NewLoss(0), 1000
	if latency := finishRun(t, newSimulation(t, description, Options{})).FindGroup("cellular").Small.Max; latency < 2000 || latency > 2900 {
		t.Errorf("latency is %g ms, expected two syncs of 1000 ms and the path's delay", latency)
	}
}

// The stops fall into every sync of the command's handout and of its acknowledgement.
func TestCommandIsNeitherRepeatedNorSilentlySkippedAtACrash(t *testing.T) {
	interruptedCount := 0
	command := scenario.NewStream(1, 100)
	command.OneShotPercent = 100
	for _, mode := range []scenario.StopMode{scenario.StopKill, scenario.StopPowerLoss} {
		for stopSeconds := 1.5; stopSeconds < 7; stopSeconds++ {
			description := buildFleet(3, 1, append(newRestart(stopSeconds, 10, mode, scenario.DiskKept), scenario.NewPublishEvent(1, "wired", 1, command))...)
			description.Loss, description.Groups[1].FsyncMilliseconds = scenario.NewLoss(0), 1000
			result := finishRun(t, newSimulation(t, description, Options{}))
			requirePass(t, result)
			interruptedCount += result.Interrupted
		}
	}
	if interruptedCount != 1 {
		t.Errorf("%d commands were reported as interrupted, expected the one whose cursor a killed process had written", interruptedCount)
	}
}

func TestOrderThatOnlyItsEntryPeerStoredIsPublishedAgain(t *testing.T) {
	partition := scenario.NewEvent(0, scenario.EventPartition)
	partition.Sides = [][]string{{"wired"}, {"cellular"}}
	simulation := newSimulation(t, buildFleet(3, 1, append(newRestart(100, 102, scenario.StopKill, scenario.DiskEmpty),
		partition, scenario.NewPublishEvent(1, "cellular", 1, scenario.NewStream(1, 100)), scenario.NewEvent(101, scenario.EventHeal))...), Options{})
	if err := simulation.RunUntil(t.Context(), 99*time.Second); err != nil || !simulation.nodes[3].disk.containsOrder(0) {
		t.Fatalf("the entry peer lacks the order before its stop: error %v", err)
	}
	if requirePass(t, finishRun(t, simulation)); !simulation.nodes[0].disk.containsOrder(0) {
		t.Error("the order never reached the bootstrap peer")
	}
}

// A day's orders precede the rotation by more than their deadline, so it excuses the loss of none.
func TestEveryOrderBeforeARotationArrives(t *testing.T) {
	rotation := scenario.NewEvent(70, scenario.EventRotate)
	rotation.From = "cellular"
	requirePass(t, finishRun(t, newSimulation(t, buildFleet(3, 3, scenario.NewPublishEvent(0, "wired", 600, scenario.NewStream(350, 100)), rotation), Options{})))
}

// The forgers know each order at once, and are closer to the wired peers than its entry peer is.
func TestForgeryThatOvertakesItsOrderIsNeitherStoredNorRelayed(t *testing.T) {
	description := buildFleet(20, 1, scenario.NewPublishEvent(0, "cellular", 300, scenario.NewStream(50, 100)))
	forgers := scenario.NewGroup("forge", 5, description.Groups[0].Link)
	forgers.Behavior, forgers.ForgedPerSecond = scenario.BehaviorForge, 50
	description.Groups = append(description.Groups, forgers)
	description.Groups[1].Link.DelayMilliseconds = 300
	requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
}
