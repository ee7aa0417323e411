package chain

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/heap"
	"marrowbasin.example/quorumcast/record"
)

func TestRotationSpreadsOverOpenLinks(t *testing.T) {
	f := newTestFleet(t)
	first, middle, last := f.addNode(f.genesis), f.addNode(f.genesis), f.addNode(f.genesis)
	middle.connect(first, last)
	second, file := sealOrders(f.genesis)
	first.publish(file)
	f.waitForChain(second, first, middle, last)
	f.waitUntil("confirmation", func() bool { return middle.GetRemoteGeneration(middle.findLink(last)) == 2 })
	if isDuplicate, err := last.Publish(f.Now(), file, RotationOptions{}); !isDuplicate || err != nil {
		t.Errorf("second publish: duplicate %t, error %v", isDuplicate, err)
	}
}

// Known failures: a signed rotation with a skipped number, a repeated number, a wrong parent or a
// meaningless threshold takes effect, leaves state on disk, or keeps the true chain from being accepted.
func TestInvalidRotationLeavesNoTrace(t *testing.T) {
	for name, modify := range map[string]func(*record.Rotation){
		"skipped number":            func(r *record.Rotation) { r.Number = 3 },
		"repeated number":           func(r *record.Rotation) { r.Number = 1 },
		"wrong parent":              func(r *record.Rotation) { r.Parent[0]++ },
		"threshold 0":               func(r *record.Rotation) { r.Threshold = 0 },
		"threshold above key count": func(r *record.Rotation) { r.Threshold = 6 },
		"no keys":                   func(r *record.Rotation) { r.Threshold, r.Administrators = 0, nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			second := rotateKeys(f.genesis, 1, "")
			rotation := *second.Chain.Head().Rotation
			modify(&rotation)
			content := rotation.Encode()
			victim, hostile := f.addNode(f.genesis), f.addNode(second)
			hostile.replaceAnswers(record.EncodeSigned(content,
				second.SignContent(record.TypeRotation, content, 0, 1, 2), f.genesis.SignContent(record.TypeRotation, content, 0, 1, 2)))
			victim.dial(hostile)
			f.Run(2 * time.Minute)
			if victim.receivedBytes[KindRotations] == 0 || victim.Chain().Generation() != 1 || len(victim.disk) != 0 || victim.findLink(hostile) != nil {
				t.Fatalf("received %d bytes, generation %d, %d states on disk, link %v; expected a refusal and a closed link",
					victim.receivedBytes[KindRotations], victim.Chain().Generation(), len(victim.disk), victim.findLink(hostile))
			}
			victim.connect(f.addNode(second))
			f.waitForChain(second, victim)
		})
	}
}

func TestUnderSignedRotationIsMisbehavior(t *testing.T) {
	f := newTestFleet(t)
	second := rotateKeys(f.genesis, 1, "")
	content := second.Chain.Head().Rotation.Encode()
	victim, hostile := f.addNode(f.genesis), f.addNode(second)
	hostile.replaceAnswers(record.EncodeSigned(content,
		second.SignContent(record.TypeRotation, content, 0, 1, 2), f.genesis.SignContent(record.TypeRotation, content, 0, 1)))
	victim.dial(hostile)
	f.waitUntil("the ban", func() bool { return len(victim.bans) > 0 })
	f.expectError(victim.bans[0], record.ErrBelowThreshold)
}

func TestUnprovenHeadBlocksOnlyItsOwnLink(t *testing.T) {
	f := newTestFleet(t)
	victim, honest, silent := f.addNode(f.genesis), f.addNode(f.genesis), f.addNode(rotateKeys(f.genesis, 5, "unproven"))
	silent.filter = dropKind(KindRotations)
	victim.dial(silent, honest)
	f.waitUntil("the first link", func() bool { return victim.links.Len() > 0 })
	if f.Run(comparisonTimeout); !victim.carriesOrdersFrom(honest) || !victim.IsBlocked(victim.findLink(silent)) {
		t.Fatalf("status %+v, expected one usable and one blocked link", victim.Status())
	}
	second, file := sealOrders(f.genesis)
	honest.publish(file)
	f.waitForChain(second, victim)
	f.waitUntil("the end of the blocked link", func() bool { return victim.findLink(silent) == nil })
}

