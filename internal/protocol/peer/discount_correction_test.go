package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// checkCorrectionExecuted returns an error if station has executed "open" but skipped "close". Any other wrong result fails the test.
func checkCorrectionExecuted(t *testing.T, station *testPeer) error {
	t.Helper()
	actions, expected := station.actuator.actions, []string{"open", "close"}
	if slices.Equal(actions, expected) {
		return nil
	}
	err := fmt.Errorf("actions %q, expected %q", actions, expected)
	if !slices.Equal(actions, []string{"open"}) {
		t.Fatal(err)
	}
	return err
}

func TestOutvotedFastStationExecutesACorrection(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0, 0)
	entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(2*time.Hour, witnesses...)
	f.settle()
	f.publishAt(f.newDatedAction("open", 2*time.Hour), entry)
	f.settle()
	f.publishAt(f.newDatedAction("close", 0), entry)
	f.settle()
	f.requireActions(station, "open", "close")
}

func TestCaughtUpCorrectionFromAFastClockIsExecuted(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0, 0)
	entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0, witnesses...)
	f.settle()
	f.publishAt(f.newDatedAction("open", 24*time.Hour), entry)
	f.settle()
	setOffline(true, station)
	correction := f.newDatedAction("close", 4*time.Minute)
	f.publishAt(correction, entry)
	f.Run(2 * time.Minute)
	setOffline(false, station)
	f.restart(station, witnesses...)
	f.requireDelivery(correction, time.Minute, station)
	f.Run(10 * time.Minute)
	knownbug.ExpectFailure(t, "Z11", checkCorrectionExecuted(t, station))
}

func TestSecondPostdatedOrderRequestsTheStatedDiscounts(t *testing.T) {
	t.Parallel()
	for _, firstLead := range []time.Duration{24 * time.Hour, 48 * time.Hour} {
		t.Run(firstLead.String(), func(t *testing.T) {
			t.Parallel()
			f := newTestFleet(t, 1)
			witnesses := f.addClockedWitnesses(0, 0, 0)
			entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0, witnesses...)
			f.settle()
			f.publishAt(f.keys.NewOrder("notice", credentials.Epoch+(f.Now()+firstLead).Milliseconds(), nil), entry)
			f.Run(15 * time.Second)
			setOffline(true, station)
			postdated := f.newDatedAction("open", 24*time.Hour)
			f.publishAt(postdated, entry)
			f.Run(3 * time.Second)
			correction := f.newDatedAction("close", 0)
			f.publishAt(correction, entry)
			f.Run(12 * time.Second)
			setOffline(false, station)
			f.settle()
			f.requireRanking(t, station, postdated, correction)
		})
	}
}
