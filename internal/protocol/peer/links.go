package peer

import (
	"errors"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

var (
	errBanned       = errors.New("the device is banned for provable misbehavior")
	errUnauthorized = errors.New("the device's certificate is not authorized by this peer's chain")
)

// Bans are logged at most once in each banWarningInterval, after a burst of banWarningBurst, so that a flood cannot fill the log.
const (
	banWarningInterval = 30 * time.Second
	banWarningBurst    = 2
)

// linkHandler is the Peer in its role as link.Handler: it routes link events to the protocol packages.
type linkHandler Peer

func (p *linkHandler) SendDatagram(to netip.AddrPort, datagram []byte) {
	(*Peer)(p).chargeAirTime(to, datagram, true)
	p.packetTarget.addPacket(to, datagram)
}

func (p *linkHandler) AuthorizeCertificate(now time.Duration, certificate *record.Certificate, isInitiator bool) error {
	if p.overlay.IsBanned(now, certificate) {
		return errBanned
	}
	return p.chain.AuthorizeCertificate(now, certificate, isInitiator)
}

func (p *linkHandler) BuildHello(purpose byte) []byte {
	if p.cell.base != nil && purpose&cell.Purpose != 0 {
		p.cell.base.HandleDial(p.now)
	}
	return p.chain.BuildHello()
}

func (p *linkHandler) HandleDialFailed(now time.Duration, request session.DialRequest, err error) {
	if errors.Is(err, session.ErrRefused) {
		p.witnesses.HandleDialRefused(request.Address)
	}
	if p.overlay.HandleDialFailed(now, request, err); p.cell.station != nil {
		p.cell.station.HandleDialFailed(now, request, err)
	}
}

func (p *linkHandler) HandleSignal(now time.Duration, from netip.AddrPort, payload []byte) {
	if interceptor := p.config.Interceptor; interceptor != nil && !interceptor.FilterSignal(now, from, payload) {
		return
	}
	switch kind := wire.Kind(wire.NewReader(payload).Byte()); kind.Protocol() {
	case wire.KindCheckpoint:
		p.checkpoints.HandleSignal(now, from, kind, payload[1:])
	case wire.KindWitness:
		p.witnesses.HandleSignal(now, from, payload)
	default:
		p.overlay.HandleSignal(now, from, payload)
	}
}

func (p *linkHandler) HandleLinkUp(now time.Duration, l *link.Link) {
	if p.overlay.IsBanned(now, l.Certificate()) { // since its handshake was authorized
		l.Close(link.ReasonBanned)
	}
	p.chain.HandleLinkUp(now, l)
	l.SetRestricted(true)
	switch {
	case l.IsOpen() && !p.chain.IsChainOnly(l):
		p.handleVerifiedLink(now, l)
	case !p.chain.IsProvisional(l):
		p.failDial(now, l)
	}
}

// failDial ends the overlay's attempt that opened l, a link that the overlay will never see.
func (p *linkHandler) failDial(now time.Duration, l *link.Link) {
	if l.IsInitiator() {
		p.HandleDialFailed(now, session.DialRequest{Address: l.Address(), Purpose: l.Purpose(), Token: l.Token()}, errUnauthorized)
	}
}

// handleVerifiedLink passes a link whose certificate is valid to the other protocol packages.
func (p *linkHandler) handleVerifiedLink(now time.Duration, l *link.Link) {
	l.SetRestricted(false)
	interceptor, isCellLink := p.config.Interceptor, (*Peer)(p).claimCellLink(now, l)
	if !isCellLink && (interceptor == nil || !interceptor.ClaimLink(now, l)) {
		p.overlay.HandleLinkUp(now, l)
	}
	if l.IsOpen() {
		(*Peer)(p).reportWitnessLink(now, l)
		p.transfer.HandleLinkUp(now, l)
		if !isCellLink { // The station decides when.
			p.reconciler.HandleLinkUp(now, l)
		}
		p.witnesses.HandleLinkUp(now, l)
		p.checkpoints.HandleLinkUp(now, l)
		(*Peer)(p).offerWitnessList(now, l)
	}
	if interceptor != nil {
		interceptor.HandleLinkUp(now, l)
	}
}

func (p *linkHandler) HandleLinkDown(now time.Duration, l *link.Link, reason link.CloseReason) {
	p.config.Logger.Debug("link closed", "device", l.Certificate().Name, "reason", reason)
	p.deferred.take(l)
	if p.chain.IsProvisional(l) {
		p.failDial(now, l)
	}
	for _, protocol := range p.protocols {
		protocol.HandleLinkDown(now, l, reason)
	}
	if interceptor := p.config.Interceptor; interceptor != nil {
		interceptor.HandleLinkDown(now, l, reason)
	}
}

func (p *linkHandler) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	if kind == successor.KindSuperseded && !p.chain.IsChainOnly(l) { // The message inside comes back here.
		return p.successors.HandleMessage(now, l, kind, body)
	}
	if interceptor := p.config.Interceptor; interceptor != nil && !interceptor.FilterIncoming(now, l, kind, body) {
		return nil
	}
	switch {
	case kind.Protocol() != wire.KindChain && p.chain.IsChainOnly(l):
		if p.chain.IsProvisional(l) {
			p.deferred.add(l, kind, body)
		}
		return nil
	case p.cell.role != nil && !p.cell.role.FilterIncoming(now, l, kind):
		return nil
	case p.checkpoints.IsUnsolicited(now, l, kind):
		l.ChargeWaste(len(body))
		return nil
	// Bodies of verified headers continue. The reconciler blocks itself, since it still needs the link's digests.
	case kind == transfer.KindEnvelope && p.chain.IsBlocked(l):
		if p.deferred.add(l, kind, body) {
			p.transfer.HandleDeferred(now, l, kind, body, nil)
		}
		return nil
	}
	return p.dispatchMessage(now, l, kind, body)
}