func TestDeliveryWaitsForHeadsAfterAnOutage(t *testing.T) {
	f := newTestFleet(t)
	second := rotateKeys(f.genesis, 1, "")
	victim, stale, honest := f.addNode(f.genesis), f.addNode(f.genesis), f.addNode(second)
	if f.Run(time.Hour); victim.IsDeliveryHeld() {
		t.Fatal("a peer without links holds its own orders")
	}
	honest.host.Delay = time.Second
	victim.dial(stale, honest)
	f.waitUntil("the first link", func() bool { return victim.findLink(stale) != nil })
	f.waitUntil("delivery", func() bool { return !victim.IsDeliveryHeld() })
	if generation := victim.Chain().Generation(); generation != 2 {
		t.Errorf("delivery resumed at generation %d, before the slow honest neighbor was heard", generation)
	}
}

func TestChainWhoseWriteFailsIsUsedButReportedAsUnsaved(t *testing.T) {
	f := newTestFleet(t)
	second := rotateKeys(f.genesis, 1, "")
	victim, honest := f.addNode(f.genesis), f.addNode(second)
	victim.diskError = errors.New("no space left on device")
	victim.dial(honest)
	f.Run(5 * time.Minute)
	if status := victim.Status(); status.Generation != 1 || victim.Chain().Generation() != 2 || status.SaveError == nil || !victim.IsChainUnsaved() ||
		victim.HoldsRecord(second.Chain.HeadHash()) {
		t.Fatalf("status %+v, chain unsaved %t, rotation confirmed %t", status, victim.IsChainUnsaved(), victim.HoldsRecord(second.Chain.HeadHash()))
	}
	victim.diskError = nil
	if !f.RunUntil(time.Minute, func() bool { return !victim.IsChainUnsaved() }) {
		t.Fatal("the chain is not saved although the disk works")
	}
	if victim.restart(); victim.Chain().Generation() != 2 {
		t.Errorf("generation %d after a restart, expected 2", victim.Chain().Generation())
	}
}

func TestCatchUpOverManyGenerationsIsLinear(t *testing.T) {
	generationCount := 1000
	if testing.Short() {
		generationCount = 200
	}
	f := newTestFleet(t)
	head := rotateKeys(f.genesis, generationCount, "")
	chainSize := len(head.Chain.Encode())
	sources := []*testNode{f.addNode(head), f.addNode(head), f.addNode(head), f.addNode(head)}
	heapBefore, returning := heap.MeasureLiveBytes(), f.addNode(f.genesis)
	returning.dial(sources...)
	f.waitForChain(head, returning)
	heapGrowth := heap.MeasureLiveBytes() - heapBefore - chainSize // the latter is the test's disk
	t.Logf("%d generations, %d bytes: %v, %d bytes received, %d written, %d signature checks, %d bytes of heap",
		generationCount, chainSize, f.Now(), returning.receivedBytes[KindRotations], returning.writtenBytes, returning.signatureCount, heapGrowth)
	if limit := 2*credentials.Threshold*generationCount + 4*len(sources); returning.signatureCount > limit {
		t.Errorf("%d signature checks, limit %d", returning.signatureCount, limit)
	}
	if returning.receivedBytes[KindRotations] > 2*chainSize || returning.writtenBytes > 3*chainSize || heapGrowth > 4*chainSize+512<<10 {
		t.Errorf("the cost is not proportional to the chain's %d bytes", chainSize)
	}
}

func TestRepeatedRequestsExhaustTheLinksBudget(t *testing.T) {
	f := newTestFleet(t)
	head := rotateKeys(f.genesis, 50, "")
	server, leech := f.addNode(head), f.addNode(head)
	leech.connect(server)
	start := f.Now()
	for range 100 {
		leech.findLink(server).Send(link.Message{Kind: KindRotationRequest, Body: []byte{2, 0xff, 0xff, 0x7f}})
		f.Run(time.Second)
	}
	limit := servingBurst + servingRate*int((f.Now()-start).Seconds()) + 2*maxResponseSize
	if received := leech.receivedBytes[KindRotations]; received < servingBurst || received > limit {
		t.Errorf("served %d bytes, expected %d to %d", received, servingBurst, limit)
	}
}
