package overlay

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxNATScore bounds the score, so that a device that moves to another carrier soon changes its verdict.
	maxNATScore = 4
	// symmetricScore or less means that the NAT is symmetric.
	symmetricScore = -2
)

// natDetector finds out whether the local NAT is symmetric, from the source addresses that other peers observe.
// It counts votes, because an observer may lie and the address may change.
type natDetector struct {
	observations [4]struct {
		observer uint32
		address  netip.AddrPort
	}
	score int8 // observations that matched an earlier one, minus those that did not
}

func (d *natDetector) addObservation(observer uint32, address netip.AddrPort) {
	vote := int8(0)
	for _, earlier := range d.observations {
		if earlier.observer == observer || !earlier.address.IsValid() || earlier.address.Addr().Is4() != address.Addr().Is4() {
			continue
		}
		if vote = -1; earlier.address == address {
			vote = 1
			break
		}
	}
	d.score = min(max(d.score+vote, -maxNATScore), maxNATScore)
	copy(d.observations[1:], d.observations[:])
	d.observations[0].observer, d.observations[0].address = observer, address
}

// hasGlobalAddress reports whether most observers see this peer at an address outside the private ranges.
func (d *natDetector) hasGlobalAddress() bool {
	balance := 0
	for _, observation := range d.observations {
		if observation.address.IsValid() {
			balance += 1 - 2*int(encodeBool(isLocal(observation.address)))
		}
	}
	return balance > 0
}

// noteObservation records the address at which the remote end of l sees this peer.
func (o *Overlay) noteObservation(l *link.Link, observed netip.AddrPort) {
	if !o.isInsideSite(l.Address()) {
		o.nat.addObservation(l.Certificate().Serial, observed)
	}
}

// canPunch reports whether it is worth trying to reach peers behind NAT.
func (o *Overlay) canPunch() bool { return o.access.IsPublic || o.nat.score > symmetricScore }

// isReachable reports whether other peers can probably reach this one, directly or by hole punching.
func (o *Overlay) isReachable() bool { return o.access.IsPublic || o.nat.score >= 0 }

// listRendezvous returns the public neighbors through which a peer behind NAT can be reached.
func (o *Overlay) listRendezvous() (addresses []netip.AddrPort) {
	if o.access.IsPublic || !o.isReachable() {
		return nil
	}
	// Hubs go first: they have the largest budget for signals.
	for _, isHubPass := range []bool{true, false} {
		for l, state := range o.links.All() {
			class := l.GetRemoteAccess()
			if (state.isWelcomed || state.role == roleInbound) && class.IsPublic && class.IsHub == isHubPass && len(addresses) < maxRendezvousCount {
				addresses = append(addresses, l.Address())
			}
		}
	}
	return addresses
}

// HandleSignal processes a datagram that anybody who knows the genesis record could have sent.
// No reply is larger than its request, and all replies share one budget.
func (o *Overlay) HandleSignal(now time.Duration, from netip.AddrPort, payload []byte) {
	reader := wire.NewReader(payload)
	switch reader.Byte() {
	case signalPing:
		request := readPing(reader)
		if a := o.findAttempt(uint64(request.nonce)); a != nil && request.serial == o.config.Certificate.Serial {
			// Rendezvous peers see the ping too, and can echo it. An attempt that has really reached this peer times out.
			if a.role == rolePinned || a.role == roleBootstrap || a.role == roleWitness {
				o.abandonOwnAddress(now, a)
			}
		} else if reader.Err() == nil {
			// Bootstrap peers contact each other, so between them only the operator's configuration is proof.
			if request.isBootstrapping && o.isConfigured(from) {
				o.recordPublicProof(now)
			}
			if wasContacted := reader.Byte() != 0; !wasContacted {
				o.noteSource(now, from)
			}
			o.sendPong(now, from, request, reader.Len() >= pollPaddingSize)
		}
	case signalPong:
		if nonce, hasSlot, wasContacted := reader.Uint32(), reader.Byte() != 0, reader.Byte() != 0; reader.Err() == nil {
			o.dispatchPong(now, from, nonce, hasSlot, wasContacted, reader.Uint64())
			o.reachability.markContacted(from)
		}
	case signalIntroduce:
		request, target, knownAddress := readPing(reader), reader.Uint32(), reader.AddrPort()
		if reader.Err() == nil {
			o.forwardPing(now, from, request, target, knownAddress)
		}
	case signalLANSearch:
		if nonce := reader.Uint32(); reader.Err() == nil {
			o.handleLANSearch(now, from, nonce)
		}
	case signalLANAnswer:
		if nonce := reader.Uint32(); reader.Err() == nil {
			o.handleLANAnswer(now, from, nonce)
		}
	case signalRedirect:
		a, address := o.findAttempt(uint64(reader.Uint32())), reader.AddrPort()
		if reader.Err() == nil && a != nil && !a.isDialing && address != a.address &&
			a.address == a.candidate.address && slices.Contains(a.candidate.rendezvous, from) && isUsableAddress(address, from) {
			a.address, a.roundCount = address, 0
			o.runRound(now, a)
		}
	}
}

