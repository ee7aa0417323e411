package peer

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/link"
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
func TestResumedBaseReusesNoKeystream(t *testing.T) {
	t.Parallel()
	const tagSize, comparedSize = 16, 16
	type keyAndNumber struct {
		key    [32]byte
		number uint64
	}
	packets, pairCount := map[keyAndNumber][]byte{}, 0
	for _, payloadSize := range []int{100, 200} {
		f := newCellFleet(t, 22, 1, 1)
		f.requireDelivery(f.publishOrder(payloadSize), liveDeadline, f.stations...)
		for _, packet := range f.broadcasts {
			used := keyAndNumber{f.cellKeys[f.stations[0]], getPacketNumber(packet)}
			earlier := packets[used]
			if packets[used] = packet; earlier == nil || bytes.Equal(earlier, packet) {
				continue
			}
			pairCount++
			// With one keystream, the ciphertexts differ as the frames do. The tag may precede or follow them.
			frameDifference, packetDifference := make([]byte, len(packet)), make([]byte, len(packet))
			size := subtle.XORBytes(frameDifference, decryptBroadcast(used.key, earlier), decryptBroadcast(used.key, packet))
			subtle.XORBytes(packetDifference, earlier, packet)
			if size < comparedSize || bytes.Contains(packetDifference[:broadcastHeaderSize+tagSize+size], frameDifference[:comparedSize]) {
				t.Errorf("the two packets with the number %d reveal the XOR of their frames, of %d bytes", used.number, size)
			}
		}
	}
	if pairCount == 0 {
		t.Error("no two different packets have the same key and number")
	}
}
