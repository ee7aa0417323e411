package reconcile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// digestExchangeBytes is the cost of one digest and its acknowledgement at 20% loss, with IP headers.
	digestExchangeBytes = 200
	// maxProbeShare is the share of a slow link that periodic digests may use.
	maxProbeShare = 0.01
	// One in provenProbeDivisor periodic digests is sent although a witness vouches for the set, since it may be hostile.
	provenProbeDivisor = 8
	// maxUnprobedTime is how long a peer leaves probing to a partner with a tighter byte budget.
	maxUnprobedTime = time.Hour

	// Within burstMemory of a live order, a difference of up to maxInFlightDifference orders is probably
	// in flight, and is examined only if it outlasts settleDelay and a few round trips.
	burstMemory           = 15 * time.Second
	maxInFlightDifference = 8
	settleDelay           = time.Second
	maxSettleDelay        = 5 * time.Second

	// While catch-up adds orders, partners are told at intervals of at least minNotifyInterval,
	// which use at most maxNotifyShare of the uplink.
	minNotifyInterval = 3 * time.Second
	maxNotifyShare    = 0.02

	minResidualRecheck = time.Minute
	maxResidualRecheck = 6 * time.Hour
)

// residual is a difference between two peers that comparing does not remove: one of them refuses orders
// of the other, or has pruned their bodies. Orders that both add leave the difference in count unchanged,
// so a digest with the same difference needs no new comparison until recheckAt.
type residual struct {
	countDifference int
	interval        time.Duration // 0 if there is no residual
	recheckAt       time.Duration
}

// record notes a comparison that yielded nothing. The first is not trusted, since a burst can cause it.
func (d *residual) record(now time.Duration, countDifference int) {
	if d.interval == 0 || d.countDifference != countDifference {
		*d = residual{countDifference: countDifference, interval: minResidualRecheck, recheckAt: now}
		return
	}
	d.recheckAt, d.interval = now+d.interval, min(4*d.interval, maxResidualRecheck)
}

func (d *residual) explains(now time.Duration, countDifference int) bool {
	return d.interval != 0 && d.countDifference == countDifference && now < d.recheckAt
}

// rankByteBudget is lower for an access link that may spend fewer bytes when idle.
func rankByteBudget(access link.AccessEstimate, isBehindNAT bool) int {
	switch {
	case access.IsMetered:
		return 0
	case isBehindNAT || computeAffordableProbeInterval(access) > time.Second:
		return 1
	}
	return 2
}

func computeAffordableProbeInterval(access link.AccessEstimate) time.Duration {
	return (maxProbeShare * min(access.Uplink, access.Downlink)).ComputeTransmitTime(digestExchangeBytes)
}

// computeProbeInterval returns the mean time between a peer's periodic digests, over all its links.
// The intervals follow from the idle budgets: about 3 bytes a second if metered, and 10 behind NAT,
// where partners of the same class send as many again.
func (r *Reconciler) computeProbeInterval() time.Duration {
	intervals := [...]time.Duration{70 * time.Second, 40 * time.Second, 10 * time.Second}
	return max(intervals[r.rankOwnByteBudget()], computeAffordableProbeInterval(r.getAccess()))
}

func (r *Reconciler) scheduleProbe(now time.Duration) {
	interval := r.computeProbeInterval()
	r.probeAt = now + interval*3/4 + time.Duration(r.config.Random.Int64N(int64(interval/2)))
	r.wakeAt(r.probeAt)
}

func (r *Reconciler) sendDigest(now time.Duration, p *partner, stage Stage) {
	digest := Digest{Stage: stage, Salt: r.config.Random.Uint32()}
	digest.From, digest.Until = r.orderSet.WindowStart(), r.orderSet.FindHighestIssuedAt()
	digest.DescribeIndex(r.orderSet.HeldIndex())
	if stage == StageProbe { // the retransmission of an older digest would replace this one
		p.link.CancelKind(KindDigest, link.MaxMessageSize)
	}
	p.link.Send(link.Message{Kind: KindDigest, Priority: link.PriorityOrder, Body: digest.Encode()})
	p.exchangedAt, p.sentAt, p.sentCount = now, now, r.orderSet.Count()
}

