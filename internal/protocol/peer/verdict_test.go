package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// dropFurtherPages makes the listing of w end with its first page at station.
func dropFurtherPages(station, w *testPeer) {
	station.filterIncoming = func(l *link.Link, kind wire.Kind, body []byte) bool {
		listing, _ := witness.DecodeListing(body)
		return kind != witness.KindListing || l.Address() != w.host.Address || listing.Below == orderset.MaxPrecedence
	}
}

// Regression: a verdict could not say that a command had come by catch-up. So only one of the two witnesses
// that had lacked it counted, and the third, which had lost its disk, made the station skip it.
func TestVerdictThatCommandCameByCatchUpCompletesAQuorum(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		f.hasUniqueSubjects = true
		relays, station := f.addRelays(40), f.addStation(cellularClass)
		publisher, command := f.addPeer(wiredClass, relays...), f.newCommand(-time.Hour)
		f.settle()
		f.restore(station, nil, relays...)
		setOffline(true, append(relays, station)...)
		f.Run(20 * time.Second)
		f.publishAt(command, publisher)
		f.Run(20 * time.Minute)
		setOffline(false, relays...)
		f.restore(relays[0], nil, publisher)
		f.Run(5 * time.Minute)
		dropFurtherPages(station, relays[2])
		station.host.Offline = false
		f.requireEndOfRecovery(2*time.Minute, station)
		f.requireActions(station, "sound again")
		if f.restart(station); station.isBacklog(command.ID) {
			t.Errorf("seed %d: the command is backlog after a restart, expected the saved verdict to apply", seed)
		}
	}
}

// Regression: a verdict could not say that its witness had held a command either. So a witness that got an old
// command late and one that had lost its disk made the station repeat it.
func TestVerdictThatCommandWasHeldPreventsItsRepetition(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		f.hasUniqueSubjects = true
		relays, late := f.addRelays(40), f.addPeer(wiredClass)
		wiped, holder, station, command := relays[0], relays[1], f.addStation(cellularClass, relays...), f.newCommand(-time.Hour)
		f.publishAt(command, holder)
		f.settle()
		station.host.Offline = true
		f.restore(station, nil, wiped, holder, late)
		f.Run(time.Second)
		f.restore(wiped, nil, holder)
		f.requireEndOfRecovery(time.Minute, wiped)
		f.publishAt(command, late)
		dropFurtherPages(station, holder)
		late.filterOutgoing, station.host.Offline = dropListings, false
		f.Run(2 * time.Minute)
		late.filterOutgoing = nil
		f.requireEndOfRecovery(2*time.Minute, station)
		f.requireActions(station, "sound")
	}
}

// One witness got the command by catch-up, and the other has lost its disk since. Their answers are the same whether
// the station has acted on the command or not, so it must skip the command in both cases.
func TestCommandThatNoWitnessCanDateIsSkipped(t *testing.T) {
	t.Parallel()
	for _, expected := range [][]string{{"sound"}, nil} {
		f := newTestFleet(t, 1)
		relays := f.addRelays(0)
		late, wiped, publisher := relays[0], relays[1], relays[2]
		station, command := f.addStation(cellularClass, relays...), f.newCommand(-time.Hour)
		if late.host.Offline = true; expected != nil {
			f.publishAt(command, publisher)
		}
		f.settle()
		station.host.Offline = true
		f.restore(station, nil, late, wiped)
		f.Run(20 * time.Second)
		f.publishAt(command, publisher)
		f.Run(20 * time.Minute)
		f.restore(wiped, nil, publisher)
		late.host.Offline = false
		f.Run(5 * time.Minute)
		station.host.Offline = false
		f.requireEndOfRecovery(2*time.Minute, station)
		f.requireActions(station, expected...)
		f.requireBacklog(command, station)
		if expected == nil {
			knownbug.ExpectFailure(t, "K1", station.checkSingleAction("sound"))
		}
	}
}

// Regression: witnesses took a command that was adopted after their own recovery for one that their lost disks had lacked.
func TestWitnessesDoNotDateOldCommandByItsAdoption(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	wiped, holder := relays[:2], relays[2]
	sealer, station, command := f.addPeer(wiredClass, holder), f.addStation(cellularClass, relays...), f.newCommand(0)
	sealer.host.Offline = true
	f.publishAt(command, holder)
	f.settle()
	f.rotateAt(sealer)
	sealer.host.Offline = false
	f.Run(5 * time.Minute)
	station.host.Offline = true
	f.restore(station, nil, wiped...)
	f.Run(time.Second)
	for _, w := range wiped {
		f.restore(w, nil, holder)
	}
	f.requireEndOfRecovery(time.Minute, wiped...)
	holder.Publish(f.Now(), 1, f.keys.Adopt(command.ID))
	f.requireDelivery(command, liveDeadline, wiped...)
	station.host.Offline = false
	f.requireEndOfRecovery(2*time.Minute, station)
	f.requireActions(station, "sound")
	f.requireBacklog(command, station)
}

// Regression: a witness could not date any command that came during its own recovery, even one that its snapshot
// showed to be new. The other witness had listed before the publication, and got the command by catch-up.
func TestWitnessDatesCommandByItsOwnSnapshot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays, station := f.addRelays(1), f.addStation(cellularClass)
		late, wiped, publisher := relays[0], relays[1], relays[2]
		f.settle()
		wiped.filterOutgoing = dropListings
		wiped.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != transfer.KindEnvelope }
		f.restore(wiped, nil, publisher)
		f.restore(station, nil, late, wiped)
		f.settle()
		late.host.Offline = true
		f.publishAt(f.newCommand(-time.Hour), publisher, wiped)
		if f.Run(20 * time.Minute); !wiped.IsRecovering() {
			t.Fatalf("seed %d: the witness has recovered, expected the command to arrive before that", seed)
		}
		late.host.Offline, wiped.filterIncoming = false, nil
		f.Run(5 * time.Minute)
		wiped.filterOutgoing = nil
		f.requireEndOfRecovery(2*time.Minute, station)
		f.requireActions(station, "sound again")
	}
}
