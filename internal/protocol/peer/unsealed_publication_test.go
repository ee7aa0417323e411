package peer

import (
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func TestConfirmationOfAnUnsealedOrderAwaitsNoUpload(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{narrowbandClass, uhfClass} {
		f := newTestFleet(t, 1)
		relays := f.addRelays(0)
		publisher := f.addPeer(class, relays...)
		f.settle()
		order := f.newOrder(60000)
		f.publishAt(order, publisher)
		f.requireDelivery(order, liveDeadline, publisher)
		f.rotateAt(relays[0])
		start := f.Now()
		if confirmation := f.confirmRecord(publisher, record.Hash(order.ID)); confirmation.IsConfirmed || f.Now()-start > liveDeadline {
			t.Errorf("%v kbit/s: %+v after %v, expected no confirmation within %v", class.UplinkKbit, confirmation, f.Now()-start, liveDeadline)
		}
	}
}
