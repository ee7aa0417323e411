package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func (f *testFleet) requireDisputeCount(p *testPeer, expected int) {
	f.t.Helper()
	if disputes := p.Status(f.Now()).Witnesses.Disputes; len(disputes) != expected {
		f.t.Fatalf("peer %d: disputes %v, expected %d", p.getSerial(), disputes, expected)
	}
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
	f.requireActions(station, "open", "close")
	f.requireDisputeCount(station, 0)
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

func TestCaughtUpPredecessorOfAPostdatedOrderIsSkipped(t *testing.T) {
	t.Parallel()
	for lead, disputeCount := range map[time.Duration]int{0: 0, 4 * time.Minute: 1} {
		f := newTestFleet(t, 1)
		witnesses := f.addClockedWitnesses(0, 0, 0)
		entry := f.addPeer(wiredClass, witnesses...)
		f.publishAt(f.newDatedAction("close", lead), entry)
		f.settle()
		f.publishAt(f.newDatedAction("open", 24*time.Hour), entry)
		f.Run(30 * time.Second)
		station := f.addClockedStation(0, witnesses...)
		f.Run(10 * time.Minute)
		f.requireActions(station, "open")
		f.requireDisputeCount(station, disputeCount) // The predecessor from a fast clock has the issue time of a correction.
	}
}

func TestCorrectionsOfABatchAreExecutedAfterThePostdatedTime(t *testing.T) {
	t.Parallel()
	const subjectCount = 40
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0)
	entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0, witnesses...)
	var orders []credentials.Order
	for _, lead := range []time.Duration{70 * time.Minute, 0} {
		f.settle()
		setOffline(lead == 0, station)
		for index := range subjectCount {
			orders = append(orders, f.keys.NewOrder(fmt.Sprint("intake/", index), credentials.Epoch+(f.Now()+lead).Milliseconds(), nil))
			f.publishAt(orders[len(orders)-1], entry)
		}
	}
	f.Run(75 * time.Minute)
	setOffline(false, station)
	f.Run(3 * time.Minute)
	for index := range subjectCount {
		f.requireRanking(t, station, orders[index], orders[subjectCount+index])
	}
	f.requireDisputeCount(station, 0)
}

// The station's own clock shows no fault in the order, so only witnesses that are hostile could be saying the same.
func TestCorrectionIsExecutedIfThePostdatedOrderArrivesAfterItsTime(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addClockedWitnesses(0, 0, 0)
	entry := f.addPeer(wiredClass, witnesses...)
	f.publishAt(f.newDatedAction("open", 70*time.Minute), entry)
	f.settle()
	f.publishAt(f.newDatedAction("close", 0), entry)
	f.settle()
	setOffline(true, entry)
	f.Run(75 * time.Minute)
	station := f.addClockedStation(0, witnesses...)
	f.settle()
	knownbug.ExpectFailure(t, "I7", station.checkSingleAction("close"))
	f.requireDisputeCount(station, 1)
	f.publishAt(f.newDatedAction("close anew", 0), witnesses[0])
	f.settle()
	f.requireActions(station, "open", "close anew")
	f.requireDisputeCount(station, 0)
}

// The station gets the orders under an hour before their signed time, so only the witnesses know that they are postdated.
func TestCorrectionsBeyondTheStatedLimitsAreExecutedOrDisputed(t *testing.T) {
	t.Parallel()
	const maxStatedDiscountCount, maxStatedCorrectionCount = 8, 256
	for _, subjectCount := range []int{maxStatedDiscountCount + 1, maxStatedCorrectionCount + 1} {
		f := newTestFleet(t, 1)
		witnesses := f.addClockedWitnesses(0, 0)
		entry := f.addPeer(wiredClass, witnesses...)
		publishBatch := func(lead time.Duration) (orders []credentials.Order) {
			for index := range subjectCount {
				orders = append(orders, f.keys.NewOrder(fmt.Sprint("intake/", index), credentials.Epoch+(f.Now()+lead).Milliseconds(), nil))
				f.publishAt(orders[index], entry)
				f.Run(20 * time.Millisecond)
			}
			return orders
		}
		f.settle()
		postdated := publishBatch(70 * time.Minute)
		f.Run(20 * time.Minute)
		station := f.addClockedStation(0, witnesses...)
		f.Run(2 * time.Minute)
		if subjectCount > maxStatedCorrectionCount {
			setOffline(true, station)
		}
		corrections := publishBatch(0)
		f.Run(time.Minute)
		setOffline(false, station)
		f.Run(3 * time.Minute)
		index, skippedCount := station.orderSet.Index(), 0
		for subjectIndex := range subjectCount {
			first, _ := index.Find(postdated[subjectIndex].ID)
			if second, _ := index.Find(corrections[subjectIndex].ID); !index.GetDiscounts().IsLater(&second, &first) {
				skippedCount++
			}
		}
		if limit := max(0, subjectCount-maxStatedCorrectionCount); skippedCount > limit {
			t.Errorf("%d subjects: %d corrections are skipped, expected at most %d", subjectCount, skippedCount, limit)
		}
		f.requireDisputeCount(station, skippedCount)
	}
}

func TestReversalThatTheOwnClockContradictsIsDisputed(t *testing.T) {
	t.Parallel()
	// The witnesses are slow in the first case. In the second, all clocks are right, and the first order is postdated.
	for clockError, expectedCount := range map[time.Duration]int{-2 * time.Hour: 1, 0: 0} {
		f := newTestFleet(t, 1)
		witnesses := f.addClockedWitnesses(clockError, clockError, clockError)
		entry, station := f.addPeer(wiredClass, witnesses...), f.addClockedStation(0, witnesses...)
		f.settle()
		f.publishAt(f.newDatedAction("first", clockError+2*time.Hour), entry)
		f.settle()
		f.publishAt(f.newDatedAction("second", clockError), entry)
		f.settle()
		f.requireActions(station, "first", "second")
		f.requireDisputeCount(station, expectedCount)
		f.restartWithDeliveryTimes(station, witnesses, func(*orderset.Entry) int64 { return credentials.Epoch + f.Now().Milliseconds() })
		f.settle()
		f.requireDisputeCount(station, expectedCount)
		f.publishAt(f.newDatedAction("third", 0), entry)
		f.settle()
		f.requireDisputeCount(station, 0)
	}
}
