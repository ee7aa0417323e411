package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestWipeBeforeASupplementUndoesNoOmittedOrder(t *testing.T) {
	for _, knowsRotation := range []bool{true, false} {
		t.Run(fmt.Sprint("lost disk knew the rotation ", knowsRotation), func(t *testing.T) {
			runPlantTest(t, cellularClass, func(f *plantFleet) {
				sealed, omitted := f.issue("open", plainSetpoint), f.signPlantOrder("close", 0, plainSetpoint)
				setOffline(true, f.witnesses[2])
				f.spread(omitted)
				f.rotateAt(f.witnesses[2], sealed)
				setOffline(!knowsRotation, f.station)
				setOffline(false, f.witnesses[2])
				f.Run(2 * time.Minute)
				f.requireActions(f.station, "open", "close")
				setOffline(false, f.station)
				f.wipeStation()
				f.settle()
				f.requireOutcome(nil, "open: fenced")
				f.restartStation()
				f.requireOutcome(nil, "open: fenced")
				f.requirePublication(f.witnesses[2], f.keys.Adopt(omitted.ID), nil)
				f.settle()
				f.requireOutcome([]string{"close again"})
			})
		})
	}
}

// omitAndWipe runs "open" and then "close", which a rotation omits, and wipes the station before it knows that rotation.
func omitAndWipe(f *plantFleet, header record.Header) {
	sealed := f.issue("open", plainSetpoint)
	omitted := f.signPlantOrder("close", 0, header)
	setOffline(true, f.witnesses[2])
	f.spread(omitted)
	f.requireActions(f.station, "open", "close")
	setOffline(true, f.station)
	f.rotateAt(f.witnesses[2], sealed)
	setOffline(false, f.witnesses[2])
	f.Run(10 * time.Second)
	setOffline(false, f.station)
	f.wipeStation()
	f.settle()
}

func TestNewCommandReleasesNoSetpointBelowAFloor(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		omitAndWipe(f, plainSetpoint)
		f.requireOutcome(nil, "open: fenced")
		f.issue("flush", plainCommand)
		f.settle()
		f.requireActions(f.station, "flush")
	})
}

func TestNewDiskWithOtherGroupsUndoesNoCommandAboveAGroupSetpoint(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		f.issue("open", plainSetpoint)
		f.issue("throttle", record.Header{TargetGroups: []string{"north"}})
		f.issue("close", record.Header{OneShot: true, TargetGroups: []string{"north"}})
		f.Run(registrationDelay)
		f.requireActions(f.station, "open", "throttle", "close")
		setOffline(true, f.station)
		f.wipeStation()
		f.setStationGroups()
		setOffline(false, f.station)
		f.settle()
		f.requireOutcome(nil, "open: fenced")
	})
}

func TestWipeUndoesNoPostdatedOmittedOrder(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		omitAndWipe(f, record.Header{IssuedAt: credentials.Epoch + (f.Now() + 25*time.Second).Milliseconds()})
		f.requireOutcome(nil, "open: fenced")
	})
}
