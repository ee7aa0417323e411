package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func dropListings(_ *link.Link, message *link.Message) bool {
	return message.Kind != witness.KindListing
}

// Regression: the inquiry about a command was dropped if the snapshot closed between a rotation and its supplement.
// One witness had listed before the publication and the other could not date the command, so it was skipped.
func TestCommandThatIsUnsealedWhenTheSnapshotClosesIsHandedOut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays, station := f.addRelays(0), f.addStation(cellularClass)
		early, wiped, sealer := relays[0], relays[1], relays[2]
		wiped.filterOutgoing, sealer.filterOutgoing, sealer.host.Offline = dropListings, dropListings, true
		f.restore(station, nil, relays...)
		f.Run(20 * time.Second)
		command := f.newCommand(-time.Hour)
		f.publishAt(command, early)
		f.requireDelivery(command, liveDeadline, station)
		wiped.setWitnesses(early)
		f.restore(wiped, nil, early)
		f.requireEndOfRecovery(time.Minute, wiped)
		f.rotateAt(sealer)
		sealer.host.Offline = false
		f.settle()

		wiped.filterOutgoing = nil
		f.requireEndOfRecovery(time.Minute, station)
		f.requireActions(station)
		early.Publish(f.Now(), 1, f.keys.Adopt(command.ID))
		f.Run(liveDeadline)
		f.requireActions(station, "sound again")
	}
}

// Regression: a witness that read a new command on resuming outvoted one that had got it by catch-up.
// Neither had lost a disk, so both know that they lacked it when the station's log began.
func TestResumedWitnessDoesNotMakeNewCommandOld(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		relays, station := f.addRelays(0), f.addStation(cellularClass)
		publisher, resumed, late := relays[0], relays[1], relays[2]
		publisher.filterOutgoing, late.host.Offline = dropListings, true
		resume := f.suspend(resumed)
		f.restore(station, nil, relays...)
		f.Run(6 * time.Second)
		command := f.newCommand(-time.Hour)
		f.publishAt(command, publisher)
		f.Run(10 * time.Second)
		resume()
		f.Run(2 * time.Minute)
		late.filterOutgoing, late.host.Offline = dropListings, false
		f.requireDelivery(command, 2*time.Minute, late)
		late.filterOutgoing = nil
		f.requireEndOfRecovery(2*time.Minute, station)
		f.requireActions(station, "sound again")
	}
}

// Regression: two of three witnesses lacked the command when the station's log began, and got it by catch-up. It was
// skipped because the third, which had lost its disk, could not date it.
func TestQuorumThatLackedCommandOutweighsUndatedListing(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, station := f.addRelays(0), f.addStation(cellularClass)
	publisher := f.addPeer(wiredClass, relays...)
	station.host.Offline = true
	f.restore(station, nil, relays...)
	setOffline(true, relays...)
	f.Run(20 * time.Second)
	f.publishAt(f.newCommand(-time.Hour), publisher)
	f.Run(20 * time.Minute)
	setOffline(false, relays...)
	f.restore(relays[0], nil, publisher)
	f.Run(5 * time.Minute)
	station.filterIncoming = func(l *link.Link, kind wire.Kind, _ []byte) bool {
		return kind != witness.KindListing || l.Address() != relays[2].host.Address || !station.Status(f.Now()).Witnesses.IsSnapshotOpen
	}
	station.host.Offline = false
	f.requireEndOfRecovery(2*time.Minute, station)
	f.requireActions(station, "sound again")
}

// Regression: a slow link had 20 s for a handshake and a verdict, like a fast one, and then skipped a new command.
func TestSlowStationWaitsLongerForAVerdict(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, station := f.addRelays(0), f.addStation(narrowbandClass)
	early, wiped := relays[0], relays[1]
	wiped.filterOutgoing, relays[2].host.Offline = dropListings, true
	f.restore(station, nil, relays...)
	f.settle()
	f.publishAt(f.newCommand(-time.Hour), early)
	f.settle()
	wiped.setWitnesses(early)
	f.restore(wiped, nil, early)
	f.requireEndOfRecovery(time.Minute, wiped)
	wiped.filterOutgoing = nil
	early.filterIncoming = dropInquiries
	f.RunUntil(2*time.Minute, func() bool { return !station.Status(f.Now()).Witnesses.IsSnapshotOpen })
	f.Run(25 * time.Second)
	early.filterIncoming = nil
	f.requireEndOfRecovery(2*time.Minute, station)
	f.requireActions(station, "sound again")
}

// lateAdoptionFleet has a station that has ended its recovery without a command, because that is unsealed.
// The witness holder has kept its disk, wiped has lost it after the publication, and sealer has never had the command.
type lateAdoptionFleet struct {
	*testFleet
	holder, wiped, sealer, station *testPeer
	command                        credentials.Order
}

