package link

import (
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The flags of a claim.
const (
	claimRelay = 1 << iota
	claimHub
	claimPublic
	claimMetered
	// claimRanks and claimMarks describe the program rather than the access link.
	claimRanks
	claimMarks
	claimTunneled
	// claimNameRequests describes the program too.
	claimNameRequests
)

const (
	claimSize = 4
	// A rate is encoded as the number of steps above 1 kbit/s, with rateStepsPerDoubling steps to a factor of 2.
	rateStepsPerDoubling = 12
	// An MTU is encoded in units of mtuUnit above baseMTU. The largest value stands for the certificate's MTU.
	mtuUnit = 4
	// A link whose claim changes more often than this is closed, because each change costs a pass over the overlay's slots.
	claimsPerSecond = 1
	claimBurst      = 64
	// maxHelloAge is the longest time between building a hello and opening its link.
	maxHelloAge = 2 * time.Minute
)

// claim is what a peer tells its neighbors about its access link: flags, uplink, downlink and MTU.
// It travels in the handshake, and after a change in every packet until one is acknowledged.
type claim [claimSize]byte

func encodeClaim(access AccessEstimate) claim {
	flags := byte(claimRanks | claimMarks | claimNameRequests)
	for index, isSet := range [...]bool{access.IsRelay, access.IsHub, access.IsPublic, access.IsMetered} {
		if isSet {
			flags |= 1 << index
		}
	}
	if access.IsTunneled {
		flags |= claimTunneled
	}
	mtu := min((access.MTU-baseMTU)/mtuUnit, math.MaxUint8)
	return claim{flags, encodeRate(access.Uplink), encodeRate(access.Downlink), byte(mtu)}
}

// encodeRate rounds up, so that a rate that equals the certificate's is decoded exactly.
func encodeRate(rate Rate) byte {
	return byte(min(max(math.Ceil(rateStepsPerDoubling*math.Log2(rate.Kbit())), 0), math.MaxUint8))
}

func decodeRate(encoded byte, limitKbit float64) Rate {
	return min(max(ConvertKbit(math.Exp2(float64(encoded)/rateStepsPerDoubling)), minRate), ConvertKbit(limitKbit))
}

func readClaim(reader *wire.Reader) (c claim) {
	copy(c[:], reader.Bytes(claimSize))
	return c
}

// decode limits the claim to what the stated class allows, so that a false one gains no more than enrollment granted.
// A downlink earns no role, so it may exceed its stated rate, up to the default.
func (c claim) decode(stated record.LinkClass) AccessEstimate {
	if c[2] > encodeRate(ConvertKbit(stated.DownlinkKbit)) {
		stated.DownlinkKbit = max(stated.DownlinkKbit, record.LinkClass{}.WithDefaults().DownlinkKbit)
	}
	access := AccessEstimate{
		Uplink: decodeRate(c[1], stated.UplinkKbit), Downlink: decodeRate(c[2], stated.DownlinkKbit), MTU: getMTULimit(stated),
		IsRelay: c[0]&claimRelay != 0, IsHub: c[0]&claimHub != 0, IsTunneled: c[0]&claimTunneled != 0,
		IsPublic: c[0]&claimPublic != 0 && !stated.NAT, IsMetered: c[0]&claimMetered != 0 || stated.Metered,
	}
	if c[3] < math.MaxUint8 {
		access.MTU = min(access.MTU, baseMTU+mtuUnit*int(c[3]))
	}
	allowed := access.assignRoles()
	access.IsRelay = access.IsRelay && allowed.IsRelay
	access.IsHub = access.IsRelay && access.IsHub && allowed.IsHub
	return access
}

// claimExchange is the state of the claims of one link.
type claimExchange struct {
	remote AccessEstimate
	budget wire.Budget
	// remoteNumber is the number of the packet that carried remote. Claims in earlier packets are outdated.
	remoteNumber uint64
	// localNumber is the number of the first packet that can carry the current claim of this peer.
	localNumber uint64
	isPending   bool // the remote peer has not acknowledged that claim
	// helloFlags are those of the claim in the handshake.
	helloFlags byte
}

// SupportsRanks reports whether the remote peer accepts tombstones and the names of lower orders, registers, and compares heads.
func (l *Link) SupportsRanks() bool { return l.claims.helloFlags&claimRanks != 0 }

// SupportsMarks reports whether the remote peer marks the orders that do not target their receiver, and accepts such marks.
func (l *Link) SupportsMarks() bool { return l.claims.helloFlags&claimMarks != 0 }

// SupportsNameRequests reports whether the remote peer states the present successors of an order on request.
func (l *Link) SupportsNameRequests() bool { return l.claims.helloFlags&claimNameRequests != 0 }

// announceClaim adds the local claim to the next packets. If isUrgent is set, it does not wait for one.
func (l *Link) announceClaim(isUrgent bool) {
	l.claims.isPending, l.claims.localNumber = true, l.session.NextPacketNumber()
	if isUrgent {
		l.Probe()
	}
}

// insertPendingClaim adds the local claim if the remote peer may lack it and the packet has room.
// It goes first, so that it applies to the messages of the same packet.
func (l *Link) insertPendingClaim(plaintext []byte) (extended []byte, hasClaim bool) {
	if !l.claims.isPending || len(plaintext)+1+claimSize > l.maxPlaintextSize {
		return plaintext, false
	}
	c := l.endpoint.buildClaim()
	return slices.Insert(plaintext, 0, frameClaim, c[0], c[1], c[2], c[3]), true
}

func (l *Link) handleClaim(now time.Duration, packetNumber uint64, c claim) {
	if packetNumber < l.claims.remoteNumber {
		return
	}
	l.claims.remoteNumber = packetNumber
	if remote := c.decode(l.Certificate().Link); remote != l.claims.remote {
		if !l.claims.budget.Take(now, 1) {
			l.Close(ReasonOverload)
			return
		}
		l.claims.remote = remote
		l.applyEstimates(now)
		l.endpoint.access.notifyObserver(now, l)
	}
}
