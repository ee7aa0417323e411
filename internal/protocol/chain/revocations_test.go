package chain

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestRotationMustCarryOverEveryRevocation(t *testing.T) {
	f := newTestFleet(t)
	entry, offline, stolenKey := f.addNode(f.genesis), f.addNode(f.genesis), record.DeviceKey{1}
	second, rotation := sealOrders(f.genesis)
	entry.publish(f.genesis.Revoke(stolenKey))
	if _, err := entry.Publish(f.Now(), rotation, RotationOptions{AbandonsOrders: true}); err == nil {
		t.Fatal("a rotation that omits a revocation was accepted")
	}
	_, err := entry.Publish(f.Now(), rotation, RotationOptions{Supplements: []*record.File{second.Revoke(stolenKey)}})
	f.expectError(err, nil)
	offline.connect(entry)
	f.waitUntil("the revocation", func() bool { return offline.IsRevoked(stolenKey) })
}

func TestRotationMustCarryOverTheAdoptionOfAnOrderThatThePeerLacks(t *testing.T) {
	f := newTestFleet(t)
	second := rotateKeys(f.genesis, 1, "")
	_, rotation := sealOrders(second)
	entry := f.addNode(second)
	entry.publish(second.Adopt(signOrders(f.genesis, 1)[0].ID))
	_, err := entry.Publish(f.Now(), rotation, RotationOptions{})
	f.expectError(err, ErrStrandsOrders)
}

func TestPinKeepsTheRevocationsFromBeforeTheFork(t *testing.T) {
	f := newTestFleet(t)
	n, sharedKey, falseKey := f.addNode(f.genesis), record.DeviceKey{2}, record.DeviceKey{1}
	falseKeys, falseRotation := f.genesis.Rotate(credentials.RotationOptions{Branch: "false", Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{sharedKey}}})
	n.publish(f.genesis.Revoke(sharedKey))
	n.publish(falseRotation)
	n.publish(falseKeys.Revoke(falseKey))
	n.restart()
	f.expectError(n.Pin(f.Now(), rotateKeys(f.genesis, 1, "").Chain), nil)
	f.waitUntil("the pin", n.IsSaved)
	for range 2 {
		if status := n.Status(); !slices.Equal(status.RevokedDevices, []record.DeviceKey{sharedKey}) || status.UncommittedRevocationCount != 1 {
			t.Fatalf("revoked devices %v, of which %d are omitted; expected only %s, as omitted", status.RevokedDevices, status.UncommittedRevocationCount, sharedKey)
		}
		n.restart()
	}
}

func TestRevocationsOfTwoPartitionsMergeAtTheAmendmentLimit(t *testing.T) {
	f := newTestFleet(t)
	first, second := f.addNode(f.genesis), f.addNode(f.genesis)
	for index := range maxAmendmentCount - 1 {
		revocation := f.genesis.Revoke(record.DeviceKey{0, byte(index >> 8), byte(index)})
		first.publish(revocation)
		second.publish(revocation)
	}
	first.publish(f.genesis.Revoke(record.DeviceKey{1}))
	second.publish(f.genesis.Revoke(record.DeviceKey{2}))
	_, err := first.Publish(f.Now(), f.genesis.Revoke(record.DeviceKey{3}), RotationOptions{})
	f.expectError(err, errAmendmentLimit)
	late := f.addNode(f.genesis)
	first.dial(second, late)
	f.Run(10 * time.Minute)
	for _, n := range []*testNode{first, second, late} {
		n.restart()
		if count := len(n.Status().RevokedDevices); count != maxAmendmentCount+1 {
			t.Errorf("node %d has %d revoked devices, expected %d", n.device.Certificate.Serial, count, maxAmendmentCount+1)
		}
	}
}

func TestPinVoidsTheFalseRevocationsOfAStateWithoutGenerations(t *testing.T) {
	f := newTestFleet(t)
	n, falseKey := f.addNode(f.genesis), record.DeviceKey{1}
	_, falseRotation := f.genesis.Rotate(credentials.RotationOptions{Branch: "false", Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{falseKey}}})
	n.publish(falseRotation)
	n.disk[amendmentStateName] = wire.AppendLengthPrefixed(nil, falseKey[:])
	n.restart()
	f.expectError(n.Pin(f.Now(), rotateKeys(f.genesis, 1, "").Chain), nil)
	if f.waitUntil("the pin", n.IsSaved); n.IsRevoked(falseKey) {
		t.Error("a key that only the false rotation names is revoked after the pin")
	}
}

// The disk equals that of the previous test, whose key must be admitted.
func TestPinReportsTheTrueRevocationsThatAStateWithoutGenerationsLoses(t *testing.T) {
	f := newTestFleet(t)
	n, stolenKey := f.addNode(f.genesis), record.DeviceKey{1}
	n.publish(f.genesis.Revoke(stolenKey))
	_, falseRotation := f.genesis.Rotate(credentials.RotationOptions{Branch: "false", Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{stolenKey}}})
	n.publish(falseRotation)
	n.disk[amendmentStateName] = wire.AppendLengthPrefixed(nil, stolenKey[:])
	n.restart()
	f.expectError(n.Pin(f.Now(), rotateKeys(f.genesis, 1, "").Chain), nil)
	f.waitUntil("the pin", n.IsSaved)
	n.restart()
	if devices := n.Status().ReadmittedDevices; !slices.Equal(devices, []record.DeviceKey{stolenKey}) {
		t.Errorf("readmitted devices %v, expected %s", devices, stolenKey)
	}
	n.publish(rotateKeys(f.genesis, 1, "").Revoke(stolenKey))
	if devices := n.Status().ReadmittedDevices; len(devices) > 0 || !n.IsRevoked(stolenKey) {
		t.Errorf("readmitted devices %v after a new revocation, expected none", devices)
	}
}

func TestUndoingAPinRestoresTheAmendments(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newTestFleet(t)
		n, earlierKey, laterKey := f.addNode(f.genesis), record.DeviceKey{1}, record.DeviceKey{2}
		second, secondRotation := sealOrders(f.genesis)
		third, thirdRotation := second.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{earlierKey}}})
		adoptedID := signOrders(f.genesis, 1)[0].ID
		for _, file := range []*record.File{secondRotation, second.Revoke(earlierKey), thirdRotation, third.Revoke(laterKey), third.Adopt(adoptedID)} {
			n.publish(file)
		}
		for _, pinned := range []*credentials.Network{rotateKeys(f.genesis, 1, "false"), third} {
			f.expectError(n.Pin(f.Now(), pinned.Chain), nil)
			if f.waitUntil("the pin", n.IsSaved); isRestarted {
				n.restart()
			}
			if expected := pinned == third; n.IsRevoked(earlierKey) != expected || n.IsRevoked(laterKey) != expected || n.IsAdopted(adoptedID) != expected {
				t.Fatalf("restarted %v: revoked devices %v and adoption %v, expected all in force: %v", isRestarted, n.Status().RevokedDevices, n.IsAdopted(adoptedID), expected)
			}
		}
		late := f.addNode(f.genesis)
		late.connect(n)
		f.waitUntil("both revocations", func() bool { return late.IsRevoked(earlierKey) && late.IsRevoked(laterKey) })
	}
}
