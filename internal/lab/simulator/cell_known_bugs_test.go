package simulator

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// findLateCellOrders returns an error if a deadline is missed. It fails the test if an order is lost or a promise violated.
func findLateCellOrders(t *testing.T, hasStandby bool, events ...scenario.Event) error {
	description := buildNarrowCell(hasStandby, events...)
	description.DurationSeconds = 400
	result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
	stations := result.FindGroup("radio")
	if result.Violations != (checker.Violations{}) || stations.Undelivered > 0 {
		t.Fatalf("violations %v and %d undelivered orders, expected none", result.Violations, stations.Undelivered)
	} else if stations.Missed > 0 {
		return fmt.Errorf("%d missed deadlines", stations.Missed)
	}
	return nil
}

// findLateOrdersAfterRestart restarts groups just before a few orders.
func findLateOrdersAfterRestart(t *testing.T, groups ...string) error {
	stop, start := scenario.NewEvent(5, scenario.EventStop, groups...), scenario.NewEvent(15, scenario.EventStart, groups...)
	return findLateCellOrders(t, false, stop, start, scenario.NewPublishEvent(20, "wired", 4, scenario.NewStream(4, 128)))
}

func TestCellMeetsItsDeadlinesAfterARestartOfItsBase(t *testing.T) {
	t.Parallel()
	if err := findLateOrdersAfterRestart(t, "base"); err != nil {
		t.Error(err)
	}
}

func TestCellMeetsItsDeadlinesAfterARestartOfItsStations(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "R290", findLateOrdersAfterRestart(t, "radio"))
}

func TestCellMeetsItsDeadlinesAfterAFailureOfItsFirstBase(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "R290", findLateCellOrders(t, true, scenario.NewEvent(5, scenario.EventStop, "base"),
		scenario.NewPublishEvent(20, "wired", 4, scenario.NewStream(4, 128))))
}

func TestFullCellMeetsTheExtendedDeadline(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "R291", findLateCellOrders(t, false, scenario.NewPublishEvent(5, "wired", 1, scenario.NewStream(1, 65536)),
		scenario.NewPublishEvent(10, "wired", 6, scenario.NewStream(12, 128))))
}

func TestWipedCellStationRunsANewCommandDuringItsReplay(t *testing.T) {
	t.Parallel()
	stop, start := scenario.NewEvent(700, scenario.EventStop, "radio"), scenario.NewEvent(710, scenario.EventStart, "radio")
	stop.Percent, start.Disk = 5, scenario.DiskEmpty
	command := scenario.NewStream(1, 128)
	command.OneShotPercent = 100
	description := buildNarrowCell(false, scenario.NewPublishEvent(1, "wired", 10, scenario.NewStream(100, 1000)),
		stop, start, scenario.NewPublishEvent(720, "wired", 1, command))
	description.DurationSeconds = 1500
	result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
	stations := result.FindGroup("radio")
	if result.Violations != (checker.Violations{}) || stations.Undelivered > 0 {
		t.Fatalf("violations %v and %d undelivered orders, expected none", result.Violations, stations.Undelivered)
	}
	var violation error
	if stations.Small.Max > 30_000 {
		violation = fmt.Errorf("the slowest new order takes %.0f ms, limit 30 s", stations.Small.Max)
	}
	knownbug.ExpectFailure(t, "R310", violation)
}
