package chain

import (
	"errors"
	"slices"
	"testing"
	"time"
)

var errDiskFailed = errors.New("the disk has failed")

func TestChainIsNotUsedBeforeItIsOnDisk(t *testing.T) {
	f := newTestFleet(t)
	second := rotateKeys(f.genesis, 1, "")
	victim, honest := f.addNode(f.genesis), f.addNode(second)
	victim.isDiskHung = true
	victim.dial(honest)
	f.Run(5 * time.Minute)
	head, _ := DecodeHead(victim.BuildHello())
	if victim.Chain().Generation() != 1 || head.Generation != 1 || victim.Status().Generation != 1 || !victim.IsChainUnsaved() || !victim.IsDeliveryHeld() {
		t.Fatalf("generation %d in use and %d announced, status %+v; expected 1 and a pending write", victim.Chain().Generation(), head.Generation, victim.Status())
	}
	if victim.HandleSaveStalled(f.Now(), errDiskFailed); victim.Chain().Generation() != 2 || victim.Status().Generation != 1 {
		t.Fatalf("generation %d in use after the stall, status %+v; expected 2 for relaying only", victim.Chain().Generation(), victim.Status())
	}
	victim.isDiskHung = false
	victim.Flush(f.Now())
	f.waitForChain(second, victim)
	status := victim.Status()
	if victim.restart(); victim.Chain().Generation() != 2 || status.Generation != 2 || status.SaveError != nil {
		t.Errorf("status %+v, generation %d after a restart; expected 2", status, victim.Chain().Generation())
	}
}

func TestSavesKeepTheirOrderWhileTheDiskFails(t *testing.T) {
	w, amendments := saver{failure: errDiskFailed}, "amendments 1"
	addAmendments := func() { w.add(save{name: amendmentStateName, encode: func() []byte { return []byte(amendments) }}) }
	addState := func(name, data string) { w.add(save{name: name, encode: func() []byte { return []byte(data) }}) }
	addAmendments()
	addState(chainStateName, "chain 2")
	amendments = "amendments 2"
	addAmendments()
	addAmendments()
	addState(AbandonedStateName, "abandoned")
	addState(chainStateName, "pinned chain")
	addState(chainStateName, "longer pinned chain")
	var written []string
	for _, queued := range w.queue {
		written = append(written, string(queued.encode()))
	}
	if expected := []string{"amendments 1", "chain 2", "amendments 2", "abandoned", "longer pinned chain"}; !slices.Equal(written, expected) {
		t.Errorf("writes %q, expected %q", written, expected)
	}
}
