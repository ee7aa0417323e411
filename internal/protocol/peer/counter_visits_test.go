package peer

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

const (
	visitFleetWitnessCount = 18
	// visitFleetHolderCount witnesses intersect every quorum of 3.
	visitFleetHolderCount = visitFleetWitnessCount - 2
	visitFleetDelay       = 300 * time.Millisecond
	// slowSaveDelay passes between the handout of a command and its statement.
	slowSaveDelay = 30 * time.Second
)

// visitFleet has a UHF station that must visit witnesses after each command.
type visitFleet struct {
	*testFleet
	station *testPeer
	// unlinked are the witnesses to which the station had no link at the end of the setup.
	unlinked []*testPeer
	// statedCounts has the highest count that each witness has received since then.
	statedCounts map[*testPeer]uint64
	// visitTimes has the arrival of the first statement on each link to one of unlinked.
	visitTimes []time.Duration
}

// newVisitFleet returns just before the station states the count of a command.
func newVisitFleet(t *testing.T) *visitFleet {
	f := &visitFleet{testFleet: newTestFleet(t, 1), statedCounts: map[*testPeer]uint64{}}
	witnesses := f.addRelays(0)
	for len(witnesses) < visitFleetWitnessCount {
		witnesses = append(witnesses, f.addPeer(wiredClass, witnesses[0]))
	}
	neighbor := f.addPeer(wiredClass, witnesses[0])
	f.station = f.addStation(uhfClass)
	f.station.host.Delay, f.LossRate = visitFleetDelay, 0
	f.station.setWitnesses(witnesses...)
	f.enrollAnew(f.station, neighbor)
	f.Run(5 * time.Minute)
	f.publishAt(f.newCommand(0), neighbor)
	f.Run(slowSaveDelay - time.Second)
	for _, w := range witnesses {
		isUnlinked := f.station.endpoint.FindLink(w.getSerial()) == nil
		if isUnlinked {
			f.unlinked = append(f.unlinked, w)
		}
		var lastLink *link.Link
		w.filterIncoming = func(l *link.Link, kind wire.Kind, body []byte) bool {
			if kind == witness.KindCounter {
				if isUnlinked && l != lastLink {
					lastLink, f.visitTimes = l, append(f.visitTimes, f.Now())
				}
				f.statedCounts[w] = max(f.statedCounts[w], binary.BigEndian.Uint64(body))
			}
			return true
		}
	}
	if f.countRequiredVisits() < 3 {
		t.Fatalf("a round needs %d visits, expected at least 3", f.countRequiredVisits())
	}
	return f
}

func (f *visitFleet) countRequiredVisits() int {
	return len(f.unlinked) - (visitFleetWitnessCount - visitFleetHolderCount)
}

// requireHolders fails the test unless visitFleetHolderCount witnesses have received a count of at least minCount.
func (f *visitFleet) requireHolders(minCount uint64) {
	f.t.Helper()
	holderCount := 0
	for _, count := range f.statedCounts {
		if count >= minCount {
			holderCount++
		}
	}
	if holderCount < visitFleetHolderCount {
		f.t.Errorf("%d witnesses have the count %d, expected %d", holderCount, minCount, visitFleetHolderCount)
	}
}

// runUntilFirstVisit returns the count that the first visit states.
func (f *visitFleet) runUntilFirstVisit() uint64 {
	f.t.Helper()
	if !f.RunUntil(slowSaveDelay, func() bool { return len(f.visitTimes) > 0 }) {
		f.t.Fatal("the station has visited no witness")
	}
	return slices.Max(slices.Collect(maps.Values(f.statedCounts)))
}

// Regression: the concurrent handshakes after a command overflowed a UHF downlink, so small orders of a burst were late.
func TestSlowStationVisitsOneWitnessAtATime(t *testing.T) {
	t.Parallel()
	f := newVisitFleet(t)
	count := f.runUntilFirstVisit()
	f.Run(slowSaveDelay)
	f.requireHolders(count)
	concurrentCount := 0
	for index, visitedAt := range f.visitTimes[1:] {
		// An answer, a handshake and a statement lie between two sequential visits.
		if visitedAt-f.visitTimes[index] < 4*visitFleetDelay {
			concurrentCount++
		}
	}
	if concurrentCount > 1 { // A round escalates if a visit stalls.
		t.Errorf("%d of the visits at %v overlapped the previous one, expected at most 1", concurrentCount, f.visitTimes)
	}
}

// Regression: a round waited for the save of a later command's count, and meanwhile escalated to every witness.
func TestCommandDuringARoundOfVisitsGetsItsOwnRound(t *testing.T) {
	t.Parallel()
	f := newVisitFleet(t)
	count := f.startSecondRound()
	f.station.RecordHandout(f.Now(), true)
	f.Run(slowSaveDelay - 2*time.Second)
	f.requireHolders(count)
	if len(f.visitTimes) >= len(f.unlinked) {
		t.Errorf("the round made %d visits, expected fewer than %d", len(f.visitTimes), len(f.unlinked))
	}
	f.Run(2 * slowSaveDelay)
	f.requireHolders(count + 1)
}

// startSecondRound returns the count of the second round of visits, at its first visit. The first round saves the counter
// for each new holder, which would also save the count of a later command.
func (f *visitFleet) startSecondRound() uint64 {
	f.t.Helper()
	f.Run(2 * slowSaveDelay)
	f.visitTimes = nil
	f.station.RecordHandout(f.Now(), true) // A real order could make the overlay open further links.
	f.Run(slowSaveDelay - time.Second)
	return f.runUntilFirstVisit()
}

func TestCommandsDuringARoundShareTheNextRound(t *testing.T) {
	t.Parallel()
	f := newVisitFleet(t)
	count := f.startSecondRound()
	f.station.RecordHandout(f.Now(), true)
	f.station.RecordHandout(f.Now(), true)
	f.Run(slowSaveDelay - 2*time.Second)
	f.requireHolders(count)
	if maxCount := slices.Max(slices.Collect(maps.Values(f.statedCounts))); maxCount != count {
		t.Errorf("the running round stated the count %d, expected %d", maxCount, count)
	}
	f.Run(2 * slowSaveDelay)
	f.requireHolders(count + 2)

	f.visitTimes = nil
	f.station.RecordHandout(f.Now(), true)
	f.Run(3 * slowSaveDelay)
	if len(f.visitTimes) > 0 {
		t.Errorf("a fourth round made visits at %v, expected none until the budget of 3 rounds has refilled", f.visitTimes)
	}
}

func TestCommandDuringAFailingRoundGetsTheNextRound(t *testing.T) {
	t.Parallel()
	f := newVisitFleet(t)
	count := f.startSecondRound()
	unvisited := slices.DeleteFunc(slices.Clone(f.unlinked), func(w *testPeer) bool { return f.statedCounts[w] >= count })
	setOffline(true, unvisited...)
	f.station.RecordHandout(f.Now(), true)
	f.Run(3 * slowSaveDelay) // The round fails after a minute, and its repetition would follow 5 to 15 minutes later.
	setOffline(false, unvisited...)
	f.Run(2 * slowSaveDelay)
	f.requireHolders(count + 1)
}

func TestSequentialVisitsPassDeadWitnesses(t *testing.T) {
	t.Parallel()
	for _, isReversed := range []bool{false, true} {
		f := newVisitFleet(t)
		if isReversed {
			slices.Reverse(f.unlinked)
		}
		setOffline(true, f.unlinked[:visitFleetWitnessCount-visitFleetHolderCount]...)
		count := f.runUntilFirstVisit()
		f.Run(2 * slowSaveDelay)
		f.requireHolders(count)
	}
}
