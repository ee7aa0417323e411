package overlay

import (
	"encoding/binary"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// The link messages. Decoders ignore trailing bytes, so later versions can append fields.
const (
	KindWelcome  = wire.KindOverlay + iota // the responder has accepted a neighbor link
	KindQuery                              // asks for descriptors; may register the sender
	KindAnswer                             // carries descriptors
	KindPunch                              // a rendezvous peer forwards a ping
	KindDialBack                           // asks for pongs from the receiver's neighbors
)

// The bits of session.DialRequest.Purpose. A link without PurposeNeighbor is a visit.
const (
	PurposeNeighbor  byte = 1 << iota
	PurposeUrgent         // the initiator asks a full relay to evict a link, or a leaf to relay
	purposePunchable      // the initiator's NAT, if any, allows hole punching

	// The next three bits hold applicant.slotIndex.
	slotIndexShift = 3
	maxSlotIndex   = 7

	// purposeFeed asks a bootstrap peer for live orders during the visit. A slow peer needs most of a deadline to reach its first neighbor.
	purposeFeed byte = 1 << 6
)

// The class in the flags of a ping.
const (
	pingClassShift  = 1
	pingClassMask   = 3
	pingIsSlow      = 1 << 6
	pingIsBootstrap = 1 << 7
)

// The flags of a query.
const (
	queryRegistry     byte = 1 << iota // the sender asks the receiver as a bootstrap peer
	querySample                        // the sender expects descriptors
	queryBothFamilies                  // the sender can use IPv4 and IPv6
)

// The types of signals.
const (
	signalPing byte = iota + 1
	signalPong
	signalIntroduce
	signalRedirect
	signalLANSearch
	signalLANAnswer
)

const (
	// pollPaddingSize bytes after a ping ask for the receiver's latest order, and keep the pong no larger than the ping.
	pollPaddingSize    = 4
	maxRendezvousCount = 3
	// maxDescriptorCount limits one answer.
	maxDescriptorCount = 64
	maxPopulation      = 1 << 24
	maxRequeryDelay    = time.Hour
)

// descriptor says how to reach a peer. It is hearsay until a handshake has shown the certificate.
type descriptor struct {
	address netip.AddrPort
	// rendezvous lists public neighbors of a peer behind NAT, and is empty for a public peer. It is never modified.
	rendezvous []netip.AddrPort
	serial     uint32
	stratum    stratum
}

func appendAddresses(encoded []byte, addresses []netip.AddrPort) []byte {
	encoded = append(encoded, byte(len(addresses)))
	for _, address := range addresses {
		encoded = wire.AppendAddrPort(encoded, address)
	}
	return encoded
}

func readRendezvous(reader *wire.Reader) []netip.AddrPort {
	count := reader.Count(maxRendezvousCount)
	if count == 0 {
		return nil
	}
	addresses := make([]netip.AddrPort, count)
	for index := range addresses {
		addresses[index] = reader.AddrPort()
	}
	return addresses
}

func (d *descriptor) appendTo(encoded []byte) []byte {
	encoded = binary.AppendUvarint(append(encoded, byte(d.stratum)), uint64(d.serial))
	return appendAddresses(wire.AppendAddrPort(encoded, d.address), d.rendezvous)
}

func readDescriptor(reader *wire.Reader) descriptor {
	stratumIndex, serial := reader.Count(int(stratumCount)-1), reader.Uvarint()
	if serial>>32 != 0 {
		reader.Fail()
	}
	return descriptor{
		stratum: stratum(stratumIndex), serial: uint32(serial), address: reader.AddrPort(), rendezvous: readRendezvous(reader),
	}
}

// isUsableAddress reports whether an address that source supplied may be contacted.
// A remote peer must not direct packets at this host's loopback services, or at many hosts at once.
func isUsableAddress(address, source netip.AddrPort) bool {
	host := address.Addr()
	return address.Port() != 0 && (host.IsGlobalUnicast() ||
		host.IsLoopback() && source.Addr().IsLoopback() ||
		host.IsLinkLocalUnicast() && source.Addr().IsLinkLocalUnicast())
}

func areUsableAddresses(addresses []netip.AddrPort, source netip.AddrPort) bool {
	for _, address := range addresses {
		if !isUsableAddress(address, source) {
			return false
		}
	}
	return true
}

// answer is the body of KindAnswer.
type answer struct {
	observed netip.AddrPort // the source address of the query
	// The next three fields describe the registry, and are zero in the answer of an ordinary peer.
	population   int
	requeryDelay time.Duration // about the time in which the population has doubled
	needsLeaves  bool
	descriptors  []descriptor
}

func (a *answer) encode() []byte {
	encoded := wire.AppendAddrPort(make([]byte, 0, 32+24*len(a.descriptors)), a.observed)
	encoded = binary.AppendUvarint(encoded, uint64(a.population))
	encoded = binary.AppendUvarint(encoded, uint64(min(a.requeryDelay, maxRequeryDelay).Milliseconds()))
	encoded = append(encoded, encodeBool(a.needsLeaves), byte(len(a.descriptors)))
	for index := range a.descriptors {
		encoded = a.descriptors[index].appendTo(encoded)
	}
	return encoded
}

func decodeAnswer(body []byte) (answer, error) {
	reader := wire.NewReader(body)
	a := answer{
		observed: reader.AddrPort(), population: reader.Count(maxPopulation),
		requeryDelay: time.Duration(reader.Count(int(maxRequeryDelay.Milliseconds()))) * time.Millisecond,
		needsLeaves:  reader.Byte() != 0,
	}
	a.descriptors = make([]descriptor, reader.Count(maxDescriptorCount))
	for index := range a.descriptors {
		a.descriptors[index] = readDescriptor(reader)
	}
	return a, reader.Err()
}

// encodeBool returns 1 for true and 0 for false, for flags and for counting.
func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// applicantClass is the coarse class of a peer that asks for a neighbor link. The values are part of the wire format.
type applicantClass uint8

const (
	classPublic applicantClass = iota // public relay
	classHub
	classLeaf
	classNAT      // relay behind NAT
	classSlowLeaf // a ping carries it as classLeaf with pingIsSlow

	applicantClassCount
)

func (c applicantClass) isLeaf() bool { return c == classLeaf || c == classSlowLeaf }

func getApplicantClass(class link.AccessEstimate) applicantClass {
	switch {
	case isSlowLeaf(class):
		return classSlowLeaf
	case !class.IsRelay:
		return classLeaf
	case !class.IsPublic:
		return classNAT
	case class.IsHub:
		return classHub
	}
	return classPublic
}

// applicant is what admission needs to know about a peer that asks for a neighbor link.
type applicant struct {
	serial   uint32
	class    applicantClass
	isUrgent bool
	// slotIndex is the number of more important links that the applicant claims to have in the same stratum.
	slotIndex uint8
	// isBootstrapping says that the receiver's address is one of the applicant's bootstrap addresses. Only pings carry it.
	isBootstrapping bool
}

// describeApplicant returns the initiator of an inbound link.
func describeApplicant(l *link.Link) applicant {
	certificate, purpose := l.Certificate(), l.Purpose()
	return applicant{certificate.Serial, getApplicantClass(l.GetRemoteAccess()), purpose&PurposeUrgent != 0, getSlotIndex(purpose), false}
}

// getSlotIndex returns the slot index in a purpose or in the flags of a ping.
func getSlotIndex(flags byte) uint8 { return flags >> slotIndexShift & maxSlotIndex }

// ping asks whether a peer is reachable and has a slot for the applicant. It is not authenticated.
type ping struct {
	nonce uint32
	applicant
}

func (p ping) appendTo(encoded []byte) []byte {
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, p.nonce), p.serial)
	classFlags := byte(p.class) << pingClassShift
	if p.class == classSlowLeaf {
		classFlags = byte(classLeaf)<<pingClassShift | pingIsSlow
	}
	return append(encoded, encodeBool(p.isUrgent)|classFlags|p.slotIndex<<slotIndexShift|encodeBool(p.isBootstrapping)*pingIsBootstrap)
}

func readPing(reader *wire.Reader) ping {
	nonce, serial, flags := reader.Uint32(), reader.Uint32(), reader.Byte()
	class := applicantClass(flags >> pingClassShift & pingClassMask)
	if class == classLeaf && flags&pingIsSlow != 0 {
		class = classSlowLeaf
	}
	return ping{nonce, applicant{serial, class, flags&1 != 0, getSlotIndex(flags), flags&pingIsBootstrap != 0}}
}
