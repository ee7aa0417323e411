package peer

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestCorrectionOfTheClockBetweenTwoBootsRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	f, station, witnesses := newWipedStation(t, 1)
	station.setClock(-10 * time.Minute)
	f.restore(station, nil, witnesses...)
	f.Run(10 * time.Second)
	station.setClock(0)
	f.restart(station, witnesses...)
	setOffline(false, witnesses...)
	f.requireEndOfRecovery(time.Minute, station)
	knownbug.ExpectFailure(t, "E2", station.checkSingleAction("close"))
}

func TestSlowClockOfOneWitnessSkipsNoCommandThatWasDraftedEarly(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, station := f.addRelays(0), f.addStation(cellularClass)
	station.host.Offline = true
	f.restore(station, nil, relays...)
	f.Run(20 * time.Second)
	f.publishAt(f.newCommand(0), relays[0]) // The harness dates it and its arrival 10 minutes behind the time of this test.
	f.settle()
	relays[0].setClock(10 * time.Minute)
	f.restart(relays[0])
	station.host.Offline, relays[2].host.Offline = false, true
	f.requireEndOfRecovery(2*time.Minute, station)
	var violation error
	if len(station.actuator.actions) == 0 {
		violation = errors.New("the station has skipped the command")
	}
	knownbug.ExpectFailure(t, "E7", violation)
}

func TestTwoClocksOutweighAnIssueTimeUnderAnHourAhead(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness := f.addClockedWitnesses(0)[0]
	station := f.addClockedStation(0, witness)
	f.settle()
	command := f.newExpiringOrder("flush", 30*time.Minute)
	f.requirePublication(witness, command.File, nil)
	f.requirePublication(witness, f.newDatedAction("open", 59*time.Minute).File, nil)
	var violation error
	if f.settle(); !station.assessOrder(command.ID).IsNewestDoubted {
		violation = errors.New("the newest issue time expires a command that both clocks call valid")
	}
	knownbug.ExpectFailure(t, "L4", violation)
}

func TestSlowWitnessesRefuseNoCurrentOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	entry := f.addClockedStation(0, f.addClockedWitnesses(-2*time.Hour, -2*time.Hour)...)
	f.settle()
	knownbug.ExpectFailure(t, "L5", f.awaitPublication(entry, f.newDatedAction("close", 0).File))
}

func TestRotationOfASlowClockHoldsNoGenuineOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, genuine, sealed := f.addPeer(wiredClass), f.newDatedOrder("mode", 31), f.newOrder(100)
	f.requirePublication(station, genuine.File, nil)
	f.requirePublication(station, sealed.File, nil)
	entry := f.addPeer(wiredClass, station)
	f.settle()
	draft := record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed), IssuedAt: credentials.Epoch - (72 * time.Hour).Milliseconds()}
	_, rotation := f.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: draft})
	f.requirePublication(entry, rotation, nil)
	f.settle()
	if hold := station.assessOrder(genuine.ID).Hold; hold == eligibility.HoldUnsealed {
		t.Errorf("hold %v, expected none", hold)
	}
}
