package peer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// cellRole is what cell.Base and cell.Station share.
type cellRole interface {
	protocol
	HandleLinkUp(now time.Duration, l *link.Link)
	HandleChainChanged(now time.Duration)
	FilterIncoming(now time.Duration, l *link.Link, kind wire.Kind) bool
	IsWithheld(now time.Duration, l *link.Link, kind wire.Kind) bool
	ObserveDatagram(now time.Duration, address netip.AddrPort, datagram []byte, isSent bool)
	GetStatus(now time.Duration) cell.Status
}

// cellState is the zero value unless the peer is in a radio cell. Then role is base or station.
type cellState struct {
	role    cellRole
	base    *cell.Base
	station *cell.Station
}

// applyCellSettings gives a station whose rates are not stated those of the slowest channel, since it measures none.
func applyCellSettings(config *Config) error {
	if config.Cell.IsStation() {
		stated, defaults := &config.Link, record.LinkClass{}.WithDefaults()
		if stated.UplinkKbit == defaults.UplinkKbit && stated.DownlinkKbit == defaults.DownlinkKbit {
			stated.UplinkKbit, stated.DownlinkKbit = cell.DefaultKbit, cell.DefaultKbit
		}
	}
	return config.Cell.Validate(config.Bootstrap)
}

// getAirTimeSource returns overlay.Config.GetAirTime.
func (p *Peer) getAirTimeSource() func(time.Duration) time.Duration {
	if !p.config.Cell.IsStation() {
		return nil
	}
	return func(now time.Duration) time.Duration { return p.cell.station.GetAirTime(now) }
}

// isAskingDeferred is chain.Config.IsAskingDeferred.
func (p *Peer) isAskingDeferred(now, since time.Duration) bool {
	return p.cell.station != nil && p.cell.station.IsAskingDeferred(now, since)
}

// startCell must follow the creation of the other packages.
func (p *Peer) startCell(now time.Duration, states map[string][]byte) {
	config := cell.Config{
		Settings: p.config.Cell, Endpoint: p.endpoint, Chain: p.chain, OrderSet: p.orderSet, Successors: p.successors,
		Reconciler: p.reconciler, Checkpoints: p.checkpoints, Certificate: p.config.Certificate, DeviceKey: p.config.DeviceKey,
		Random: rand.New(rand.NewChaCha8(sha256.Sum256(append([]byte("cell"), p.config.Seed[:]...)))),
		Logger: p.config.Logger, VerifySignature: p.config.VerifySignature, IsSuppressed: p.config.IsBroadcastSuppressed,
		SendPacket: func(to netip.AddrPort, packet []byte) { p.packetTarget.addPacket(to, packet) },
		IsOnSite:   p.overlay.IsOnSite, IsWitnessAddress: p.overlay.IsBootstrapAddress,
		IsRecovering: p.IsRecovering, OnMisbehavior: p.banSender, OnAccepted: p.offerOnSite, Offer: p.transfer.Offer,
		HasRefusals: p.transfer.HasRefusals, LogEpoch: p.config.LogEpoch, SaveState: p.saveState, GetEvidence: p.GetEvidence,
		IsChainCurrent: p.isChainCurrent, OnContact: p.handleCellContact, ListSiteTargets: p.listSiteTargets,
	}
	if p.config.KeySource != nil {
		config.Random = rand.New(p.config.KeySource)
	}
	if config.VerifySignature == nil {
		config.VerifySignature = ed25519.Verify
	}
	switch {
	case config.IsBase():
		p.cell.base = cell.NewBase(now, config, states[cell.BaseStateName])
		p.cell.role, p.timers = p.cell.base, append(p.timers, broadcastTimer{p.cell.base, &p.bundle})
	case config.IsStation():
		p.cell.station = cell.NewStation(now, config, states[cell.StationStateName])
		p.cell.role, p.timers = p.cell.station, append(p.timers, p.cell.station)
		p.chain.SetScheduler(stationScheduler{p.transfer, p.chain})
	default:
		return
	}
	p.protocols = append(p.protocols, p.cell.role)
}

func (p *Peer) handleCellContact(now, lastHeardAt time.Duration) {
	p.chain.HandleBroadcastContact(now, lastHeardAt)
	p.witnesses.Wake(now)
}

// stationScheduler leaves the latest rotation to the base's broadcast. If that fails, the chain fetches it on the link.
type stationScheduler struct {
	*transfer.Transfer
	chain *chain.Synchronizer
}

func (s stationScheduler) AddChainOffer(now time.Duration, l *link.Link, key uint64, size int) {
	if !cell.IsCellLink(l) || !s.chain.IsNextRotation(key) {
		s.Transfer.AddChainOffer(now, l, key, size)
	}
}

// offerOnSite passes an order from a broadcast on to a station's neighbors, which are all on its site.
func (p *Peer) offerOnSite(now time.Duration, id record.OrderID) {
	for l := range p.endpoint.Links() {
		if p.overlay.IsNeighbor(l) {
			p.transfer.Offer(now, l, id)
		}
	}
}

// listSiteTargets returns the targets of the devices that get orders from a station, by offerOnSite or by a comparison.
func (p *Peer) listSiteTargets() (targets []string) {
	for l := range p.endpoint.Links() {
		if !p.chain.IsChainOnly(l) && (p.overlay.IsNeighbor(l) || !p.cell.station.IsOnChannel(l)) {
			targets = append(targets, l.Certificate().ListTargets()...)
		}
	}
	return targets
}

// isCellLink reports whether l joins a base and a station. The overlay does not know such a link.
func (p *Peer) isCellLink(l *link.Link) bool {
	return cell.IsCellLink(l) && (p.cell.base != nil && !l.IsInitiator() || p.cell.station != nil && l.IsInitiator())
}

func (p *Peer) hasCellLink(address netip.AddrPort, serial uint32) bool {
	return p.cell.base != nil && p.cell.base.HasMember(address, serial)
}

// claimCellLink reports whether it has taken l.
func (p *Peer) claimCellLink(now time.Duration, l *link.Link) bool {
	isCellLink := p.isCellLink(l)
	if isCellLink || p.cell.station != nil && p.cell.station.IsOnChannel(l) {
		l.MarkSharedChannel()
	}
	if isCellLink {
		p.cell.role.HandleLinkUp(now, l)
	}
	return isCellLink
}

// isNeighbor reports whether l carries live orders, directly or by a cell's broadcast.
func (p *Peer) isNeighbor(l *link.Link) bool {
	return p.overlay.IsNeighbor(l) || p.cell.station != nil && l == p.cell.station.GetLink(p.now)
}

// filterCellPacket reports whether a received datagram is for the links.
func (p *Peer) filterCellPacket(now time.Duration, from netip.AddrPort, datagram []byte) bool {
	if cell.IsRequest(datagram) {
		if p.cell.base != nil {
			p.cell.base.HandleRequest(now, datagram)
		}
		return false
	}
	if !cell.IsBroadcast(datagram) {
		p.chargeAirTime(from, datagram, false)
		return true
	}
	if p.cell.station != nil {
		p.cell.station.HandleBroadcast(now, from, datagram)
	}
	return false
}

func (p *Peer) chargeAirTime(address netip.AddrPort, datagram []byte, isSent bool) {
	if p.cell.role != nil {
		p.cell.role.ObserveDatagram(p.now, address, datagram, isSent)
	}
}