// dispatchMessage hands a message to the package that owns its kind, and bans the sender on proof of misbehavior.
func (p *linkHandler) dispatchMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	index := int(kind.Protocol()-wire.KindOverlay) >> 4
	if index >= len(p.protocols) {
		return nil
	}
	if kind == transfer.KindOffer {
		p.checkpoints.HandleOffer(now, l, body)
	}
	isHeld := func() bool {
		_, isFound := p.orderSet.FindByPrefix(wire.NewReader(body).Uint64())
		return isFound
	}
	mayCompleteOrder := (kind == transfer.KindEnvelope || kind == transfer.KindPiece) && l.MayDelayMessages() && !isHeld()
	err := p.protocols[index].HandleMessage(now, l, kind, body)
	if mayCompleteOrder && isHeld() {
		p.successors.HandleCompleted(now, l, wire.NewReader(body).Uint64())
	}
	switch {
	case errors.Is(err, wire.ErrMisbehavior):
		(*Peer)(p).banSender(now, l, err)
	case err != nil:
		p.counters.MalformedMessages++
	}
	if err != nil {
		p.config.Logger.Debug("message refused", "device", l.Certificate().Name, "error", err)
	}
	return err
}

// isWithheld keeps orders from a certificate that a retirement may exclude, and a part of a bundle from every peer.
func (p *Peer) isWithheld(l *link.Link, kind wire.Kind) bool {
	if p.cell.role != nil && p.cell.role.IsWithheld(p.now, l, kind) {
		return true
	}
	return p.bundle.withholdMessage(l, kind) || revealsOrder(kind) && p.chain.IsPageAwaited(l)
}

// handlePageWaitEnded makes up for the messages that isWithheld has dropped.
func (p *Peer) handlePageWaitEnded(now time.Duration, l *link.Link) {
	p.transfer.RepeatOffers(now, l)
	p.reconciler.SendDigest(now, l)
}

// isKnownLeaf reports whether a measurement, or before the first one the stated class, makes this peer a leaf.
func (p *Peer) isKnownLeaf() bool {
	if status := p.endpoint.GetAccessStatus(); status.IsUplinkMeasured {
		return !status.IsRelay
	}
	return !link.ConvertClass(p.config.Link).IsRelay
}

// banSender bans the remote peer of l, against which err is proof. An envelope of a generation that l has not claimed
// to share proves nothing, since it may have overtaken the head of another branch. The next handshake states that head.
func (p *Peer) banSender(now time.Duration, l *link.Link, err error) {
	if failure, isSignature := errors.AsType[orderset.SignatureError](err); isSignature && failure.Generation > max(1, p.chain.GetRemoteGeneration(l)) {
		l.Close(link.ReasonChain)
		return
	}
	p.counters.Bans++
	p.overlay.Ban(now, l)
	if p.banWarningBudget.Take(now, 1) {
		p.config.Logger.Warn("device banned", "device", l.Certificate().Name, "error", err, "ban_count", p.counters.Bans)
	}
	if p.config.OnBan != nil {
		p.config.OnBan(l.Certificate(), err)
	}
}
