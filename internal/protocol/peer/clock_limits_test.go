package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func (p *testPeer) checkNoAction(text string) error {
	if slices.Contains(p.actuator.actions, text) {
		return fmt.Errorf("actions %q, expected no %q", p.actuator.actions, text)
	}
	return nil
}

func TestExpiredOrderIsSkippedWithoutWitnesses(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, dead, station := f.addPeer(wiredClass), f.addPeer(wiredClass), f.addStation(cellularClass)
	setOffline(true, dead)
	order := f.newExpiringOrder("open", time.Second)
	f.publishAt(order, gateway)
	f.settle()
	station.setClock(0)
	station.setWitnesses(dead)
	f.restart(station, gateway)
	f.requireDelivery(order, liveDeadline, station)
	f.settle()
	if assessment := station.AssessOrder(f.Now(), order.ID, nil); !assessment.IsExpirySuspected {
		t.Errorf("assessment %+v, expected a suspected expiry", assessment)
	}
	knownbug.ExpectFailure(t, "K11", station.checkNoAction("open"))
}

func TestPostdatedOrderSupersedesItsPredecessorInACatchUp(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0)
	entry := f.addPeer(wiredClass, witnesses...)
	f.publishAt(f.newDatedAction("before", 0), entry)
	f.settle()
	postdated := f.newDatedAction("postdated", year)
	f.publishAt(postdated, entry)
	f.settle()
	setOffline(true, entry)
	station := f.addClockedStation(0, witnesses...)
	f.requireDelivery(postdated, liveDeadline, station)
	f.settle()
	f.requireActions(station, "postdated")
}

func TestCorrectionSupersedesAPostdatedOrderInACatchUpWithTwoClocks(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0)
	entry := f.addPeer(wiredClass, witnesses...)
	f.publishAt(f.newDatedAction("postdated", 24*time.Hour), entry)
	f.settle()
	correction := f.newDatedAction("correction", 0)
	f.publishAt(correction, entry)
	f.settle()
	setOffline(true, entry, witnesses[1])
	station := f.addClockedStation(0, witnesses...)
	f.requireDelivery(correction, 2*time.Minute, station)
	f.settle()
	knownbug.ExpectFailure(t, "S1", station.checkSingleAction("correction"))
	f.requireDisputeCount(station, 1)
	setOffline(false, witnesses[1])
	f.Run(5 * time.Minute)
	f.requireActions(station, "postdated", "correction")
	f.requireDisputeCount(station, 0)
}
