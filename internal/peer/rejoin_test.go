package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/ledger"
	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/reconcile"
	"marrowbasin.example/quorumcast/internal/wire"
)

// Known failure: a neighbor that gets an order late broadcasts it, so a peer with an empty disk takes an old
// one-shot command for a live one, and repeats it.
func TestLateBroadcastIsBacklogAndNewOrderIsNot(t *testing.T) {
	for name, test := range map[string]struct {
		withheld  wire.Kind
		pushDelay time.Duration
	}{
		"before the listing": {reconcile.KindAnswer, 5 * time.Second},
		"after the listing":  {reconcile.KindOrder, 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			f.LossRate = 0
			neighbor := f.addPeer(wiredClass)
			old := f.newOrder(100)
			f.requirePublication(neighbor, old.File, nil)
			f.settle()
			joining := f.addPeer(cellularClass, neighbor)
			joining.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != test.withheld }
			var writes []ledger.Write
			joining.ledger.Subscribe(func(_ time.Duration, write ledger.Write) { writes = append(writes, write) })
			f.Run(test.pushDelay)
			pushEnvelope(neighbor, joining, old.Envelope)
			f.requireDelivery(old, time.Second, joining)
			current := f.newOrder(100)
			f.requirePublication(neighbor, current.File, nil)
			f.requireDelivery(current, liveDeadline, joining)
			for index, expected := range []bool{true, false} {
				if write := writes[index]; write.Origin != ledger.OriginLive || write.IsLate != expected {
					t.Errorf("write %d has origin %d and IsLate %t, expected a live order and %t", index, write.Origin, write.IsLate, expected)
				}
			}
		})
	}
}
