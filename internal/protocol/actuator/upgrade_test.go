package actuator

import (
	"errors"
	"maps"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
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

func TestCommandThatRanBeforeItsIssueTimeDoesNotRepeatAfterAWipe(t *testing.T) {
	d := newTestDevice(t)
	command := d.publish("doser", "dose", asCommand, withAge(-time.Minute))
	snapshot := Snapshot{Name: "a", Cursors: map[string]Cursor{
		"doser": {Cursor: decision.Cursor{Rank: command.Rank, Attempt: 1, Result: decision.ResultFinal, IsCommand: true}},
	}}
	d.applyWrites(append(snapshot.Encode(), EncodeFloorAbove("doser", command.Rank)))
	d.restart()
	note := d.EncodeFloors()
	d.restore(nil)
	d.MergeFloors(d.now, note)
	d.open("a", Options{})
	d.advance(2 * time.Minute)
	d.requireActions("a")
	d.publish("doser", "later dose", asCommand)
	d.requireActions("a", "later dose")
}

func TestUpgradeKeepsRetryingASetpointBelowAnExpiredCommand(t *testing.T) {
	d := newTestDevice(t)
	setpoint := d.publish("gate", "close")
	d.publish("gate", "flush", asCommand, withLifetime(time.Second))
	d.advance(time.Minute)
	// This is the most that a migration could record: the cursor stays at the setpoint.
	snapshot := Snapshot{Name: "a", Cursors: map[string]Cursor{
		"gate": {Cursor: decision.Cursor{Rank: setpoint.Rank, Attempt: 3, Result: decision.ResultRetry}},
	}}
	d.applyWrites(snapshot.Encode())
	d.evidence.Fence = decision.Fence{Time: d.getWallTime(), IsFirst: true}
	d.restart()
	d.open("a", Options{})
	var violation error
	if d.advance(maxBackoff); d.takeNext("a") == nil {
		d.requireReports("a", "flush: fenced")
		violation = errors.New("the upgrade's fence covers the expired command, which withholds the setpoint")
	}
	knownbug.ExpectFailure(t, "B1408", violation)
}
