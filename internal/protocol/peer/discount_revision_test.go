package peer

import (
	"maps"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

func TestCorrectionSupersedesAnOrderThatTwoClocksCallPostdated(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		f := newTestFleet(t, 1)
		witnesses := f.addClockedWitnesses(0, 0)
		entry, postdated := f.addPeer(wiredClass, witnesses...), f.newDatedAction("open", 24*time.Hour)
		f.publishAt(postdated, entry)
		f.settle()
		setOffline(true, entry, witnesses[1])
		station := f.addClockedStation(0, witnesses...)
		f.requireDelivery(postdated, 2*time.Minute, station)
		f.settle()
		setOffline(isRestarted, station)
		f.requirePublication(witnesses[0], f.newDatedAction("close", 0).File, nil)
		if f.settle(); isRestarted {
			setOffline(false, station)
			f.restart(station, witnesses...)
			f.settle()
		}
		f.requireActions(station, "open", "close")
	}
}

func TestEntryPeerOfAPostdatedOrderExecutesItsCorrection(t *testing.T) {
	t.Parallel()
	for _, outageDuration := range []time.Duration{0, 20 * time.Minute} {
		f := newTestFleet(t, 1)
		witnesses := f.addClockedWitnesses(0, 0)
		entry := f.addClockedStation(0, witnesses...)
		f.settle()
		setOffline(true, entry)
		f.restart(entry, witnesses...)
		f.requirePublication(entry, f.newDatedAction("open", 24*time.Hour).File, nil)
		f.Run(outageDuration)
		setOffline(false, entry)
		f.settle()
		f.requirePublication(entry, f.newDatedAction("close", 0).File, nil)
		f.settle()
		f.requireActions(entry, "open", "close")
	}
}

// runPredecessorAfterClockCorrection lets two slow clocks discount "close", corrects them, and publishes the earlier "open".
func runPredecessorAfterClockCorrection(t *testing.T, isCaughtUp bool) error {
	f := newTestFleet(t, 1)
	witness := f.addClockedWitnesses(-2 * time.Hour)[0]
	entry, station := f.addPeer(wiredClass, witness), f.addClockedStation(-2*time.Hour, witness)
	f.settle()
	predecessor := f.newDatedAction("open", -time.Second)
	f.requirePublication(entry, f.newDatedAction("close", 0).File, nil)
	f.settle()
	witness.setClock(0)
	station.setClock(0)
	f.restart(witness)
	config := station.config
	for held := range station.reloadIndex(station.orderSet.Index()).Descending(orderset.Range{To: orderset.MaxKey}) {
		held.ArrivedAt -= (2 * time.Hour).Milliseconds() // The log has the delivery time by the slow clock.
		config.State, config.Index, config.Pinned = maps.Clone(station.states), orderset.NewIndex([]orderset.Entry{*held}), nil
	}
	f.startCore(station, config, []*testPeer{witness})
	f.settle()
	setOffline(isCaughtUp, station)
	f.requirePublication(entry, predecessor.File, nil)
	f.Run(10 * time.Minute)
	setOffline(false, station)
	f.requireDelivery(predecessor, 2*time.Minute, station)
	f.settle()
	return station.checkSingleAction("close")
}

func TestDiscountOfSlowClocksRevertsNoSetpoint(t *testing.T) {
	t.Parallel()
	for _, isCaughtUp := range []bool{false, true} {
		if err := runPredecessorAfterClockCorrection(t, isCaughtUp); err != nil {
			t.Errorf("caught up %t: %v", isCaughtUp, err)
		}
	}
}

func TestCorrectionThatIsCaughtUpAfterThePostdatedTimeIsExecuted(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0)
	entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0, witnesses...)
	f.settle()
	f.requirePublication(entry, f.newDatedAction("open", 2*time.Hour).File, nil)
	f.settle()
	setOffline(true, station, entry)
	f.requirePublication(witnesses[1], f.newDatedAction("close", 0).File, nil)
	f.Run(3 * time.Hour)
	setOffline(false, station)
	f.restart(station, witnesses...)
	f.settle()
	f.requireActions(station, "open", "close")
	f.requireDisputeCount(station, 0)
}

func TestThreeClocksOutweighAnIssueTimeUnderAnHourAhead(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0)
	station := f.addClockedStation(0, witnesses...)
	f.settle()
	command := f.newExpiringOrder("flush", 30*time.Minute)
	f.requirePublication(witnesses[1], command.File, nil)
	f.requirePublication(witnesses[1], f.newDatedAction("open", 59*time.Minute).File, nil)
	for restartCount := range 2 {
		if f.settle(); !station.assessOrder(command.ID).IsNewestDoubted {
			t.Errorf("%d restarts: the newest issue time expires a command that three clocks call valid", restartCount)
		}
		f.restart(station, witnesses...)
	}
}

func TestTrustedClockAdmitsAnOrderThatSlowWitnessesCallPostdated(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(-2*time.Hour, -2*time.Hour)
	entry := f.addClockedStation(0, witnesses...)
	entry.config.IsWallClockTrusted = true
	f.restart(entry, witnesses...)
	f.settle()
	order := f.newDatedAction("close", 0)
	f.requirePublication(entry, order.File, nil)
	f.requireDelivery(order, liveDeadline, witnesses...)
}
