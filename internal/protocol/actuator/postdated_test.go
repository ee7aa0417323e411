package actuator

import (
	"maps"
	"reflect"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

func TestPostdatedSetpointDoesNotLookNewAfterAWipe(t *testing.T) {
	d := newOpenDevice(t, Options{})
	setpoint := d.publish("gate", "open", withAge(-20*time.Second))
	d.requireActions("a", "open")
	d.evidence.IsFenceOpen, d.evidence.PassedRank = true, record.MaxRank
	d.restore(nil)
	d.open("a", Options{})
	d.receive(setpoint)
	d.advance(time.Minute)
	d.publish("valve", "new")
	d.requireActions("a", "new")
	d.evidence.IsFenceOpen, d.evidence.PassedRank = false, record.Rank{}
	d.HandleEvidenceChanged()
	d.requireActions("a", "open#2")
	d.advance(time.Hour)
	d.publish("valve", "from a fast clock", withAge(-20*time.Second))
	d.requireActions("a", "from a fast clock")
}

// A successor whose header is lost with the power leaves the disk of a device that never got it. Neither has claimed a skip.
func TestPowerLossBeforeTheSyncOfASuccessorEqualsItsAbsence(t *testing.T) {
	var disks []map[string][]byte
	for _, hasSuccessor := range []bool{false, true} {
		d := newOpenDevice(t, Options{})
		command := d.publish("gate", "dose", asCommand)
		if hasSuccessor {
			d.receive(d.draft("gate", "close", asIncomplete, func(order *Order) { order.IsVolatile = true }))
		}
		d.requireReceipt(command, survey.StatePending, "a")
		disks = append(disks, maps.Clone(d.disk))
	}
	if !reflect.DeepEqual(disks[0], disks[1]) {
		t.Errorf("journals %q, expected equal ones", disks)
	}
}

func TestSyncedSkipOutlastsTheLostHeaderOfItsSuccessor(t *testing.T) {
	d := newOpenDevice(t, Options{})
	command := d.publish("gate", "dose", asCommand)
	successor := d.publish("gate", "close", asIncomplete, func(order *Order) { order.IsVolatile = true })
	d.orders["gate"] = []*Order{command}
	delete(d.byID, successor.Rank.ID)
	d.restart()
	d.requireActions("a")
}