// newLateAdoptionFleet closes the snapshot with the listing of wiped, and either that of holder from before the
// publication or that of sealer. With isOld, the publication precedes the station's log.
func newLateAdoptionFleet(t *testing.T, seed uint64, hasHolderListed, isOld bool) *lateAdoptionFleet {
	f := &lateAdoptionFleet{testFleet: newTestFleet(t, seed)}
	relays := f.addRelays(0)
	f.holder, f.wiped, f.sealer, f.station = relays[0], relays[1], relays[2], f.addStation(cellularClass)
	f.wiped.filterOutgoing, f.sealer.filterOutgoing, f.sealer.host.Offline = dropListings, dropListings, true
	if !hasHolderListed {
		f.sealer.filterOutgoing = nil
		f.holder.filterOutgoing = func(l *link.Link, message *link.Message) bool {
			return l.Address() != f.station.host.Address || dropListings(l, message)
		}
	}
	if f.command = f.newCommand(-time.Hour); isOld {
		f.publishAt(f.command, f.holder)
		f.Run(20 * time.Second)
	}
	f.station.config.BootID, f.station.host.Offline = "first", !hasHolderListed
	f.restore(f.station, nil, relays...)
	f.Run(20 * time.Second)
	f.station.host.Offline = true
	f.publishAt(f.command, f.holder)
	f.settle()
	f.wiped.setWitnesses(f.holder)
	f.restore(f.wiped, nil, f.holder)
	f.requireEndOfRecovery(time.Minute, f.wiped)
	f.rotateAt(f.sealer)
	f.sealer.host.Offline = false
	f.settle()
	f.wiped.filterOutgoing, f.station.host.Offline = nil, false
	if f.requireEndOfRecovery(2*time.Minute, f.station); f.station.orderSet.IsDurable(f.command.ID) {
		t.Fatalf("seed %d: the station holds the unsealed command, expected it to lack it", seed)
	}
	f.holder.filterOutgoing = nil
	return f
}

func (f *lateAdoptionFleet) adoptCommand() {
	f.t.Helper()
	f.holder.Publish(f.Now(), 1, f.keys.Adopt(f.command.ID))
	f.requireDelivery(f.command, liveDeadline, f.station)
}

func (f *lateAdoptionFleet) restartStation() { f.restart(f.station, f.holder, f.wiped, f.sealer) }

func dropInquiries(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != witness.KindInquiry }

// Regression: inquiries ended with the recovery, so an undated command that arrived later was skipped without one.
func TestCommandThatIsAdoptedAfterTheRecoveryIsDatedByAnInquiry(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasHolderListed, isOld bool
		expected               []string
	}{
		"listing before the publication": {true, false, []string{"sound again"}},
		"witness without a listing":      {false, false, []string{"sound again"}},
		"old command":                    {false, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				f := newLateAdoptionFleet(t, seed, test.hasHolderListed, test.isOld)
				f.adoptCommand()
				f.Run(liveDeadline)
				if f.requireActions(f.station, test.expected...); len(f.station.actuator.held) > 0 {
					t.Errorf("seed %d: the command is still held, expected a decision", seed)
				}
			}
		})
	}
}

func TestRestartResumesAnInquiryAfterTheRecovery(t *testing.T) {
	t.Parallel()
	f := newLateAdoptionFleet(t, 1, true, false)
	f.restartStation()
	f.settle()
	f.holder.filterIncoming = dropInquiries
	f.adoptCommand()
	f.Run(time.Second)
	f.holder.filterIncoming = nil
	if f.restartStation(); f.station.assessOrder(f.command.ID).Hold != eligibility.HoldSnapshotListing {
		t.Errorf("assessment %+v at the start, expected HoldSnapshotListing", f.station.assessOrder(f.command.ID))
	}
	f.Run(liveDeadline)
	f.requireActions(f.station, "sound again")
}

// An operator may have replaced a command that was reported as skipped.
func TestRestartDoesNotReopenAnInquiryThatTimedOut(t *testing.T) {
	t.Parallel()
	f := newLateAdoptionFleet(t, 1, true, false)
	f.holder.filterIncoming = dropInquiries
	f.adoptCommand()
	f.Run(liveDeadline)
	f.holder.filterIncoming = nil
	f.restartStation()
	f.settle()
	if assessment := f.station.assessOrder(f.command.ID); assessment != (eligibility.Assessment{History: eligibility.HistoryRecovered}) {
		t.Errorf("assessment %+v, expected HistoryRecovered without a hold", assessment)
	}
}