func (r *Reconciler) handleDigest(now time.Duration, p *partner, body []byte) error {
	digest, err := DecodeDigest(body)
	if err != nil || p.hasDigest && digest == p.digest {
		return err
	}
	p.digest, p.hasDigest, p.exchangedAt = digest, true, now
	held := r.orderSet.HeldIndex().Summarize(digest.getRange())
	isMatch, difference := digest.matches(held), digest.Count-held.Count
	r.setAhead(now, p, difference > 0)
	if isMatch && digest.Until == r.orderSet.FindHighestIssuedAt() && r.progress.isSynchronized && !p.isComparing() {
		r.confirmPartner(p)
		p.isBehind, p.residual = false, residual{}
		return nil
	}
	delay := time.Duration(0)
	if now < r.lastLiveAt+burstMemory && max(difference, -difference) <= maxInFlightDifference {
		delay = min(settleDelay+2*p.link.RoundTrip(), maxSettleDelay)
	}
	r.scheduleEvaluation(p, now+delay)
	return nil
}

func (r *Reconciler) scheduleEvaluation(p *partner, deadline time.Duration) {
	if p.hasDigest {
		p.evaluateAt = min(p.evaluateAt, deadline)
		r.active.Put(p.link, p)
		r.wakeAt(p.evaluateAt)
	}
}

// evaluateDigest decides who acts on the partner's digest. The peer that seems to hold less compares first,
// and its final digest then lets the other compare, so one difference is not searched from both ends at once.
func (r *Reconciler) evaluateDigest(now time.Duration, p *partner) {
	p.evaluateAt = wire.Never
	digest := &p.digest
	held := r.orderSet.HeldIndex().Summarize(digest.getRange())
	difference := digest.Count - held.Count
	isMatch := digest.matches(held)
	lacksNewest := digest.Until < r.orderSet.FindHighestIssuedAt() && now >= r.lastLiveAt+burstMemory
	p.isBehind = !isMatch && difference <= 0 || lacksNewest
	switch {
	case isMatch:
		r.endComparison(p)
		r.setAhead(now, p, false)
		r.confirmPartner(p)
		p.residual = residual{}
		p.forgetUnserved()
		if digest.Until < r.orderSet.FindHighestIssuedAt() {
			r.replyToProbe(now, p)
		}
	case p.residual.explains(now, difference) && (r.knowsIssueTime(digest.Until) || digest.Until == p.compared.Until):
	case digest.Stage != StageProbe || difference >= 0 || p.comparison != nil || !r.knowsIssueTime(digest.Until):
		// The partner waits for a final digest, which a search through orders that this peer refuses may never reach.
		if p.comparison != nil && digest.Stage == StageProbe && difference > 0 && p.exchangeBudget.Available(now) < 1 &&
			now >= p.sentAt+r.computeProbeInterval() {
			r.sendDigest(now, p, StageReply)
		}
		r.startComparison(now, p)
	default:
		r.replyToProbe(now, p)
	}
}

// knowsIssueTime reports whether an order with this issue time is held, or would be too old anyway.
func (r *Reconciler) knowsIssueTime(issuedAt int64) bool {
	keys := orderset.Range{From: orderset.Key{IssuedAt: issuedAt}, To: orderset.Key{IssuedAt: issuedAt + 1}}
	return issuedAt < r.orderSet.WindowStart() || r.orderSet.HeldIndex().Summarize(keys).Count > 0
}

// replyToProbe tells a partner that it is behind, unless the same information has just crossed its probe.
func (r *Reconciler) replyToProbe(now time.Duration, p *partner) {
	isCrossing := p.sentCount == r.orderSet.Count() && p.exchangedAt-p.sentAt < 4*p.link.RetransmitTimeout()
	if p.digest.Stage == StageProbe && !isCrossing && p.exchangeBudget.Take(now, 1) {
		r.sendDigest(now, p, StageReply)
	}
}

