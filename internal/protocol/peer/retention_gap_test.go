package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestOnlyAnInterruptedCatchUpLeavesARetentionGapWhichTheHeadsEnd(t *testing.T) {
	t.Parallel()
	for _, isInterrupted := range []bool{true, false} {
		f := newTestFleet(t, 1)
		relay := f.addPeer(wiredClass)
		station := f.addPeer(cellularClass, relay)
		publishAged := func(subject string, ageDays int64, size int) credentials.Order {
			order := f.keys.NewOrder(subject, credentials.Epoch-ageDays*24*time.Hour.Milliseconds(), make([]byte, size))
			f.publishAt(order, relay)
			f.settle()
			return order
		}
		f.requireDelivery(publishAged("first", 40, 100), liveDeadline, station)
		setOffline(true, station)
		closing := publishAged("close", 35, 4000)
		second := publishAged("second", 15, 100)
		station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			return kind != heads.KindPage && (!isInterrupted || kind != transfer.KindPiece)
		}
		setOffline(false, station)
		f.restart(station, relay)
		f.requireDelivery(second, time.Minute, station)
		f.Run(10 * time.Second)
		setOffline(true, station)
		today := publishAged("today", 0, 100)
		setOffline(false, station)
		f.restart(station, relay)
		f.requireDelivery(today, time.Minute, station)
		if gap := station.Status(f.Now()).CatchUp.Gap; (gap != nil) != isInterrupted {
			t.Errorf("interrupted %t: gap %v", isInterrupted, gap)
		}
		station.filterIncoming = nil
		f.requireDelivery(closing, time.Minute, station)
		f.requireEndOfRecovery(time.Minute, station)
	}
}
