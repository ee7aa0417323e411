package reconcile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A partner can make this peer send exchangeBurst digests and queries that find nothing, and then one
	// for each probe interval. Each order that it lists and that proves real earns exchangeRefund more.
	exchangeBurst  = 16
	exchangeRefund = 2

	// A partner may have initialListingAllowance listed orders outstanding, plus listingAllowanceGrowth
	// for each one that has proved real. This bounds what a false listing can cost.
	initialListingAllowance = 256
	listingAllowanceGrowth  = 8

	// A slow peer sends slowCopies more of each query or request of up to maxSlowCopiedBytes, so silence soon means failure.
	slowCopies         = 2
	maxSlowCopiedBytes = 160

	minBackoff = time.Second
	maxBackoff = 2 * time.Minute
	// maxSoleSourceBackoff applies while no other partner has more orders. The fault may be on this peer's own link.
	maxSoleSourceBackoff = 30 * time.Second
)

// partner is the state of one link.
type partner struct {
	link *link.Link

	// The digest exchange.
	digest         Digest // the latest that the partner sent
	hasDigest      bool
	isConfirmed    bool // at some time, the partner had nothing that this peer did not know
	isAhead        bool // it held more than this peer, so it is asked for orders that others listed
	isBehind       bool // it lacked orders of this peer that were not merely in flight
	isProvisional  bool // its last comparison counted missing orders as known
	isFinalDue     bool
	isServed       bool // it is catching up from this peer, until servedUntil
	hasOffer       bool // it was offered orders of the outbox
	evaluateAt     time.Duration
	exchangedAt    time.Duration // last digest in either direction
	sentAt         time.Duration // last digest to the partner
	sentCount      int           // the order set's count at sentAt
	residual       residual
	exchangeBudget wire.Budget
	comparison     *comparison

	// This peer as a client.
	listedCount, provenCount int // missing orders that it listed; listed orders that were accepted
	unverifiableCount        int // orders that it listed or sent, and that were refused before a signature check
	transfers                []transfer
	outstandingBytes         int
	window                   int // limit of outstandingBytes
	nextTag                  uint16
	notHeldRun, busyRun      uint8 // consecutive refusals
	latency                  time.Duration
	deliveredAt, busyUntil   time.Duration
	backoff, backoffUntil    time.Duration

	// This peer as a server.
	servedUntil time.Duration
	service     *service
}

func newPartner(l *link.Link, local record.LinkClass) partner {
	return partner{
		link: l, evaluateAt: wire.Never, window: initialSourceWindow,
		exchangeBudget: wire.NewBudget(1/computeProbeInterval(local).Seconds(), exchangeBurst),
		deliveredAt:    minTime, busyUntil: minTime, backoffUntil: minTime,
	}
}

func (p *partner) getClass() *record.LinkClass { return &p.link.Certificate().Link }

func (p *partner) isComparing() bool { return p.comparison != nil || p.evaluateAt != wire.Never }

func (p *partner) getListingAllowance() int {
	return initialListingAllowance + listingAllowanceGrowth*min(p.provenCount, maxMissingOrders) - p.listedCount
}

func (p *partner) handleListedOrderAccepted(now time.Duration) {
	p.provenCount++
	p.exchangeBudget.Charge(now, -exchangeRefund)
}

// isUsable reports whether this peer may ask p for anything now.
func (r *Reconciler) isUsable(now time.Duration, p *partner) bool {
	return p.hasDigest && p.link.IsOpen() && !r.config.IsBlocked(p.link) && r.isDue(now, p.backoffUntil) && !r.isSilent(now, p)
}

// computeSilenceDeadline returns when a slow peer gives up on a partner that has not even acknowledged its packets.
// Its other timeouts, which allow for queues and retransmissions, take most of a minute.
func (r *Reconciler) computeSilenceDeadline(p *partner) time.Duration {
	since := p.link.UnansweredSince()
	if since == wire.Never || !link.IsSlow(r.config.Link) {
		return wire.Never
	}
	return since + p.link.RetransmitTimeout()*5/4
}

