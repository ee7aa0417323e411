package chain

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestStationKeepsOnlyThePagesOfItsOldOrders(t *testing.T) {
	for _, keepsAllHeads := range []bool{false, true} {
		f := newTestFleet(t)
		orders := signOrders(f.genesis, 2*record.MaxPageEntryCount)
		second, file := sealOrders(f.genesis, orders...)
		n := f.addNode(f.genesis, orders[0])
		n.SetKeptScope(func() orderset.Scope { return orderset.Scope{IsAll: keepsAllHeads} })
		n.publish(file)
		f.Run(time.Hour)
		n.connect(f.addNode(second))
		n.index.Insert(orderset.NewEntry(second.NewOrder("x", credentials.Epoch+32*24*time.Hour.Milliseconds(), nil).Verified))
		n.connect(f.addNode(second))
		f.Run(time.Minute)
		n.restart()
		if pages := n.sets[0].pages; n.checkSealed(orders[0]) != nil || (pages[1] != nil) != keepsAllHeads {
			t.Errorf("all heads %t: pages of %d and %d bytes, expected the first, and the second only with all heads", keepsAllHeads, len(pages[0]), len(pages[1]))
		}
	}
}
