package overlay

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A test asks dialBackCount links, each of which asks dialBackCount of its neighbors for a pong.
	// At 20% loss, a public peer fails 1 test in 60.
	dialBackCount = 2
	// The delay between tests grows by dialBackBackoff, and conclusiveFailureCount of them show that the peer is not public.
	dialBackBackoff        = 3
	conclusiveFailureCount = 4
	// A proof in the first mappingLifetime after a start is repeated: it may have passed a NAT mapping of the last run.
	mappingLifetime = 10 * time.Minute
	// The budget of each link for the dial-backs that it is asked to send leaves half of its budget for requests.
	dialBacksPerSecond = requestsPerSecond / 2
	dialBackBurst      = requestBurst / 2
	// maxContactedCount limits the addresses that are remembered as contacted.
	maxContactedCount = 128
)

// NATKind says how other peers can reach this one.
type NATKind string

// The values of NATKind.
const (
	NATUnknown   NATKind = "unknown"
	NATNone      NATKind = "none"
	NATCone      NATKind = "cone" // or a stateful firewall; hole punching works
	NATSymmetric NATKind = "symmetric"
)

// reachability finds out whether this peer is public. The proof is a packet from an address that it has not contacted.
type reachability struct {
	// contacted holds checksums of the addresses that this peer has been in contact with, newest first. A collision only discards a proof.
	contacted     [maxContactedCount]uint16
	nonce         uint32
	failureCount  int // tests since the last proof
	testAt, delay time.Duration
}

func computeAddressChecksum(address netip.AddrPort) uint16 {
	var buffer [24]byte
	return uint16(crc32.ChecksumIEEE(wire.AppendAddrPort(buffer[:0], address)))
}

func (r *reachability) isContacted(address netip.AddrPort) bool {
	return slices.Contains(r.contacted[:], computeAddressChecksum(address))
}

func (r *reachability) markContacted(address netip.AddrPort) {
	checksum := computeAddressChecksum(address)
	index := slices.Index(r.contacted[:], checksum)
	if index < 0 {
		index = maxContactedCount - 1
	}
	copy(r.contacted[1:], r.contacted[:index])
	r.contacted[0] = checksum
}

func (o *Overlay) sendSignal(to netip.AddrPort, payload []byte) {
	o.reachability.markContacted(to)
	o.config.Endpoint.SendSignal(to, payload)
}

// GetNATKind returns the result of the reachability tests.
func (o *Overlay) GetNATKind() NATKind {
	switch {
	case o.access.IsPublic:
		return NATNone
	case o.nat.score <= symmetricScore:
		return NATSymmetric
	case o.nat.score > 0 && (o.config.Link.NAT || o.isRefutedAsPublic()):
		return NATCone
	case o.nat.score > 0 && o.reachability.failureCount > conclusiveFailureCount && (o.discovery.population > 2*maxContactedCount || o.isTranslated()):
		return NATCone
	}
	return NATUnknown
}

// isTranslated reports whether the local addresses are known, and no observer sees this peer at one of them.
func (o *Overlay) isTranslated() bool {
	for _, observation := range o.nat.observations {
		if observation.address.Addr().IsLoopback() || slices.Contains(o.local.Addresses, observation.address) {
			return false
		}
	}
	return len(o.local.Addresses) > 0
}

// isRefutedAsPublic needs more than failed tests, because in a small network every peer has been contacted.
func (o *Overlay) isRefutedAsPublic() bool {
	return o.reachability.failureCount > conclusiveFailureCount &&
		(o.nat.score <= symmetricScore || o.config.Endpoint.GetAccessStatus().HasMappingExpired)
}

// noteSource takes a signal or a handshake as proof that this peer is public, unless a mapping or a shared private network explains it.
func (o *Overlay) noteSource(now time.Duration, from netip.AddrPort) {
	r := &o.reachability
	if o.config.Link.NAT || o.access.IsPublic && r.failureCount == 0 || r.isContacted(from) || isLocal(from) && o.nat.hasGlobalAddress() || o.isInsideSite(from) {
		return
	}
	if now-o.startedAt < 2*o.config.Endpoint.GetAccessStatus().NATTimeout { // the mappings of the last run may be open
		return
	}
	for l := range o.links.All() {
		if l.Address() == from {
			return
		}
	}
	o.recordPublicProof(now)
}

func isLocal(address netip.AddrPort) bool {
	return address.Addr().IsPrivate() || !address.Addr().IsGlobalUnicast()
}

func (o *Overlay) recordPublicProof(now time.Duration) {
	r := &o.reachability
	r.failureCount, r.delay, r.testAt = 0, 0, now+o.addJitter(o.pace.refresh)
	if now-o.startedAt < mappingLifetime/2 {
		r.testAt = now + o.addJitter(mappingLifetime)
	}
	o.wakeAt(r.testAt)
	o.config.Endpoint.SetPublic(now, true)
}

// testReachability asks for pongs from peers that this one probably has not contacted.
func (o *Overlay) testReachability(now time.Duration) {
	r := &o.reachability
	if o.config.Link.NAT || !o.isDue(now, r.testAt) {
		return
	}
	helpers := o.sampleLinks(dialBackCount, func(state *linkState) bool { return state.link.GetRemoteAccess().IsPublic })
	if len(helpers) == 0 {
		return
	}
	r.nonce = o.config.Random.Uint32()
	for _, state := range helpers {
		state.link.Send(link.Message{Kind: KindDialBack, Body: binary.BigEndian.AppendUint32(nil, r.nonce)})
	}
	r.delay = min(max(dialBackBackoff*r.delay, minSearchDelay, 4*o.roundTrip), o.pace.refresh)
	if r.failureCount++; o.isRefutedAsPublic() {
		o.config.Endpoint.SetPublic(now, false)
	}
	r.testAt = now + r.delay
	o.wakeAt(r.testAt)
}

// handleDialBack makes neighbors send a pong to the proven address of the requester.
func (o *Overlay) handleDialBack(now time.Duration, requester *linkState, body []byte) error {
	reader := wire.NewReader(body)
	request := ping{reader.Uint32(), describeApplicant(requester.link)}
	if reader.Err() != nil || !requester.requestBudget.Take(now, 1) {
		return reader.Err()
	}
	request.isUrgent = false
	for _, state := range o.sampleLinks(dialBackCount, func(state *linkState) bool {
		remote := state.link.GetRemoteAccess()
		return state != requester && state.role.isNeighbor() && (remote.IsRelay || !o.access.IsRelay) && state.dialBackBudget.Available(now) >= 1
	}) {
		state.dialBackBudget.Charge(now, 1)
		sendPunch(state.link, request, requester.link.Address())
	}
	return nil
}

// sampleLinks returns up to count random responsive links among those that isEligible selects.
func (o *Overlay) sampleLinks(count int, isEligible func(*linkState) bool) (sample []*linkState) {
	eligibleCount := 0
	for l, state := range o.links.All() {
		if !l.IsResponsive() || !isEligible(state) {
			continue
		}
		if eligibleCount++; len(sample) < count {
			sample = append(sample, state)
		} else if index := o.config.Random.IntN(eligibleCount); index < count {
			sample[index] = state
		}
	}
	return sample
}