func (o *Overlay) dispatchPong(now time.Duration, from netip.AddrPort, nonce uint32, hasSlot, wasContacted bool, latestPrefix uint64) {
	switch a := o.findAttempt(uint64(nonce)); {
	case nonce == o.reachability.nonce && !wasContacted:
		o.noteSource(now, from)
	case a == nil:
		o.handleLatePong(now, from, nonce, hasSlot)
	case a.role == rolePoll:
		o.handlePollAnswer(now, a, hasSlot, latestPrefix)
	case !a.hasPong && a.isDialExtended && now-a.startedAt > a.dialTimeout:
		o.rememberAttempt(now, a)
		o.handleLatePong(now, from, nonce, hasSlot)
	case !a.hasPong && !slices.Contains(a.candidate.rendezvous, from):
		o.handlePong(now, from, a, hasSlot)
	}
}

func (o *Overlay) sendPong(now time.Duration, to netip.AddrPort, request ping, isPoll bool) {
	if o.signalBudget.Take(now, 1) {
		hasSlot, _ := o.findSlot(now, request.applicant)
		hasSlot = hasSlot && !o.bans.origins.contains(now, origin{to, request.serial})
		wasContacted := o.reachability.isContacted(to) || o.config.Endpoint.FindLink(request.serial) != nil
		pong := append(binary.BigEndian.AppendUint32([]byte{signalPong}, request.nonce), encodeBool(hasSlot), encodeBool(wasContacted))
		if isPoll {
			pong = binary.BigEndian.AppendUint64(pong, o.config.GetLatestOrder())
		}
		o.sendSignal(to, pong)
	}
}

// forwardPing acts as the rendezvous peer for a neighbor behind NAT. If the neighbor's address is no longer
// knownAddress, it also tells the sender, which must open its own NAT for the new address.
func (o *Overlay) forwardPing(now time.Duration, from netip.AddrPort, request ping, target uint32, knownAddress netip.AddrPort) {
	l := o.config.Endpoint.FindLink(target)
	if l == nil || !o.IsNeighbor(l) || l.GetRemoteAccess().IsPublic ||
		!o.links.Get(l).requestBudget.Take(now, 1) || !o.signalBudget.Take(now, 2) {
		return
	}
	sendPunch(l, request, from)
	if l.Address() != knownAddress {
		redirect := binary.BigEndian.AppendUint32([]byte{signalRedirect}, request.nonce)
		o.sendSignal(from, wire.AppendAddrPort(redirect, l.Address()))
	}
}

func sendPunch(l *link.Link, request ping, sender netip.AddrPort) {
	l.Send(link.Message{Kind: KindPunch, Body: wire.AppendAddrPort(request.appendTo(nil), sender), Unreliable: true})
}

// handlePunch answers a forwarded ping directly, which opens the local NAT for its sender.
func (o *Overlay) handlePunch(now time.Duration, state *linkState, body []byte) error {
	reader := wire.NewReader(body)
	request, address := readPing(reader), reader.AddrPort()
	if reader.Err() == nil && state.role.isNeighbor() && isUsableAddress(address, state.link.Address()) && state.requestBudget.Take(now, 1) {
		o.sendPong(now, address, request, false)
	}
	return reader.Err()
}
