package peer

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

func (p *Peer) newTransfer(now time.Duration, random *rand.Rand) *transfer.Transfer {
	return transfer.New(now, transfer.Config{
		Serial: p.config.Certificate.Serial, ListTargets: p.config.Certificate.ListTargets,
		Endpoint: p.endpoint, OrderSet: p.orderSet, Random: random, PublicKeyCost: p.config.PublicKeyCost,
		Observer: (*transferObserver)(p), Witnesses: (*transferObserver)(p),
		Chain: p.chain, IsBlocked: p.chain.IsBlocked, IsSealPendingAt: p.chain.IsSealPendingAt,
		IsResuming: p.isResuming, HasBetterSources: func(now time.Duration, l *link.Link) bool { return p.reconciler.HasBetterSources(now, l) },
		SendDigest: func(now time.Duration, l *link.Link) { p.reconciler.SendDigest(now, l) },
		IsPinned:   p.isPinnedContact,
		OnPrunedOrderRequested: func(now time.Duration, l *link.Link, entry *orderset.Entry) {
			p.reconciler.HandlePrunedOrderRequested(now, l, entry)
		},
		GetHeldRange:  func(l *link.Link) orderset.Range { return p.reconciler.GetHeldRange(l) },
		SupportsRanks: (*link.Link).SupportsRanks,
		EncodePieces:  p.config.EncodePieces, DecodePayload: p.config.DecodePayload, DecodeCompactShards: p.config.DecodeCompactShards,
	})
}

func (p *Peer) newReconciler(savedState []byte, random *rand.Rand) *reconcile.Reconciler {
	return reconcile.New(reconcile.Config{
		OrderSet: p.orderSet, Endpoint: p.endpoint, Transfer: p.transfer, Random: random, Logger: p.config.Logger,
		SavedState: savedState, SaveState: func(encoded []byte) { p.saveState(gapName, encoded) },
		IsBlocked: p.chain.IsBlocked, IsChainPending: p.chain.IsDeliveryHeld, IsBehindNAT: p.config.Link.NAT,
		IsWitness: p.isConfiguredContact, IsProvenExact: func(now time.Duration) bool { return p.checkpoints.IsExact(now) },
		ListWitnessClaims: func() []*reconcile.Claims { return p.checkpoints.ListResidualClaims() },
		OnGap:             p.handleHeadsMissed, SupportsRanks: (*link.Link).SupportsRanks, IsAbandoned: p.chain.IsUnlisted,
	})
}

func (p *Peer) isConfiguredContact(l *link.Link) bool {
	bootstrap, pinned := p.overlay.ListContacts()
	return slices.ContainsFunc(append(bootstrap, pinned...), func(c overlay.Contact) bool { return c.Link == l })
}

func (p *Peer) isPinnedContact(l *link.Link) bool {
	_, pinned := p.overlay.ListContacts()
	return slices.ContainsFunc(pinned, func(c overlay.Contact) bool { return c.Link == l })
}

func (p *Peer) handleSuperseded(now time.Duration, l *link.Link, kind wire.Kind, body []byte, successors []uint64) time.Duration {
	p.config.Logger.Debug("message awaits a successor", "device", l.Certificate().Name, "size", len(body))
	p.transfer.HandleDeferred(now, l, kind, body, successors)
	return 4 * p.transfer.GetAttemptTime()
}

func (p *Peer) readOrder(now time.Duration, id record.OrderID, callback orderset.ReadCallback) {
	p.orderSet.Read(now, id, callback)
}

func (p *Peer) isBusy(l *link.Link) bool {
	if p.cell.station != nil && !p.cell.station.MayReconcile(p.now, l) {
		return p.transfer.IsBusy(p.now, l)
	}
	return p.reconciler.IsBusy(p.now, l)
}

// CheckInvariants returns an error if the state of the scheduler contradicts itself. It is valid after Flush.
func (p *Peer) CheckInvariants() error {
	return errors.Join(p.transfer.CheckInvariants(), p.reconciler.CheckInvariants(), p.chain.CheckInvariants())
}

// transferObserver is the Peer in its roles as transfer.Observer and transfer.Witnesses.
type transferObserver Peer

func (p *transferObserver) IsWorkingStandby(l *link.Link) bool {
	return p.checkpoints.IsWorkingStandby(l)
}
func (p *transferObserver) MayHold(key orderset.Key) bool { return p.checkpoints.MayHold(key) }
func (p *transferObserver) IsNamed(prefix uint64) bool    { return p.checkpoints.IsNamed(prefix) }
func (p *transferObserver) GetNamedUntil() time.Duration  { return p.checkpoints.GetNamedUntil() }

func (p *transferObserver) IsAnyAlive(now time.Duration) bool {
	return p.checkpoints.HasLiveWitness(now)
}

func (p *transferObserver) IsNamedByOther(prefix uint64, l *link.Link) bool {
	return p.checkpoints.IsNamedByOther(prefix, l)
}

func (p *transferObserver) GetNamedTime(prefix uint64) time.Duration {
	return p.checkpoints.GetNamedTime(prefix)
}

func (p *transferObserver) HandleOrderOffered(now time.Duration, l *link.Link, isFirst bool) {
	p.overlay.HandleOrderOffered(now, l, isFirst)
}

func (p *transferObserver) HandleOrderWithheld(now time.Duration, l *link.Link) {
	p.overlay.HandleOrderWithheld(now, l)
}

func (p *transferObserver) HandleListingDropped(now time.Duration, l *link.Link, listing transfer.Listing) {
	p.reconciler.HandleListingDropped(now, l, listing)
}

func (p *transferObserver) HandleMisbehavior(now time.Duration, l *link.Link, err error) {
	(*Peer)(p).banSender(now, l, err)
	l.Close(link.ReasonBanned)
}

func (p *transferObserver) HandleSourceStalled(now time.Duration, l *link.Link) {
	p.reconciler.HandleSourceStalled(now, l)
}
