package peer

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestCappedStationFetchesAPrunedOldSetpointJustAfterItsStart(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	source, station := f.addOldSite(cellularClass)
	head := f.newAgedOrder(valveSetpoint, 90*day, "arm", 5000)
	f.requirePublications(source, head)
	f.requireDelivery(head, liveDeadline, station)
	f.requirePublications(source, f.newOrder(100))
	f.settle()
	station.config.HasDiskCap = true
	f.restart(station, source)
	f.Run(10 * time.Second)
	station.pruneOrders(head)
	station.Actuators().Open(f.Now(), "installed", actuator.Options{}, func(uint64, error) {})
	if !f.RunUntil(8*time.Second, func() bool { return station.orderSet.IsStored(head.ID) }) {
		t.Error("the setpoint is still pruned when a command would stop waiting for it")
	}
}

func TestWipedWitnessThatDoesNotListItselfIsRecoveringUntilItHasCopied(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, cellularClass)
	wiped := s.witnesses[2]
	setOffline(true, s.station) // Only it names all three witnesses.
	for _, p := range []*testPeer{s.witnesses[0], s.witnesses[1], wiped, s.relay} {
		p.setWitnesses(s.witnesses[:2]...)
		s.restart(p)
	}
	if s.settle(); !wiped.IsUsedAsWitness() {
		t.Fatal("the restart has ended the witness's role")
	}
	s.restore(wiped, nil)
	s.Run(time.Second)
	s.requireEndOfRecovery(time.Minute, wiped)
	var violation error
	if !wiped.IsUsedAsWitness() {
		violation = errors.New("its recovery has ended before it has begun to copy the heads and tokens")
	}
	knownbug.ExpectFailure(t, "B2204", violation)
}

func TestSpareWithUnnamedWitnessesSeesTheirHandover(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.enrollUnrelatedWitnesses()
		f.station.host.Offline = true
		order := f.signList(buildWitnessList(f.newWitnesses))
		f.publishAt(order, f.relays...)
		f.waitForReceipt(order, survey.StateApplied, "", f.oldWitnesses...)
		f.settle()
		setOffline(true, f.oldWitnesses...)
		delete(f.station.states, witness.DirectoryStateName)
		f.restartAsEnrolled()
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
		var violation error
		if f.station.HasUnverifiedMove(f.Now()) {
			violation = errors.New("the station reports a move without the old witnesses, although each has handed over")
		}
		knownbug.ExpectFailure(f.t, "B2209", violation)
	})
}
