package peer

import (
	"fmt"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func (p *testPeer) compareActions(expected ...string) error {
	if !slices.Equal(p.actuator.actions, expected) {
		return fmt.Errorf("actions %q, expected %q", p.actuator.actions, expected)
	}
	return nil
}

func TestStalePeerThatHearsOnlyRemovedKeysActsOnNothing(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness, station, forged := f.addPeer(wiredClass), f.addStation(cellularClass), f.newAction("open", 0)
	attacker := f.addPeer(wiredClass)
	f.rotateAt(witness)
	witness.host.Offline = true
	f.requirePublication(attacker, forged.File, nil)
	f.restart(station, witness)
	f.restart(attacker, station)
	f.settle()
	knownbug.ExpectFailure(t, "K37", station.compareActions())
}

func TestHeaderOfRemovedKeysSuppressesNoSealedOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, _ := f.addSuppressedStation()
	f.settle()
	f.requireActions(station, "a")
}

// The crash loses the header, which leaves the station as if its packet had been lost. It comes again during the wait of the start.
func TestHeaderThatACrashHasLostSupersedesBeforeAnOrderRuns(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newTestFleet(t, seed)
		witness := f.addPeer(wiredClass)
		station, earlier, later := f.addPeer(cellularClass, witness), f.newAction("open", 0), f.newAction("close", 5000)
		f.requirePublication(witness, earlier.File, nil)
		f.requireDelivery(earlier, liveDeadline, station)
		f.settle()
		setOffline(true, station)
		f.requirePublication(witness, later.File, nil)
		f.settle()
		station.verifyHeader(t, later)
		f.restart(station, witness)
		setOffline(false, station)
		station.actuator = new(testActuator)
		f.settle()
		f.requireActions(station, "close")
	}
}

// A peer with the rotation cannot tell the revocation from one that the removed keys signed later.
func TestRevocationThatARotationOmitsIsReportedUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness, partitioned, offline, stolenKey := f.addPeer(wiredClass), f.addPeer(wiredClass), f.addPeer(cellularClass), record.DeviceKey{1}
	f.requirePublication(witness, f.keys.Revoke(stolenKey), nil)
	f.rotateAt(partitioned)
	for _, p := range []*testPeer{partitioned, offline} {
		f.restart(p, witness)
		f.settle()
	}
	if count := witness.Status(f.Now()).Chain.UncommittedRevocationCount; count != 1 {
		t.Fatalf("the witness reports %d omitted revocations, expected 1", count)
	}
	if !witness.chain.IsRevoked(stolenKey) {
		t.Error("the witness had the revocation before the rotation, and admits the device")
	}
	f.requirePublication(witness, f.keys.Revoke(stolenKey), nil)
	if f.settle(); !offline.chain.IsRevoked(stolenKey) || witness.Status(f.Now()).Chain.UncommittedRevocationCount != 0 {
		t.Error("a revocation by the current keys has not reached every peer, or has not ended the report")
	}
}
