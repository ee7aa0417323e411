package chain

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestForkRaisesAlarmsAndNobodySwitches(t *testing.T) {
	for _, lengths := range [][2]int{{1, 1}, {1, 9}, {12, 12}, {70, 3}} {
		f := newTestFleet(t)
		common := rotateKeys(f.genesis, 3, "")
		branches := []*credentials.Network{rotateKeys(common, lengths[0], "left"), rotateKeys(common, lengths[1], "right")}
		nodes := []*testNode{f.addNode(branches[0]), f.addNode(branches[1])}
		nodes[0].dial(nodes[1])
		f.Run(2 * time.Minute)
		for i, n := range nodes {
			if n.findLink(nodes[1-i]) != nil || n.IsDeliveryHeld() || len(n.bans) > 0 {
				t.Errorf("lengths %v, node %d: link open, delivery held or ban %v", lengths, i, n.bans)
			}
			n.restart()
			if status := n.Status(); status.Fork == nil || status.Fork.Generation != 5 || status.Fork.IsUndecided || status.HeadHash != branches[i].Chain.HeadHash() {
				t.Errorf("lengths %v, node %d: status %+v, fork %+v", lengths, i, status, status.Fork)
			}
		}
	}
}

func TestPeerThatMeetsBothBranchesWaitsForAPin(t *testing.T) {
	f := newTestFleet(t)
	common := rotateKeys(f.genesis, 1, "")
	trueBranch, falseBranch := rotateKeys(common, 2, "true"), rotateKeys(common, 4, "false")
	returning, honest, hostile := f.addNode(f.genesis), f.addNode(trueBranch), f.addNode(falseBranch)
	honest.host.Delay = 300 * time.Millisecond
	for range 2 {
		returning.dial(hostile, honest)
		f.Run(2 * time.Minute)
		if status := returning.Status(); status.Fork == nil || !status.Fork.IsUndecided || status.Generation != 2 || !returning.IsDeliveryHeld() {
			t.Fatalf("status %+v, expected an undecided fork after generation 2", status)
		}
		returning.restart()
	}
	_, err := returning.Publish(f.Now(), common.Revoke(record.DeviceKey{1}), RotationOptions{})
	f.expectError(err, ErrFork)
	f.expectError(returning.Pin(f.Now(), credentials.New(2).Chain), record.ErrWrongNetwork)
	if returning.Pin(f.Now(), common.Chain) == nil {
		t.Fatal("pinned a chain that ends before the fork")
	}
	f.expectError(returning.Pin(f.Now(), trueBranch.Chain.Truncate(3)), nil)
	f.waitUntil("the save", returning.IsSaved)
	returning.restart()
	returning.dial(hostile)
	returning.connect(honest)
	if f.Run(time.Minute); returning.Status().Fork != nil || returning.Chain().HeadHash() != trueBranch.Chain.HeadHash() {
		t.Errorf("status %+v, expected the true head and no alarm", returning.Status())
	}
}

func TestPinRepairsAMisledPeer(t *testing.T) {
	f := newTestFleet(t)
	trueBranch, falseBranch := rotateKeys(f.genesis, 1, "true"), rotateKeys(f.genesis, 3, "false")
	misled, honest, hostile := f.addNode(f.genesis), f.addNode(trueBranch), f.addNode(falseBranch)
	misled.connect(hostile)
	hostile.publish(falseBranch.Revoke(honest.device.Certificate.DeviceKey))
	f.waitUntil("the false revocation", func() bool { return len(misled.Status().RevokedDevices) == 1 && misled.IsSaved() })

	f.expectError(misled.Pin(f.Now(), trueBranch.Chain), nil)
	f.waitForChain(trueBranch, misled)
	misled.connect(honest)
	f.expectError(misled.Pin(f.Now(), f.genesis.Chain), nil)
	f.waitUntil("the save", misled.IsSaved)
	if misled.restart(); misled.Chain().HeadHash() != trueBranch.Chain.HeadHash() {
		t.Errorf("generation %d after a pin of genesis and a restart, expected 2", misled.Chain().Generation())
	}
}

func TestPublishedCompetingRotationIsRefused(t *testing.T) {
	f := newTestFleet(t)
	n := f.addNode(rotateKeys(f.genesis, 1, ""))
	_, competing := f.genesis.Rotate(credentials.RotationOptions{Branch: "competing"})
	_, err := n.Publish(f.Now(), competing, RotationOptions{})
	f.expectError(err, ErrChainInDoubt)
	f.Run(comparisonTimeout)
	_, err = n.Publish(f.Now(), competing, RotationOptions{})
	if f.expectError(err, ErrFork); n.Status().Fork == nil {
		t.Error("no fork alarm")
	}
}

