package actuator

import (
	"maps"
	"testing"
	"time"
)

func TestRestoreUndoesNoOrderThatAnEarlierReleaseHasPruned(t *testing.T) {
	for name, option := range map[string]orderOption{"command": asCommand, "expired setpoint": withLifetime(time.Hour)} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, Options{})
			lower := d.publish("gate", "open")
			d.requireActions("a", "open")
			backup := maps.Clone(d.disk)
			pruned := d.publish("gate", "close", option)
			d.requireActions("a", "close")
			d.advance(2 * time.Hour)
			pruned.IsComplete, pruned.IsPruned, pruned.IsUnprovable = false, true, true
			d.restart()

			delete(d.byID, pruned.Rank.ID)
			d.orders["gate"] = []*Order{lower}
			d.restore(backup)
			d.MergeFloors(d.now, d.tokenNote)
			d.requireActions("a")
			d.requireReports("a", "open: fenced")
			d.publish("gate", "half")
			d.requireActions("a", "half")
		})
	}
}

func TestSetpointThatAMigratedActuatorMayHaveRunStartsAtAttempt2(t *testing.T) {
	d := newTestDevice(t)
	d.publish("gate", "old", withAge(time.Hour))
	snapshot, history := Snapshot{Name: "a"}, History{UnrecordedBefore: d.getWallTime()}
	d.publish("pump", "new")
	d.applyWrites(snapshot.EncodeWithHistory(history))
	d.restart()
	d.open("a", Options{})
	d.requireActions("a", "new", "old#2")
}
