package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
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
	early.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != witness.KindInquiry }
	f.RunUntil(2*time.Minute, func() bool { return !station.Status(f.Now()).Witnesses.IsSnapshotOpen })
	f.Run(25 * time.Second)
	early.filterIncoming = nil
	f.requireEndOfRecovery(2*time.Minute, station)
	f.requireActions(station, "sound again")
}
