package peer

import (
	"testing"
	"time"
)

// A witness has thousands of links, and hundreds of visits a second.
func TestVisitCausesNoPassOverAllLinks(t *testing.T) {
	t.Parallel()
	const linkCount, visitCount = 400, 100
	h := newTestHub(t, linkCount)
	previousCount := h.endpoint.GetIterationCount()
	h.runSecond(visitCount, 0)
	h.fleet.Run(time.Second)
	if count := h.countLinks(); count < linkCount || h.visitCount < visitCount {
		t.Fatalf("%d links after %d visits, expected %d after %d", count, h.visitCount, linkCount, visitCount)
	}
	if stepCount := (h.endpoint.GetIterationCount() - previousCount) / visitCount; stepCount >= linkCount {
		t.Errorf("%d iteration steps for each visit with %d links, expected less than one pass", stepCount, linkCount)
	}
	if err := h.CheckInvariants(); err != nil {
		t.Error(err)
	}
}

func TestOrderOfABatchCausesNoPassOverAllFrames(t *testing.T) {
	t.Parallel()
	const linkCount, orderCount, maxStepCount = 50, 400, 100
	h := newTestHub(t, linkCount)
	previousCount := h.endpoint.GetIterationCount()
	h.runSecond(0, orderCount)
	if count := h.orderSet.Count(); count != orderCount {
		t.Fatalf("the hub holds %d orders, expected %d", count, orderCount)
	}
	if stepCount := (h.endpoint.GetIterationCount() - previousCount) / orderCount; stepCount > maxStepCount {
		t.Errorf("%d iteration steps for each of %d orders, expected at most %d", stepCount, orderCount, maxStepCount)
	}
}
