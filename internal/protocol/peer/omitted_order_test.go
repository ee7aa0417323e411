package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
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

func TestRotationAfterAFenceUndoesNoOrderWhoseBodyIsMissing(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		sealed := f.issue("open", plainSetpoint)
		setOffline(true, f.witnesses[2])
		omitted := f.spread(f.signPlantOrder("close", 16<<10, plainSetpoint))
		f.requireActions(f.station, "open", "close")
		f.station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != transfer.KindPiece }
		f.wipeStation()
		f.settle()
		if order, isKnown := f.station.FindOrder(omitted.ID); !isKnown || order.IsComplete || f.station.GetEvidence(f.Now()).IsFenceOpen {
			f.t.Fatalf("order %+v, expected a header and a closed fence", order)
		}
		f.restartStation()
		f.rotateAt(f.witnesses[2], sealed)
		setOffline(false, f.witnesses[2])
		f.station.filterIncoming = nil
		f.restartStation()
		f.settle()
		f.requireOutcome(nil, "open: fenced")
	})
}

func TestTokenIsNeverOnDiskWithoutTheFloors(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		omitAndWipe(f, plainSetpoint)
		for _, write := range f.station.Actuators().ListFloorWrites() { // as after a failed write whose retry is not due yet
			delete(f.station.journal, write.Key)
		}
		f.issue("prime", record.Header{Subject: "pump", OneShot: true})
		f.Run(registrationDelay)
		f.restartStation()
		f.requireOutcome([]string{"prime"}, "open: fenced")
	})
}

func TestEveryKindOfFenceUndoesNoOmittedOrder(t *testing.T) {
	for name, prepare := range map[string]func(*site){
		"without the time": func(s *site) {
			for _, p := range s.peers {
				p.setClock(unsetClockOffset)
				s.restart(p, s.witnesses[0])
			}
		},
		"of a witness": func(s *site) {
			s.relay.setWitnesses(s.station)
			s.restart(s.relay, s.witnesses...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				sealed := s.publish(s.signOrder("open", record.Header{}))
				setOffline(true, s.witnesses[2])
				s.publish(s.signOrder("close", record.Header{}))
				setOffline(true, s.station)
				s.rotateAt(s.witnesses[2], sealed)
				setOffline(false, s.witnesses[2])
				s.settle()
				prepare(s)
				s.settle()
				setOffline(false, s.station)
				s.restore(s.station, nil, s.relay)
				s.expectActions(5*time.Minute, "open", "close")
			})
		})
	}
}

func TestWipeUndoesNoPostdatedOmittedOrder(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		omitAndWipe(f, record.Header{IssuedAt: credentials.Epoch + (f.Now() + 25*time.Second).Milliseconds()})
		f.requireOutcome(nil, "open: fenced")
	})
}

// The fence is dated by the start on the empty disk, but the station reaches its witnesses only after the rotation.
func TestOmittedCommandWithholdsASetpointOnlyIfItPrecedesTheFence(t *testing.T) {
	for _, testCase := range []struct {
		name              string
		hasEarlierCommand bool
		actions, reports  []string
	}{
		{name: "only after the fence", actions: []string{"open again"}},
		{name: "before and after the fence", hasEarlierCommand: true, reports: []string{"open: fenced"}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runPlantTest(t, cellularClass, func(f *plantFleet) {
				sealed := f.issue("open", plainSetpoint)
				setOffline(true, f.witnesses[2])
				if testCase.hasEarlierCommand {
					f.issue("close", plainCommand)
				}
				setOffline(true, f.station)
				f.wipeStation()
				f.settle()
				f.issue("flush", plainCommand)
				f.rotateAt(f.witnesses[2], sealed)
				setOffline(false, f.witnesses[2])
				f.settle()
				setOffline(false, f.station)
				f.Run(3 * time.Minute)
				f.requireOutcome(testCase.actions, testCase.reports...)
			})
		})
	}
}
