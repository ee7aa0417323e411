package transfer

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestHeaderOfACompressedOrderSpreadsOnlyToANeighborWithRanks(t *testing.T) {
	t.Parallel()
	// Transfer never expands a payload, so any bytes serve.
	expandedSize := record.Extension{Tag: 5, Critical: true, Value: []byte{0x80, 0x80, 4}}
	header := record.Header{Subject: "s", IssuedAt: credentials.Epoch, Extensions: []record.Extension{expandedSize}}
	order := administrators.SignOrder(header, make([]byte, 60000))
	for _, supportsRanks := range []bool{false, true} {
		f := newFixture(t, hubClass, radioClass, hubClass)
		f.config.SupportsRanks = func(*link.Link) bool { return supportsRanks }
		f.byLink.Get(f.links[0]).subscription.CopyCount = 1
		f.receivePartialPush(1, order)
		isOffered, jobCount := f.links[0].IsPending(KindOffer, order.ID.Prefix()), len(f.missing.byPrefix[order.ID.Prefix()].jobs)
		if isOffered != supportsRanks || (jobCount > 0) != supportsRanks {
			t.Errorf("offered: %t, with %d jobs of pieces, expected both: %t", isOffered, jobCount, supportsRanks)
		}
	}
}

func TestOrderWithACriticalExtensionIsServedOnlyToANeighborWithRanks(t *testing.T) {
	t.Parallel()
	order := administrators.SignOrder(record.Header{Subject: "s", IssuedAt: credentials.Epoch, Tombstone: true}, nil)
	for _, supportsRanks := range []bool{false, true} {
		f := newFixture(t, hubClass, wiredClass, hubClass)
		f.config.SupportsRanks = func(*link.Link) bool { return supportsRanks }
		f.receivePush(1, order, 0)
		j := &job{neighbor: f.byLink.Get(f.links[0]), expiresAt: f.network.Now() + liveDeadline}
		j.Prefix, j.IsLive = order.ID.Prefix(), true
		if isServed := f.startJob(f.network.Now(), j); isServed != supportsRanks {
			t.Errorf("served: %t, expected %t", isServed, supportsRanks)
		}
	}
}
