package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

// newWeakenedFixture returns a slow peer that has heard only the last of its three links during four orders.
func newWeakenedFixture(t *testing.T) *fixture {
	f := newFixture(t, uhfClass, wiredClass, wiredClass, wiredClass)
	for index := range 4 {
		f.advanceTime(time.Second)
		f.addRecentOrder(recentOrder{prefix: uint64(index + 1), publishedAt: f.network.Now(), verifiedAt: f.network.Now()})
	}
	f.links[2].Probe()
	f.advanceTime(maxOfferPeriod)
	return f
}

func TestSilentNeighborsCountAsDownAndGetAPublicationLast(t *testing.T) {
	f := newWeakenedFixture(t)
	if count := f.CountLiveRelays(f.network.Now()); count < 1 || count > 1.5 {
		t.Errorf("%.2f live relays, expected 1 to 1.5", count)
	}
	if first := f.rankEntryReceivers(f.network.Now())[0]; first.link != f.links[2] {
		t.Errorf("link %d gets a publication first, expected 2", slices.Index(f.links, first.link))
	}
}

func TestSlowPeerSubscribesToAStandbyLinkOnlyWithoutLiveNeighbors(t *testing.T) {
	fixtures := map[bool]*fixture{false: newFixture(t, uhfClass, wiredClass, wiredClass, wiredClass), true: newWeakenedFixture(t)}
	for isWeakened, f := range fixtures {
		f.witnesses.standby = f.links[2]
		f.RemoveNeighbor(f.network.Now(), f.links[2])
		if f.advanceTime(time.Second); f.IsSubscribed(f.links[2]) != isWeakened {
			t.Errorf("subscribed: %t, expected %t", !isWeakened, isWeakened)
		}
	}
}

func TestSubscriptionsOnVisitsAreLimitedByTheUplink(t *testing.T) {
	const visitCount, expectedCount = 16, 13 // 5% of 2 Mbit/s, at 1,100 bytes in 1.2 s each
	f := newFixture(t, wiredClass, slices.Repeat([]record.LinkClass{wiredClass}, visitCount)...)
	for index, l := range f.links {
		f.RemoveNeighbor(f.network.Now(), l)
		f.receiveMessage(index, link.Message{Kind: KindSubscription, Body: Subscription{Version: 1, CopyCount: 1}.Encode()})
	}
	if count := len(f.listReceivers(true)); count != expectedCount {
		t.Errorf("%d visits get pushes, expected %d", count, expectedCount)
	}
}
