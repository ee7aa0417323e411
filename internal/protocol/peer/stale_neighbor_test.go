package peer

import (
	"testing"
	"time"
)

// No order of the window targets the station, and it hears a neighbor with the old ones before its witness.
func TestWipedStationRunsNoOldOrderOfAStaleNeighbor(t *testing.T) {
	t.Parallel()
	for _, isSynchronized := range []bool{false, true} {
		f := newTestFleet(t, 1)
		witness, station := f.addOldSite(cellularClass)
		stale := f.addPeer(wiredClass, witness)
		f.settle()
		command := valveCommand
		command.Subject = "filter"
		open, flush := f.newAgedOrder(valveSetpoint, 40*day, "open", 0), f.newAgedOrder(command, 40*day, "flush", 0)
		f.requirePublications(witness, open, flush)
		f.settle()
		setOffline(true, stale)
		f.requirePublications(witness, f.newAgedOrder(valveSetpoint, 35*day, "close", 0))
		f.settle()
		f.requirePublications(witness, f.newAgedOrder(otherSetpoint, 0, "today", 0))
		f.settle()

		if isSynchronized {
			station.setSynchronized()
		}
		setOffline(true, witness)
		setOffline(false, stale)
		station.actuator.actions = nil
		station.setWitnesses(witness)
		f.restore(station, nil, stale)
		f.requireDelivery(open, time.Minute, station)
		f.requireDelivery(flush, time.Minute, station)
		f.Run(5 * time.Minute)
		f.requireActions(station)
		setOffline(false, witness)
		f.requireEndOfRecovery(10*time.Minute, station)
		f.settle()
		f.requireActions(station, "close again")
	}
}
