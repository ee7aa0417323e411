package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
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
				hasSearched := make([]bool, 2)
				for index := range hasSearched {
					searchCount := f.getStatus().Counters.Searches
					f.requireDelivery(f.publishOrders(1, 128, f.relays[0])[0], liveDeadline, f.station)
					f.Run(10 * time.Second)
					hasSearched[index] = f.getStatus().Counters.Searches > searchCount
					f.Run(3 * time.Minute)
				}
				if expected := []bool{!isOffered, true}; !slices.Equal(hasSearched, expected) {
					t.Errorf("searches for neighbors after two late orders: %v, expected %v", hasSearched, expected)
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
