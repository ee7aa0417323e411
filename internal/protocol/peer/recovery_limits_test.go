package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func (p *testPeer) checkSingleAction(expected string) error {
	if !slices.Equal(p.actuator.actions, []string{expected}) {
		return fmt.Errorf("actions %q, expected %q once", p.actuator.actions, expected)
	}
	return nil
}

func TestDiskImageRepeatsNoCommandWithoutWitnesses(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	restoreImage := f.takeDiskImage(station)
	f.runCommand(neighbor, station, 1)
	setOffline(true, witnesses...)
	restoreImage(neighbor)
	f.settle()
	knownbug.ExpectFailure(t, "K2", station.checkSingleAction("sound"))
}

func TestCommandThatNoWitnessHeldIsNotRepeatedAfterAWipe(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	setOffline(true, witnesses...)
	f.runCommand(neighbor, station, 1)
	f.restore(station, nil, neighbor)
	f.Run(20 * time.Minute)
	setOffline(false, witnesses...)
	f.Run(5 * time.Minute)
	knownbug.ExpectFailure(t, "K3", station.checkSingleAction("sound"))
}

func TestNewCommandIsAFirstAttemptAfterARebootDuringTheRecovery(t *testing.T) {
	t.Parallel()
	f, station, _, neighbor := newEnrolledStation(t, 1, cellularClass)
	station.host.Offline = true
	station.setClock(0)
	f.restore(station, nil, neighbor)
	f.Run(time.Second)
	reboot := f.takeDiskImage(station)
	f.Run(20 * time.Second)
	f.runCommand(neighbor, station, 0)
	reboot(neighbor)
	station.host.Offline = false
	f.requireEndOfRecovery(time.Minute, station)
	knownbug.ExpectFailure(t, "K4", station.checkSingleAction("sound"))
}

func TestCommandThatTheLostDiskNeverHeldIsHandedOut(t *testing.T) {
	t.Parallel()
	f, station, _, neighbor := newEnrolledStation(t, 1, cellularClass)
	station.host.Offline = true
	f.runCommand(neighbor, station, 0)
	f.restore(station, nil, neighbor)
	station.host.Offline = false
	f.requireEndOfRecovery(time.Minute, station)
	knownbug.ExpectFailure(t, "K5", station.checkSingleAction("sound"))
}

func TestNewCommandIsHandedOutIfEveryRequestIsDelayed(t *testing.T) {
	t.Parallel()
	const delay = 30 * time.Second
	f, station, _, neighbor := newEnrolledStation(t, 1, cellularClass)
	station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == witness.KindListingRequest || message.Kind == witness.KindInquiry {
			request, _ := witness.DecodeListingRequest(message.Body)
			request.MinAge, request.MaxAge = request.MinAge-delay, request.MaxAge-delay
			message.Body, message.RebuildBody = request.Encode(), nil
		}
		return true
	}
	station.host.Offline = true
	f.restore(station, nil, neighbor)
	f.Run(delay / 2)
	f.runCommand(neighbor, station, 0)
	station.host.Offline = false
	f.requireEndOfRecovery(2*time.Minute, station)
	knownbug.ExpectFailure(t, "K8", station.checkSingleAction("sound"))
}

func TestSnapshotClosesIfEveryPeerHasPrunedTheLatestOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, station, setpoint, latest := f.addPeer(wiredClass), f.addStation(cellularClass), f.newAction("close", 0), f.newCommand(time.Second)
	f.publishAt(setpoint, gateway)
	f.publishAt(latest, gateway)
	f.settle()
	gateway.orderSet.MarkPruned([]record.OrderID{latest.ID})
	f.restart(gateway)
	station.setClock(0)
	f.restore(station, nil, gateway)
	f.Run(2 * time.Minute)
	if station.IsRecovering() {
		t.Error("the recovery has not ended after 2 minutes")
	}
	f.requireActions(station, "close")
}

func TestPrunedLatestOrderStillHoldsItsPredecessor(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, station, predecessor, latest := f.addPeer(wiredClass), f.addStation(cellularClass), f.newAction("open", 0), f.newAction("close", 0)
	f.publishAt(predecessor, gateway)
	f.publishAt(latest, gateway)
	f.settle()
	gateway.orderSet.MarkPruned([]record.OrderID{latest.ID})
	f.restart(gateway)
	station.setClock(0)
	f.restore(station, nil, gateway)
	f.Run(2 * time.Minute)
	if station.Status(f.Now()).Witnesses.IsSnapshotOpen {
		t.Error("the snapshot is open after 2 minutes")
	}
	f.requireActions(station)
}

func TestWipedStationRegainsASetpointFromBeforeTheWindow(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, station := f.addPeer(wiredClass), f.addStation(cellularClass)
	f.requirePublication(gateway, f.newDatedOrder("mode", 35).File, nil)
	f.requirePublication(gateway, f.newOrder(100).File, nil)
	f.restore(station, nil, gateway)
	f.requireEndOfRecovery(time.Minute, station)
	knownbug.ExpectFailure(t, "K9", station.checkSingleAction("mode"))
}
