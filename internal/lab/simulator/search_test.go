package simulator

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// buildOutnumberedFleet returns three witnesses, routerCount honest relays, 18 hostile hubs and metered stations.
func buildOutnumberedFleet(routerCount, stationCount int, events ...scenario.Event) *scenario.Scenario {
	description := buildFleet(3, stationCount, events...)
	description.Groups = append(description.Groups, scenario.NewGroup("router", routerCount, description.Groups[1].Link))
	addHostileHubs(description, 18, scenario.BehaviorEclipse)
	description.WarmupSeconds, description.Groups[0].SeedCount, description.Groups[1].NATSymmetric = 120, 3, true
	description.Groups[1].Metered = true
	return description
}

func TestHostileHubsDelayNoOrderWhileAllWitnessesAreDown(t *testing.T) {
	t.Parallel()
	description := buildOutnumberedFleet(3, 70, scenario.NewEvent(0, scenario.EventStop, "wired"),
		scenario.NewPublishEvent(30, "cellular", 50, scenario.NewStream(20, 128)))
	if err := findMiss(t, description, 4); err != nil {
		t.Error(err)
	}
}

// The stations return while only attackers run, and the witnesses stay down.
func TestStationsFindTheRelaysThatReturnAfterThem(t *testing.T) {
	t.Parallel()
	stop, start := scenario.NewEvent(1, scenario.EventStop, "wired", "router"), scenario.NewEvent(70, scenario.EventStart, "router")
	events := append(newRestart(1, 10, scenario.StopPowerLoss, scenario.DiskKept), stop, start,
		scenario.NewPublishEvent(110, "cellular", 10, scenario.NewStream(3, 128)))
	if err := findMiss(t, buildOutnumberedFleet(12, 30, events...), 1); err != nil {
		t.Error(err)
	}
}
