package peer

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

const (
	cellKbit            = 60
	broadcastHeaderSize = 9
)

var (
	cellClass        = record.LinkClass{UplinkKbit: cellKbit, DownlinkKbit: cellKbit, MTU: 576}
	broadcastAddress = netip.MustParseAddrPort("198.18.255.255:7400")
)

// cellFleet is three witnesses and one cell, whose stations have joined the first base.
type cellFleet struct {
	*testFleet
	witnesses, bases, stations []*testPeer
	// linkMessageCounts counts by kind what the stations have received on links since the cell was served.
	linkMessageCounts map[wire.Kind]int
	// cellKeys holds the latest key of each station.
	cellKeys map[*testPeer][32]byte
	// broadcasts lists the packets that have reached a station, each once.
	broadcasts [][]byte
	// isLost, if not nil, drops a broadcast on its way to one station.
	isLost func(station *testPeer, packet []byte) bool
}

func newCellFleet(t testing.TB, seed uint64, baseCount, stationCount int) *cellFleet {
	f := &cellFleet{testFleet: newTestFleet(t, seed), linkMessageCounts: map[wire.Kind]int{}, cellKeys: map[*testPeer][32]byte{}}
	f.hasUniqueSubjects, f.Filter = true, f.filterPacket
	f.witnesses, f.bases = f.addPeers(3, wiredClass), f.addPeers(baseCount, wiredClass)
	for _, p := range slices.Concat(f.witnesses, f.bases) {
		if p.config.Bootstrap = listAddresses(f.witnesses); slices.Contains(f.bases, p) {
			p.config.Cell = cell.Settings{Broadcast: broadcastAddress, Kbit: cellKbit}
		}
		f.restart(p)
	}
	for _, standby := range f.bases[1:] {
		standby.host.Offline = true
	}
	f.Run(20 * time.Second)
	for range stationCount {
		f.addCellStation()
	}
	f.requireServed(3*time.Minute, f.bases[0], f.stations...)
	for _, standby := range f.bases[1:] {
		standby.host.Offline = false
	}
	f.settle()
	clear(f.linkMessageCounts)
	f.broadcasts = nil
	return f
}

func (f *cellFleet) addCellStation() *testPeer {
	station := f.addStation(cellClass)
	station.host.Group, station.config.Bootstrap, station.config.Cell.Bases = broadcastAddress, listAddresses(f.witnesses), listAddresses(f.bases)
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
		if f.linkMessageCounts[kind]++; kind == cell.KindWelcome && len(body) >= 32 {
			f.cellKeys[station] = [32]byte(body)
		}
		return true
	}
	f.restart(station)
	f.stations = append(f.stations, station)
	return station
}

func (f *cellFleet) filterPacket(_, to *virtualnet.Host, datagram []byte) bool {
	if !cell.IsBroadcast(datagram) {
		return true
	}
	if len(f.broadcasts) == 0 || !slices.Equal(f.broadcasts[len(f.broadcasts)-1], datagram) {
		f.broadcasts = append(f.broadcasts, slices.Clone(datagram))
	}
	return f.isLost == nil || !f.isLost(to.Node.(*testPeer), datagram)
}

// requireServed fails the test unless base serves all stations, and they are synchronized, at one time within timeout.
func (f *cellFleet) requireServed(timeout time.Duration, base *testPeer, stations ...*testPeer) {
	f.t.Helper()
	isUnserved := func(station *testPeer) bool {
		status := station.Status(f.Now())
		return status.Cell.State != cell.StateServed || status.Cell.Base != base.host.Address || !status.Synchronized
	}
	for end := f.Now() + timeout; slices.ContainsFunc(stations, isUnserved); f.Run(time.Second) {
		if f.Now() > end {
			station := stations[slices.IndexFunc(stations, isUnserved)]
			status := station.Status(f.Now())
			f.t.Fatalf("peer %d does not serve station %d after %v: %+v, %+v, %+v",
				base.getSerial(), station.getSerial(), timeout, status.Cell, status.Checkpoint, status.CatchUp)
		}
	}
}

// publishOrder publishes a new order at a witness.
func (f *cellFleet) publishOrder(payloadSize int) credentials.Order {
	order := f.newOrder(payloadSize)
	f.requirePublication(f.witnesses[0], order.File, nil)
	return order
}

func getPacketNumber(packet []byte) uint64 { return binary.BigEndian.Uint64(packet[1:]) & (1<<40 - 1) }

// newBroadcastCipher follows docs/radio.md.
func newBroadcastCipher(key [32]byte) *subtle.AESSIV {
	expandedKey, _ := hkdf.Expand(sha256.New, key[:], "quorumcast cell key 1", subtle.AESSIVKeySize)
	cipher, _ := subtle.NewAESSIV(expandedKey)
	return cipher
}

// decryptBroadcast returns the frame in packet, or nil if key is not that of packet.
func decryptBroadcast(key [32]byte, packet []byte) []byte {
	ciphertext := packet[broadcastHeaderSize : len(packet)-ed25519.SignatureSize]
	frame, _ := newBroadcastCipher(key).DecryptDeterministically(ciphertext, packet[:broadcastHeaderSize])
	return frame
}

// sealBroadcast returns a packet with frame that follows the packet previous, and that signer has signed.
func (f *cellFleet) sealBroadcast(key [32]byte, signer *testPeer, previous, frame []byte) []byte {
	header := slices.Clone(previous[:broadcastHeaderSize])
	binary.BigEndian.PutUint64(header[1:], binary.BigEndian.Uint64(header[1:])+1)
	ciphertext, _ := newBroadcastCipher(key).EncryptDeterministically(frame, header)
	packet, network := slices.Concat(header, ciphertext), f.keys.Chain.NetworkID()
	return append(packet, ed25519.Sign(signer.config.DeviceKey, slices.Concat([]byte("quorumcast cell broadcast 1\x00"), network[:], packet))...)
}

// buildShardFrame returns the frame of a block with one shard, which is the next after the frame previous.
func buildShardFrame(previous, block []byte) []byte {
	frame := binary.BigEndian.AppendUint32([]byte{0}, binary.BigEndian.Uint32(previous[1:])+1)
	return slices.Concat(binary.AppendUvarint(append(frame, 1), uint64(len(block))), []byte{0, 0}, block)
}

// injectBlock gives station a block that signer has signed, as the next one of its base.
func (f *cellFleet) injectBlock(station, signer *testPeer, block []byte) {
	key, previous := f.cellKeys[station], f.broadcasts[len(f.broadcasts)-1]
	station.HandlePacket(f.Now(), f.bases[0].host.Address, f.sealBroadcast(key, signer, previous, buildShardFrame(decryptBroadcast(key, previous), block)))
}

// encodeOrderItem returns a block with one live order.
func encodeOrderItem(envelope []byte) []byte { return wire.AppendLengthPrefixed([]byte{1}, envelope) }
