package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// newGroupCommand returns a one-shot order for one group, whose issue time is offset from the present.
func (f *testFleet) newGroupCommand(group, text string, offset time.Duration) credentials.Order {
	header := record.Header{Subject: "dose", IssuedAt: credentials.Epoch + (f.Now() + offset).Milliseconds(), OneShot: true, TargetGroups: []string{group}}
	return f.keys.SignOrder(header, []byte(text))
}

// Regression: a listing without entries had no bound, so every order counted as new, however old.
func TestEmptyListingDoesNotMakeOldOrdersNew(t *testing.T) {
	t.Parallel()
	for name, omitsBound := range map[string]bool{"current witnesses": false, "witnesses that send no bound": true} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			relays, old := f.addRelays(0), f.newCommand(-40*24*time.Hour)
			f.publishAt(old, relays...)
			f.publishAt(f.newGroupCommand("others", "\xff", 0), relays...)
			for _, relay := range relays {
				relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
					if omitsBound && message.Kind == witness.KindListing {
						listing, _ := witness.DecodeListing(message.Body)
						listing.Bound = nil
						message.Body = listing.Encode()
					}
					return true
				}
			}
			f.settle()
			station := f.addStation(cellularClass)
			f.restore(station, nil, relays...)
			f.publishAt(old, station)
			f.requireEndOfRecovery(time.Minute, station)
			f.requireActions(station)
			f.publishAt(f.newCommand(0), relays[0])
			f.Run(liveDeadline)
			f.requireActions(station, "sound")
		})
	}
}

// Regression: a command that the witnesses had not listed, because it did not target the earlier certificate, counted as new.
func TestChangeOfGroupsAfterARecoveryRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	for name, isComplete := range map[string]bool{"finished recovery": true, "unfinished recovery": false} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			relays, station := f.addRelays(0), f.addStation(cellularClass)
			f.publishAt(f.newGroupCommand("dosing", "old", 0), relays...)
			f.publishAt(f.newAction("close", 0), relays...)
			f.settle()
			f.restore(station, nil, relays...)
			f.RunUntil(time.Minute, func() bool { return !station.witnesses.IsSnapshotOpen() && (!isComplete || !station.IsRecovering()) })
			station.config.Certificate = f.keys.Enroll(record.Certificate{Serial: station.getSerial(), Link: cellularClass, Groups: []string{"dosing"}}).Certificate
			f.restart(station, relays...)
			f.requireEndOfRecovery(time.Minute, station)
			f.publishAt(f.newGroupCommand("dosing", "drafted early", -time.Hour), relays[0])
			f.Run(liveDeadline)
			f.requireActions(station, "close", "drafted early")
		})
	}
}

// Regression: a recovered witness took a command for new because its own listings, which were for its own targets, omitted it.
func TestRecoveredWitnessDoesNotDateCommandForOtherDevicesByItsListings(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, gateway, station := f.addRelays(0), f.addPeer(wiredClass), f.addStation(cellularClass)
	station.config.Certificate = f.keys.Enroll(record.Certificate{Serial: station.getSerial(), Link: cellularClass, Groups: []string{"dosing"}}).Certificate
	f.publishAt(f.newGroupCommand("dosing", "old", 0), relays...)
	f.publishAt(f.newAction("close", 0), relays...)
	f.Run(5 * time.Minute)
	station.host.Offline = true
	f.restore(station, nil, gateway)
	f.Run(time.Second)
	f.restore(gateway, nil, relays...)
	f.requireEndOfRecovery(time.Minute, gateway)
	station.host.Offline = false
	f.requireEndOfRecovery(2*time.Minute, station)
	f.requireActions(station, "close")
}

// Regression: after an operator had closed the snapshot without answers, every command below its bound was skipped.
func TestWitnessesDateCommandsAfterAnOperatorClosedTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, station := f.addRelays(0), f.addStation(cellularClass)
	old, setpoint := f.newCommand(0), f.newAction("close", 0)
	f.publishAt(old, relays...)
	f.publishAt(setpoint, append(relays, station)...)
	f.Run(5 * time.Minute)
	station.host.Offline = true
	station.setClock(0)
	f.restore(station, station.orderSet.Index(), relays...)
	f.Run(time.Minute)
	if err := station.CloseSnapshot(f.Now()); err != nil {
		t.Fatal(err)
	}
	station.host.Offline = false
	f.requireEndOfRecovery(3*time.Minute, station)
	f.requireBacklog(old, station)
	f.publishAt(f.newCommand(-time.Hour), relays[0])
	f.Run(liveDeadline)
	f.requireActions(station, "close", "sound")
}

// Regression: a repeated CloseSnapshot dropped the answer whose orders were still arriving.
func TestRepeatedCloseKeepsWaitingForTheBacklog(t *testing.T) {
	t.Parallel()
	f, station, witnesses := newWipedStation(t, 1)
	for range 30 { // These fill the first page.
		f.publishAt(f.keys.SignOrder(record.Header{Subject: "dose", OneShot: true, IssuedAt: credentials.Epoch + f.Now().Milliseconds()}, []byte{0xff}), witnesses[0])
	}
	dropFurtherPages(station, witnesses[0])
	setOffline(false, witnesses[0])
	f.Run(5 * time.Minute)
	if first, second := station.CloseSnapshot(f.Now()), station.CloseSnapshot(f.Now()); first != nil || second == nil {
		t.Fatalf("CloseSnapshot returned %v and %v, expected nil and an error", first, second)
	}
	f.Run(3 * time.Minute)
	f.requireActions(station)
	if err := station.CloseSnapshot(f.Now()); err != nil {
		t.Fatal(err)
	}
	f.requireEndOfRecovery(time.Minute, station)
	f.requireActions(station, "close")
}