// isSilent polls while it is true, since an acknowledgement ends it without an event.
func (r *Reconciler) isSilent(now time.Duration, p *partner) bool {
	if !r.isDue(now, r.computeSilenceDeadline(p)) {
		return false
	}
	r.wakeAt(now + p.link.RetransmitTimeout())
	return true
}

// backOff stops asking p for a time that doubles with each failure. Slowness is no proof, so it never bans.
func (r *Reconciler) backOff(now time.Duration, p *partner, reason string) {
	if now < p.backoffUntil {
		return
	}
	limit := maxSoleSourceBackoff
	if !overlay.IsRelay(*p.getClass()) { // faster retries would use up the few bytes that a leaf sends a relay
		limit = maxBackoff
	}
	for _, other := range r.partners.All() {
		if other != p && other.isAhead && r.isUsable(now, other) {
			limit = maxBackoff
		}
	}
	r.suspendPartner(now, p, min(max(2*p.backoff, minBackoff), limit), reason)
}

func (r *Reconciler) suspendPartner(now time.Duration, p *partner, backoff time.Duration, reason string) {
	p.backoff = backoff
	p.backoffUntil = now + p.backoff
	r.wakeAt(now)
	if r.warnBudget.Take(now, 1) {
		r.config.Logger.Info("changing catch-up partner", "reason", reason,
			"serial", p.link.Certificate().Serial, "address", p.link.Address(), "backoff", p.backoff)
	}
}

// suspendFalseLister stops using a partner that has listed an order with another issue time than its header's.
// Its other listings then go to their other listers, or are dropped and found again.
func (r *Reconciler) suspendFalseLister(now time.Duration, p *partner) {
	r.abandonTransfers(p)
	r.suspendPartner(now, p, maxBackoff, "listed issue time is false")
}

// isUnproductive reports whether p has named more orders that anyone could have created than real ones.
func (p *partner) isUnproductive() bool { return p.unverifiableCount > p.provenCount }

// recordUnverifiable handles an order that was refused for its seal, age or generation, and so without a signature check.
// Honest peers hold such orders too, so its lister and its sender only yield to partners that may have real ones.
func (r *Reconciler) recordUnverifiable(now time.Duration, lister, sender *partner) {
	lister.unverifiableCount++
	if sender != lister {
		sender.unverifiableCount++
	}
	for _, other := range r.partners.All() {
		if other.isUnproductive() || other.listedCount == 0 && other.comparison == nil || !r.isUsable(now, other) {
			continue
		}
		for _, p := range []*partner{lister, sender} {
			if p.isUnproductive() {
				r.backOff(now, p, "orders are unsealed, too old or of an unknown generation")
			}
		}
		return
	}
}

// sendUrgent sends a short message that the remote peer waits for. A second copy saves the
// retransmission timeout in four of five losses, and is sent if it takes a small share of a round trip.
// On a metered link it is sent only until the partner has delivered, while a live order may depend on it.
func (r *Reconciler) sendUrgent(p *partner, kind wire.Kind, body []byte) {
	maxCopyTime := max(5*time.Millisecond, p.link.MinRoundTrip()/20)
	message := link.Message{Kind: kind, Priority: link.PriorityOrder, Body: body}
	local, remote := &r.config.Link, p.getClass()
	if (!local.Metered && !remote.Metered || p.deliveredAt == minTime) && len(body) <= p.link.MaxUnfragmentedSize() &&
		link.ComputeTransmitTime(len(body)+packetOverheadBytes, min(local.UplinkKbit, remote.DownlinkKbit)) <= maxCopyTime {
		message.Copies = 1
	}
	if link.IsSlow(*local) && len(body) <= maxSlowCopiedBytes {
		message.Copies = slowCopies
	}
	p.link.Send(message)
}

// computeBytesIn returns the bytes that a link rate in kbit/s carries in duration, at most 1 GiB.
func computeBytesIn(duration time.Duration, kbit float64) int {
	return int(min(link.ConvertToBytesPerSecond(kbit)*duration.Seconds(), 1<<30))
}
