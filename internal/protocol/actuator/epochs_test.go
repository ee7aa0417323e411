package actuator

import (
	"fmt"
	"maps"
	"testing"
)

func TestEpochOfABackupEndsNoEpochOfALostDisk(t *testing.T) {
	d := newTestDevice(t)
	d.logEpoch = maxEpochGap / 2
	d.restore(nil)
	d.open("a", Options{})
	backup, backupEpoch := maps.Clone(d.disk), d.epochs["a"]
	d.logEpoch = maxEpochGap
	d.restore(nil)
	d.open("a", Options{})
	lostEpoch := d.epochs["a"]
	if d.restore(backup); lostEpoch >= backupEpoch || d.HasEndedEpoch("a", lostEpoch) {
		t.Errorf("epoch %d of the backup has ended epoch %d of the lost disk, or is not the higher one", backupEpoch, lostEpoch)
	}
	d.open("a", Options{})
	if d.restart(); !d.HasEndedEpoch("a", backupEpoch) {
		t.Errorf("epoch %d has not ended epoch %d", d.epochs["a"], backupEpoch)
	}
}

func TestDeletionEndsAnEpochAcrossARestart(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.remove("a")
	if d.restart(); !d.HasEndedEpoch("a", d.epochs["a"]) {
		t.Error("the deletion has not ended the epoch")
	}
	backup := maps.Clone(d.disk)
	d.open("a", Options{})
	if d.restore(backup); d.HasEndedEpoch("a", d.epochs["a"]) {
		t.Error("a deletion in a backup has ended a later epoch")
	}
	for index := range 2 * MaxCount {
		d.open(fmt.Sprint("name", index), Options{})
		d.remove(fmt.Sprint("name", index))
	}
	if len(d.deletedNames) != MaxCount {
		t.Errorf("%d deleted names, expected %d", len(d.deletedNames), MaxCount)
	}
}