// Regression: the first page of a witness that had pruned its latest order was dropped for exceeding its bound.
func TestWitnessThatPrunedItsLatestOrderClosesSnapshot(t *testing.T) {
	t.Parallel()
	for _, witnessCount := range []int{1, 2} {
		f := newTestFleet(t, 1)
		relays, station, latest := f.addRelays(1), f.addStation(cellularClass), f.newAction("close", 0)
		f.publishAt(latest, relays...)
		f.settle()
		relays[0].orderSet.MarkPruned([]record.OrderID{latest.ID})
		station.setWitnesses(relays[:witnessCount]...)
		f.restore(station, nil, relays...)
		f.Run(liveDeadline)
		f.requireActions(station, "close")
	}
}

// Regression: the bound and the listings of an abandoned branch made a pinned station hold setpoints and skip commands.
func TestPinRevisesTheSnapshotOfTheAbandonedBranch(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"correct issue time": 0, "issue time in 90 days": 90 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			gateway, falseKeys := f.addMisledPeer()
			falseKeys, rotation := falseKeys.Rotate(credentials.RotationOptions{Branch: "false"})
			f.requirePublication(gateway, rotation, nil)
			f.publishAt(falseKeys.NewOrder("intake/14", credentials.Epoch+offset.Milliseconds(), []byte("open")), gateway)
			f.settle()
			station := f.addStation(cellularClass)
			station.config.Chain = gateway.config.Chain
			f.restore(station, nil, gateway)
			f.requireEndOfRecovery(time.Minute, station)
			f.pinTrueChain(gateway)
			f.pinTrueChain(station)
			f.settle()
			station.actuator.actions = nil
			f.publishAt(f.newAction("close", 0), gateway)
			f.publishAt(f.newCommand(0), gateway)
			f.Run(liveDeadline)
			slices.Sort(station.actuator.actions)
			f.requireActions(station, "close", "sound")
		})
	}
}

// The witness dates the command by its report, although the order itself reaches it live after the station's log began.
func TestReportedCommandIsNotRepeatedIfItsAdoptionBringsItLive(t *testing.T) {
	t.Parallel()
	for _, isAskedBeforeAdoption := range []bool{true, false} {
		f := newTestFleet(t, 1)
		gateway, holder, command := f.addPeer(wiredClass), f.addPeer(wiredClass), f.newCommand(0)
		f.publishAt(command, holder)
		f.settle()
		f.rotateAt(gateway)
		f.restart(holder, gateway)
		f.Run(30 * time.Second)
		station := f.addStation(cellularClass)
		setOffline(true, holder, station)
		f.restore(station, nil, gateway)
		setOffline(!isAskedBeforeAdoption, station)
		f.settle()
		f.requirePublication(gateway, f.keys.Adopt(command.ID), nil)
		f.requirePublication(gateway, command.File, nil)
		f.Run(time.Minute)
		setOffline(false, station)
		f.requireDelivery(command, 2*time.Minute, station)
		f.settle()
		if actions := station.actuator.actions; len(actions) > 0 {
			t.Errorf("asked before the adoption %t: actions %q, expected none", isAskedBeforeAdoption, actions)
		}
	}
}

// Regression: a witness did not list a command that it knew only from a report, so its adoption repeated it.
func TestReportedCommandIsNotRepeatedAfterItsAdoption(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, holder, command := f.addPeer(wiredClass), f.addPeer(wiredClass), f.newCommand(0)
	f.publishAt(command, holder)
	f.settle()
	f.rotateAt(gateway)
	f.restart(holder, gateway)
	f.settle()
	station := f.addStation(cellularClass)
	f.restore(station, nil, gateway)
	f.requireEndOfRecovery(time.Minute, station)
	f.requirePublication(gateway, f.keys.Adopt(command.ID), nil)
	f.requireDelivery(command, 2*time.Minute, station)
	f.settle()
	f.requireActions(station)
}

// Regression: a first page awaited the generation of a false branch for good, although its witness had left that branch.
func TestSnapshotClosesAfterItsWitnessLeavesALongerBranch(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, falseKeys := f.addMisledPeer()
	for range 2 {
		keys, rotation := falseKeys.Rotate(credentials.RotationOptions{Branch: "false"})
		f.requirePublication(gateway, rotation, nil)
		falseKeys = keys
	}
	station := f.addStation(cellularClass)
	f.pinTrueChain(station)
	station.config.Chain = station.Chain()
	station.setWitnesses(gateway)
	f.restore(station, nil)
	f.Run(10 * time.Second)
	f.pinTrueChain(gateway)
	f.Run(90 * time.Second)
	f.publishAt(f.newAction("close", 0), gateway)
	f.Run(liveDeadline)
	f.requireActions(station, "close")
}