// retractDigests tells every partner that this peer has dropped an order, so that it is found again.
func (r *Reconciler) retractDigests(now time.Duration) {
	if r.dropCount == r.orderSet.DropCount() {
		return
	}
	r.dropCount = r.orderSet.DropCount()
	for _, p := range r.partners.All() {
		p.residual = residual{} // The same difference in count may now stand for other orders.
		r.sendDigest(now, p, StageProbe)
		r.scheduleEvaluation(p, now+4*p.link.RetransmitTimeout())
	}
}

// scheduleNotification makes an order that catch-up has added spread to the partners that lack it.
func (r *Reconciler) scheduleNotification(now time.Duration) {
	if r.notifyAt == wire.Never {
		cost := (maxNotifyShare * r.getAccess().Uplink).ComputeTransmitTime(r.partners.Len() * digestExchangeBytes)
		r.notifyAt = now + max(minNotifyInterval, cost)
	}
}

func (r *Reconciler) sendDueDigests(now time.Duration) {
	isFetching := r.transfer.IsBehind(now)
	isNotifying := r.notifyAt != wire.Never && (!isFetching || now >= r.notifyAt)
	partners := &r.active
	if isNotifying {
		r.notifyAt, partners = wire.Never, &r.partners
	}
	for _, p := range partners.All() {
		if p.isFinalDue && p.comparison == nil && !isFetching {
			r.finishExchange(now, p) // It does not answer a final digest, so the notification may still be due.
		}
		if isNotifying && p.sentCount != r.orderSet.Count() && r.mayLackHeldOrders(p) {
			r.sendDigest(now, p, StageProbe)
		}
	}
	if now >= r.probeAt {
		r.sendPeriodicDigest(now)
	}
	r.wakeAt(min(r.probeAt, r.notifyAt))
}

// mayLackHeldOrders reports whether the partner's last digest leaves open that it lacks an order of this peer.
func (r *Reconciler) mayLackHeldOrders(p *partner) bool {
	if !p.hasDigest {
		return true
	}
	held := r.orderSet.HeldIndex().Summarize(p.digest.getRange())
	if p.digest.Count > held.Count {
		return false // this peer is still behind it, and will send a final digest
	}
	return !p.digest.matches(held) || p.digest.Until < r.orderSet.FindHighestIssuedAt()
}

// finishExchange runs when every missing order has arrived or has been given up. Any earlier, the partner
// would search for differences that are only orders in flight.
func (r *Reconciler) finishExchange(now time.Duration, p *partner) {
	p.isFinalDue = false
	held := r.orderSet.HeldIndex().Summarize(p.digest.getRange())
	isMatch := p.digest.matches(held)
	if !isMatch {
		p.residual.record(now, p.digest.Count-held.Count)
	}
	if p.digest.Stage != StageFinal && (!isMatch || p.digest.Until < r.orderSet.FindHighestIssuedAt()) {
		r.sendDigest(now, p, StageFinal)
	}
}

// sendPeriodicDigest probes the link that has gone longest without a digest. A link to a peer with
// a tighter byte budget is left to that peer, which alone knows how many links share its budget.
func (r *Reconciler) sendPeriodicDigest(now time.Duration) {
	var oldest *partner
	for _, p := range r.partners.All() {
		rank := rankByteBudget(p.link.GetRemoteAccess(), p.link.Certificate().Link.NAT)
		isResponsible := rank >= r.rankOwnByteBudget() || now-p.exchangedAt > maxUnprobedTime
		if isResponsible && (oldest == nil || p.exchangedAt < oldest.exchangedAt) {
			oldest = p
		}
	}
	isNeedless := r.isProvenExact(now) && r.config.Random.IntN(provenProbeDivisor) > 0
	if oldest != nil && !isNeedless {
		r.sendDigest(now, oldest, StageProbe)
	}
	if r.probeAt = wire.Never; r.partners.Len() > 0 {
		r.scheduleProbe(now)
	}
}

func (r *Reconciler) rankOwnByteBudget() int {
	return rankByteBudget(r.getAccess(), r.config.IsBehindNAT)
}
