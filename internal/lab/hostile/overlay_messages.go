package hostile

import (
	"encoding/binary"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Values of the overlay's wire format, from docs/protocol.md.
const (
	signalPing    = 1
	signalPong    = 2
	pingIsUrgent  = 1
	pollSize      = 15
	stratumHub    = 0
	stratumPublic = 1
	minHubKbit    = 5000
)

const (
	// recruitNonce marks the pings that attackers cause on behalf of each other.
	recruitNonce = 0xec119500
	// advertisedCount descriptors fit one packet.
	advertisedCount = 32
)

func appendPing(encoded []byte, nonce, serial uint32) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, nonce), serial), pingIsUrgent)
}

// buildPunch asks the receiver to send a pong to address.
func buildPunch(serial uint32, address netip.AddrPort) link.Message {
	return link.Message{Kind: overlay.KindPunch, Body: wire.AppendAddrPort(appendPing(nil, recruitNonce, serial), address)}
}

func parseRecruitedPong(payload []byte) (isRecruited, hasSlot bool) {
	reader := wire.NewReader(payload)
	isRecruited = reader.Byte() == signalPong && reader.Uint32() == recruitNonce
	return isRecruited, reader.Byte() != 0
}

// parsePoll reports whether payload is a ping with the padding that asks for the receiver's latest order.
func parsePoll(payload []byte) (nonce uint32, isPoll bool) {
	reader := wire.NewReader(payload)
	isPoll = reader.Byte() == signalPing && len(payload) >= pollSize
	return reader.Uint32(), isPoll
}

// buildPollAnswer claims a free slot and the order with the given ID prefix.
func buildPollAnswer(nonce uint32, prefix uint64) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint32([]byte{signalPong}, nonce), 1, 1), prefix)
}

// buildWelcome accepts a neighbor link, and names no rendezvous peers.
func buildWelcome(l *link.Link) link.Message {
	return link.Message{Kind: overlay.KindWelcome, Body: append(wire.AppendAddrPort(nil, l.Address()), 0)}
}

// buildHostileAnswer answers a query with the descriptors of random hostile peers.
func (v *fleetView) buildHostileAnswer(now time.Duration, l *link.Link) link.Message {
	body := append(wire.AppendAddrPort(nil, l.Address()), 0, 0, 0, 0) // no registry, and a count of 0
	countIndex := len(body) - 1
	for range advertisedCount {
		colluder, found := v.drawPeer(isReachableColluder)
		if !found {
			break
		}
		stratum := byte(stratumPublic)
		if v.plan.GetGroup(colluder).Link.UpKbit >= minHubKbit && v.random.IntN(2) == 0 {
			stratum = stratumHub
		}
		body = binary.AppendUvarint(append(body, stratum), uint64(workload.GetSerial(colluder)))
		body = append(wire.AppendAddrPort(body, v.getAddress(now, colluder)), 0)
		body[countIndex]++
	}
	return link.Message{Kind: overlay.KindAnswer, Priority: link.PriorityOrder, Body: body}
}
