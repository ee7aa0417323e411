package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

func TestSlowStationToleratesOnlyOneLateOrderAndOnlyIfItWasOffered(t *testing.T) {
	t.Parallel()
	for name, isOffered := range map[string]bool{"offered": true, "censored": false} {
		t.Run(name, func(t *testing.T) {
			runSlowSurrounded(t, func(t *testing.T, f *surroundedFleet) {
				f.LossRate = 0
				f.filterRelays(func(message *link.Message) bool {
					return hidesOrders(message) || isOffered && message.Kind == transfer.KindOffer
				})
				f.waitForRoutineQuery()
				hasSearched, hasQueried := make([]bool, 2), make([]bool, 2)
				for index := range hasSearched {
					f.station.filterOutgoing = func(l *link.Link, message *link.Message) bool {
						// A search asks a neighbor. The overlay also renews its sample at the witnesses, whatever the orders do.
						hasQueried[index] = hasQueried[index] || message.Kind == overlay.KindQuery && f.station.overlay.IsNeighbor(l)
						return true
					}
					searchCount := f.getStatus().Counters.Searches
					// A search sends no second query while it awaits the answer to an earlier one.
					f.station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
						hasQueried[index] = hasQueried[index] || kind == overlay.KindAnswer && f.getStatus().Counters.Searches > searchCount
						return true
					}
					f.requireDelivery(f.publishOrders(1, 128, f.relays[0])[0], liveDeadline, f.station)
					f.Run(10 * time.Second)
					f.station.filterOutgoing, f.station.filterIncoming = nil, nil
					hasSearched[index] = f.getStatus().Counters.Searches > searchCount
					f.Run(3 * time.Minute)
				}
				if expected := []bool{!isOffered, true}; !slices.Equal(hasSearched, expected) {
					t.Errorf("searches for neighbors after two late orders: %v, expected %v", hasSearched, expected)
				}
				if !slices.Equal(hasQueried, hasSearched) {
					t.Errorf("queries for addresses after two late orders: %v, expected %v", hasQueried, hasSearched)
				}
			})
		})
	}
}

func TestSlowStationStaysCurrentWhenItsFeederFallsSilentAfterALoneOrder(t *testing.T) {
	t.Parallel()
	runSlowSurrounded(t, func(t *testing.T, f *surroundedFleet) {
		f.LossRate = 0
		f.requireDelivery(f.publishOrders(1, 128, f.relays[0])[0], liveDeadline, f.station)
		f.Run(30 * time.Second)
		f.filterRelays(hidesProofs)
		repeatCount := 0
		f.station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == checkpoint.KindRepeat {
				repeatCount++
			}
			return true
		}
		if f.requireUnchanged(time.Minute, true); repeatCount != 2 {
			t.Errorf("%d requests to repeat a tick, expected 2", repeatCount)
		}
	})
}

// Regression: the query went to a witness that was refusing a new link, and not to a standby link. About 1 seed in 40 failed.
func TestSlowStationStaysCurrentWithASilentFeederOnFurtherSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{100, 101, 102, 103, 104, 105, 106, 107, 115, 171, 184} {
		f := newSurroundedFleet(t, seed, slowStationClass, 1500*time.Millisecond, 4)
		f.LossRate = 0
		f.requireDelivery(f.publishOrders(1, 128, f.relays[0])[0], liveDeadline, f.station)
		f.Run(30 * time.Second)
		f.filterRelays(hidesProofs)
		if f.RunUntil(time.Minute, func() bool { return !f.getStatus().IsCurrent }) {
			t.Errorf("seed %d: status %+v, expected IsCurrent", seed, f.getStatus())
		}
	}
}

// waitForRoutineQuery returns after the station's next query for addresses, so that its backoff ends in no later step of a test.
func (f *surroundedFleet) waitForRoutineQuery() {
	hasQueried := false
	f.station.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		hasQueried = hasQueried || message.Kind == overlay.KindQuery && f.station.overlay.IsNeighbor(l)
		return true
	}
	f.RunUntil(5*time.Minute, func() bool { return hasQueried })
	f.Run(30 * time.Second)
}
