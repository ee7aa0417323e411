package peer

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// The count of stations spreads a station's repair requests, and its peak divides the air time until the next restart.
func TestServedCellStationIgnoresTheHeaderOfAForgedBroadcast(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 20, 1, 2)
	f.LossRate = 0
	f.Run(5 * time.Second)
	victim, forged := f.stations[0], slices.Clone(f.broadcasts[len(f.broadcasts)-1])
	forged[1] = cell.MaxStationCount
	victim.HandlePacket(f.Now(), f.bases[0].host.Address, forged)
	if count := victim.Status(f.Now()).Cell.StationCount; count != len(f.stations) {
		t.Errorf("the station counts %d stations, expected %d", count, len(f.stations))
	}
}

// The insider sends one request of 80 bytes a second, for old blocks in turn.
func TestRepairRequestsOfOneCellStationMakeNoOrderLate(t *testing.T) {
	t.Parallel()
	const blockCount, requestedCount = 48, 16
	for _, payloadSize := range []int{100, 8000} {
		t.Run(fmt.Sprintf("%d bytes", payloadSize), func(t *testing.T) {
			f := newCellFleet(t, 21, 1, 3)
			insider, victim := f.stations[0], f.stations[1]
			f.LossRate = 0
			for range blockCount {
				f.publishOrder(900)
				f.Run(2 * time.Second)
			}
			f.Run(time.Minute)
			number := uint32(0)
			requestRepairs := func() {
				var body []byte
				for range requestedCount {
					body, number = append(binary.BigEndian.AppendUint32(body, number%blockCount), 0), number+1
				}
				insider.cell.station.GetLink(f.Now()).Send(link.Message{Kind: cell.KindRepair, Body: body, Unacknowledged: true})
				f.Run(time.Second)
			}
			for range 5 {
				requestRepairs()
			}
			order, publishedAt := f.publishOrder(payloadSize), f.Now()
			for !victim.orderSet.IsDurable(order.ID) {
				if requestRepairs(); f.Now() > publishedAt+liveDeadline {
					t.Fatalf("the order has not arrived after %v", liveDeadline)
				}
			}
		})
	}
}

// Two fleets with one seed are the two runs of a machine that is resumed from a snapshot.
func TestResumedBaseReusesNoNonce(t *testing.T) {
	t.Parallel()
	type keyAndNonce struct {
		key    [32]byte
		number uint64
	}
	frames := map[keyAndNonce][]byte{}
	var violation error
	for _, payloadSize := range []int{100, 200} {
		f := newCellFleet(t, 22, 1, 1)
		f.requireDelivery(f.publishOrder(payloadSize), liveDeadline, f.stations...)
		for _, packet := range f.broadcasts {
			used := keyAndNonce{f.cellKeys[f.stations[0]], getPacketNumber(packet)}
			frame := decryptBroadcast(used.key, packet)
			if earlier := frames[used]; earlier != nil && !slices.Equal(earlier, frame) {
				violation = fmt.Errorf("two frames have the same key and the nonce %d", used.number)
			}
			frames[used] = frame
		}
	}
	knownbug.ExpectFailure(t, "R260", violation)
}