func TestLinksOpenWhileAPinIsBeingSaved(t *testing.T) {
	f := newTestFleet(t)
	pinned := rotateKeys(f.genesis, 1, "pinned")
	n, remote := f.addNode(f.genesis), f.addNode(pinned)
	retiring, file := f.genesis.Rotate(credentials.RotationOptions{
		RetireEnrollmentKey: true, Draft: record.RotationDraft{IssuedCertificates: []*record.Certificate{remote.device.Certificate}},
	})
	n.publish(file)
	n.diskError = errors.New("input/output error")
	f.expectError(n.Pin(f.Now(), pinned.Chain), nil)
	n.dial(remote)
	if f.Run(time.Minute); n.Status().HeadHash != retiring.Chain.HeadHash() || !n.IsDeliveryHeld() {
		t.Fatalf("status %+v, expected the old head and held delivery", n.Status())
	}
	n.diskError = nil
	f.waitForChain(pinned, n)
}

// Known failure: a crash between the writes of a pin leaves the true chain with the false branch's revocations.
func TestCrashDuringAPinNeverKeepsTheAbandonedAmendments(t *testing.T) {
	for writeCount, isSaved := 0, false; !isSaved; writeCount++ {
		f := newTestFleet(t)
		trueBranch, falseBranch := rotateKeys(f.genesis, 1, "true"), rotateKeys(f.genesis, 1, "false")
		misled, honest := f.addNode(f.genesis), f.addNode(trueBranch)
		misled.connect(f.addNode(falseBranch))
		misled.publish(falseBranch.Revoke(honest.device.Certificate.DeviceKey))

		f.expectError(misled.Pin(f.Now(), trueBranch.Chain), nil)
		for range writeCount {
			misled.disk[misled.pendingName] = misled.pendingData
			misled.HandleSaved(f.Now(), misled.pendingName, nil)
		}
		isSaved = misled.IsSaved()
		misled.restart()
		isPinned, revokedCount := misled.Chain().HeadHash() == trueBranch.Chain.HeadHash(), len(misled.Status().RevokedDevices)
		if isPinned && revokedCount+len(misled.amendments.current) > 0 || isSaved && !isPinned {
			t.Errorf("crash after %d writes: true head %t, %d revoked devices and %d amendments, expected none with the true head",
				writeCount, isPinned, revokedCount, len(misled.amendments.current))
		}
	}
}

func TestCrashDuringAPinNeverClearsTheAlarmOnTheFalseBranch(t *testing.T) {
	f := newTestFleet(t)
	falseBranch, trueBranch := rotateKeys(f.genesis, 1, "false"), rotateKeys(f.genesis, 1, "true")
	misled := f.addNode(falseBranch)
	misled.diskError = errDiskFailed
	misled.dial(f.addNode(trueBranch))
	f.waitUntil("the alarm", misled.HasForkAlarm)
	f.Run(time.Second)
	f.expectError(misled.Pin(f.Now(), trueBranch.Chain), nil)
	disk := map[string][]byte{}
	for _, queued := range misled.saver.queue {
		if disk[queued.name] = queued.encode(); HasSavedPin(disk) && disk[chainStateName] == nil {
			t.Fatalf("the write of %q records the pin before its chain", queued.name)
		}
	}
	if !HasSavedPin(disk) {
		t.Error("no write records the pin")
	}
}

// The completion of the first save would otherwise be taken for that of the second pin.
func TestPinIsRefusedWhileAnotherChainIsBeingSaved(t *testing.T) {
	f := newTestFleet(t)
	first, second := rotateKeys(f.genesis, 1, "first"), rotateKeys(f.genesis, 1, "second")
	n := f.addNode(f.genesis)
	f.expectError(n.Pin(f.Now(), first.Chain), nil)
	f.expectError(n.Pin(f.Now(), second.Chain), ErrChainInDoubt)
	f.waitUntil("the first save", n.IsSaved)
	f.expectError(n.Pin(f.Now(), second.Chain), nil)
	f.waitUntil("the second save", n.IsSaved)
	if n.restart(); n.Chain().HeadHash() != second.Chain.HeadHash() {
		t.Errorf("head %s, expected %s", n.Chain().HeadHash(), second.Chain.HeadHash())
	}
}
