package successor

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// newChainEntry returns a command whose ID prefix is number.
func newChainEntry(number int, isOwn bool) orderset.Entry {
	entry := orderset.Entry{Subject: orderset.NewSubject("gate"), Generation: 1, IssuedAt: credentials.Epoch + int64(number), OneShot: true}
	if binary.BigEndian.PutUint64(entry.ID[:], uint64(number)); !isOwn {
		entry.Targets = orderset.NewTargetSet([]string{"elsewhere"})
	}
	return entry
}

func (t *Tracker) addChainHeader(entry orderset.Entry, predecessorNumber int) {
	header := &pendingHeader{Entry: entry}
	t.insertHeader(header)
	t.recordPredecessor(0, &header.Entry, uint64(predecessorNumber))
}

func (t *Tracker) storeChainEntry(entry orderset.Entry) {
	t.config.OrderSet.Index().Insert(entry)
	t.HandleWritten(0, entry.ID)
}

// Headers and bodies of a random tree of orders arrive in a random sequence.
func TestGapsMatchAWalkAlongTheChain(t *testing.T) {
	const orderCount = 24
	for seed := range uint64(200) {
		random, tracker := rand.New(rand.NewPCG(seed, 0)), startTracker(map[string][]byte{}, new([]byte))
		var entries [orderCount + 1]orderset.Entry
		var predecessors, arrivalCounts [orderCount + 1]int
		var isOwn [orderCount + 1]bool
		for number := 1; number <= orderCount; number++ {
			isOwn[number], predecessors[number] = random.IntN(2) == 0, max(0, number-1-random.IntN(3))
			entries[number] = newChainEntry(number, isOwn[number])
		}
		for _, event := range random.Perm(2 * orderCount) {
			number := 1 + event/2
			if arrivalCounts[number]++; arrivalCounts[number] == 1 {
				tracker.addChainHeader(entries[number], predecessors[number])
			} else {
				tracker.storeChainEntry(entries[number])
			}
			for number := 1; number <= orderCount; number++ {
				missing := predecessors[number]
				for missing != 0 && (arrivalCounts[missing] == 2 || arrivalCounts[missing] == 1 && !isOwn[missing]) {
					missing = predecessors[missing]
				}
				rank, hasGap := tracker.GetGapRank(&entries[number]), isOwn[number] && arrivalCounts[number] > 0 && missing != 0
				if hasGap != (rank != record.Rank{}) || hasGap && (entries[missing].Rank().IsAbove(rank) ||
					arrivalCounts[missing] == 1 && rank != entries[missing].Rank()) {
					t.Fatalf("seed %d: order %d has the gap rank %v, expected hasGap %t at order %d", seed, number, rank, hasGap, missing)
				}
			}
		}
		if tracker.advanceGaps(time.Minute); tracker.gaps.dependents != nil {
			t.Fatalf("seed %d: the table keeps %d dependents of a complete chain", seed, len(tracker.gaps.dependents))
		}
	}
}

func TestChainThatArrivesByDescendingRankNeverMovesItsDependents(t *testing.T) {
	const orderCount = 100
	tracker := startTracker(map[string][]byte{}, new([]byte))
	var first *gap
	for number := orderCount; number > 1; number-- {
		tracker.addChainHeader(newChainEntry(number, false), number-1)
		if current := tracker.gaps.findOpenGap(orderCount); number == orderCount-1 {
			first = current
		} else if number < orderCount-1 && (current != first || len(tracker.gaps.open) != 1) {
			t.Fatalf("order %d has replaced the gap, or left %d gaps", number, len(tracker.gaps.open))
		}
	}
}

func TestProgressCountsOnlyTheCommandsUpToABatch(t *testing.T) {
	var log progressLog
	for index, issuedAt := range []int64{50_000, 10_000, 30_000, 90_000} {
		log.recordArrival(time.Duration(1+index)*time.Second, issuedAt)
	}
	for issuedAt, expected := range map[int64]time.Duration{0: wire.Past, 9_000: 2 * time.Second, 50_000: 3 * time.Second, 90_000: 4 * time.Second} {
		if actual := log.findLastArrival(issuedAt); actual != expected {
			t.Errorf("last arrival for the issue time %d at %v, expected %v", issuedAt, actual, expected)
		}
	}
}

// startTrackerWithGap returns a Tracker whose command 2 lacks its predecessor 1 from time 0. Its known time is the epoch at time 0.
func startTrackerWithGap() (*Tracker, *orderset.Entry) {
	tracker, command := startTracker(map[string][]byte{}, new([]byte)), newChainEntry(2, true)
	tracker.config.GetKnownTime = func(now time.Duration) (int64, bool) { return credentials.Epoch + now.Milliseconds(), true }
	tracker.config.PrioritizeHeader = func(time.Duration, uint64) {}
	tracker.addChainHeader(command, 1)
	return tracker, &command
}

// findEndOfGap advances the gaps in steps of a second from now, and returns the time at which command has none.
func (t *Tracker) findEndOfGap(now time.Duration, command *orderset.Entry) time.Duration {
	for ; now < time.Hour; now += time.Second {
		if t.advanceGaps(now); t.GetGapRank(command) == (record.Rank{}) {
			break
		}
	}
	return now
}

func TestGapEndsFiveMinutesAfterTheLastUnexpiredCommand(t *testing.T) {
	for name, test := range map[string]struct {
		isCommand   bool
		expiresAt   int64
		expectedEnd time.Duration
	}{
		"command":         {true, 0, 6 * time.Minute},
		"setpoint":        {false, 0, 5 * time.Minute},
		"expired command": {true, credentials.Epoch + 1000, 5 * time.Minute},
	} {
		tracker, command := startTrackerWithGap()
		stored := newChainEntry(3, false)
		stored.OneShot, stored.ExpiresAt = test.isCommand, test.expiresAt
		tracker.recordStoredOrder(time.Minute, &stored)
		if end := tracker.findEndOfGap(time.Minute, command); end != test.expectedEnd {
			t.Errorf("%s stored after a minute: the gap ended at %v, expected %v", name, end, test.expectedEnd)
		}
	}
}

func TestGapEndsAtTheExpiryOfItsMissingOrder(t *testing.T) {
	for _, lifetime := range []time.Duration{0, 25 * time.Second} {
		tracker, command := startTrackerWithGap()
		missing := newChainEntry(1, true)
		missing.ExpiresAt = credentials.Epoch + lifetime.Milliseconds()
		tracker.addChainHeader(missing, 0)
		if end := tracker.findEndOfGap(0, command); end != lifetime {
			t.Errorf("the gap ended at %v, expected the expiry at %v", end, lifetime)
		}
	}
}

func TestProgressTimeIsTheLaterOfTheEndOfAGapAndAHoldInATunnel(t *testing.T) {
	tracker, command := startTrackerWithGap()
	requireProgressTime := func(state string, expected time.Duration) {
		t.Helper()
		if actual := tracker.GetProgressTime(command); actual != expected {
			t.Errorf("%s: progress time %v, expected %v", state, actual, expected)
		}
	}
	requireProgressTime("open gap", wire.Past)
	closedAt := tracker.findEndOfGap(0, command)
	requireProgressTime("closed gap", closedAt)
	delayed := &delayedOrder{completedAt: time.Second}
	tracker.delayedOrders = map[uint64]*delayedOrder{command.ID.Prefix(): delayed}
	requireProgressTime("earlier hold", closedAt)
	delayed.completedAt = closedAt + time.Second
	requireProgressTime("later hold", delayed.completedAt+releaseMargin)
}
