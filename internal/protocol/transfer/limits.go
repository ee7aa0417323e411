package transfer

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A client may ask for itemRate items a second, in bursts of two seconds.
	itemRate = 4000
	// clientIdleTimeout, plus a few round trips, is how long after its last request a client counts as catching up.
	clientIdleTimeout = 3 * time.Second
	// The responses that wait for one client may take serveQueueTime of the uplink, or minServeQueueBytes.
	// Clients that catch up share that time.
	serveQueueTime     = time.Second
	minServeQueueBytes = 8 << 10

	// Each new order lets each client draw liveCreditFactor times its size at live priority, which suffices at
	// 60% loss. A client starts with initialLiveCredit bytes, and saves up at most maxLiveCredit.
	liveCreditFactor  = 3
	initialLiveCredit = 2 * record.MaxPayloadSize
	maxLiveCredit     = 4 << 20
	// maxLiveSpan is by how much such an order may have been issued before the newest, unless it is a recent one.
	maxLiveSpan = 10 * time.Minute

	// An identity may draw quotaFactor times everything that this peer holds, plus quotaSlackBytes, and regains
	// that much in each quotaPeriod. The surplus covers a crash during a catch-up.
	quotaFactor     = 1.25
	quotaSlackBytes = 256 << 10
	quotaPeriod     = time.Hour
	// All clients together may draw one further quota in each surplusPeriod, which leaves a margin to the catch-up deadline.
	surplusPeriod = 80 * time.Second
	// Lost packets are not charged, up to maxExcusedLossRate, since a client can withhold acknowledgements.
	maxExcusedLossRate = 0.3
	// maxQuotaFactor limits the slack of a peer that holds little.
	maxQuotaFactor = 8
	// It may also cause disk reads of one quota in each readPeriod, plus readFactor times what it is sent. That is
	// enough to read a whole order for each envelope or piece of a typical catch-up.
	readPeriod = 5 * time.Minute
	readFactor = 64
	// maxFormerClients limits the identities whose usage outlasts their link. Beyond it, the least usage is forgotten.
	maxFormerClients = 256
	// minSavedUsageBytes is above the cost of repairing a few lost orders, which is not worth remembering.
	minSavedUsageBytes = 16 << 10

	// A leaf sends the clients that have better sources rationBurstBytes, and then rationRate bytes a second
	// (5 MB a month).
	rationBurstBytes = 4 << 10
	rationRate       = 2

	// Repeated encodings, each as costly as encodeCost public-key operations, may take encodeShare of one core.
	encodeCost       = 6
	encodeShare      = 0.1
	encodeBurst      = 64
	minPublicKeyCost = 50 * time.Microsecond
)

// client is this peer's record of a neighbor that requests orders.
type client struct {
	jobs []*job // waiting for the disk, in the order of their arrival
	// recentFirstTags reveals the copies of a request. On a busy uplink, other requests come between them.
	recentFirstTags [8]uint16
	itemBudget      wire.Budget
	// liveBytes is what it has drawn of server.liveBytes.
	liveBytes int64
	usage     usage
	// activeUntil is when it stops counting as catching up.
	activeUntil time.Duration
	// heldRange and isRationed are as of its last request.
	heldRange  orderset.Range
	isRationed bool
	// wasOfferedDirectly is set once it has been offered an order that listReceivers may not have named it for.
	wasOfferedDirectly bool
	// isRefetching is set by a KindQuotaRenewal, and earns the renewal of a reconnection.
	isRefetching bool
	// isBeyondQuota is as of its last request for catch-up. linkBytes is the catch-up that this link has carried.
	isBeyondQuota bool
	linkBytes     float64
	// hasExceededLiveCredit is set once a live request for a fresh body has been charged to its quota, as on a new link.
	// The proofs and margins of such requests can exceed quotaFactor, so that earns the renewal of a reconnection too.
	hasExceededLiveCredit bool
}

// usage is the part of its quota that one identity has drawn.
type usage struct {
	linkKey [32]byte // A replacement shares the serial number of a stolen device.
	name    string
	// servedBytes and longTermBytes are as of updatedAt.
	servedBytes, longTermBytes float64
	updatedAt                  time.Duration
	reads                      timeBudget
	// renewal is in debt for quotaPeriod after servedBytes has been reset.
	renewal   timeBudget
	liveBytes int64 // client.liveBytes when its last link closed
}

func (u *usage) getServedBytes(now time.Duration, quota float64) float64 {
	return max(u.servedBytes-quota*(now-u.updatedAt).Seconds()/quotaPeriod.Seconds(), 0)
}

// renewAbove resets servedBytes if it exceeds threshold. The client may have lost its disk again, or pruned what
// it has fetched. It cannot prove that, so this happens once in each quotaPeriod.
func (u *usage) renewAbove(now time.Duration, threshold, quota float64) {
	if u.getServedBytes(now, quota) > threshold && u.renewal.getDebt(now) == 0 {
		u.servedBytes = 0
		u.renewal.charge(now, quotaPeriod)
	}
}

// requestQuotaRenewal follows a stall of the catch-up from n. Responses that were late or lost may have exhausted the quota
// at n, which sends no refusal. The request holds for the life of the link, and has no effect until the quota is exhausted.
func (n *neighbor) requestQuotaRenewal() {
	if n.hasDelivered && !n.hasRequestedRenewal {
		n.hasRequestedRenewal = n.link.Send(link.Message{Kind: KindQuotaRenewal})
	}
}

// server holds the limits that all clients share.
type server struct {
	cache                      orderCache
	encodeBudget, rationBudget wire.Budget
	// liveBytes is the total credit at live priority that new orders have given each client.
	liveBytes int64
	readBytes int
	// catchUpClientCount is the number of other links with queued catch-up, as of the current request.
	catchUpClientCount int
	// isUplinkClaimed means that one of them is within its quota, and not slow.
	isUplinkClaimed bool
	// surplus is in debt for surplusPeriod after one quota has been served beyond the quotas.
	surplus timeBudget
	// formerClients keeps the usage of identities without a link, so that reconnecting does not reset it.
	formerClients []usage
	servedBytes   int64
}

func newServer(publicKeyCost time.Duration) server {
	encodeRate := encodeShare / (encodeCost * max(publicKeyCost, minPublicKeyCost).Seconds())
	return server{
		encodeBudget: wire.NewBudget(encodeRate, encodeBurst), rationBudget: wire.NewBudget(rationRate, rationBurstBytes),
	}
}

func (s *server) addLiveOrder(order *record.VerifiedOrder) {
	s.liveBytes += liveCreditFactor * int64(max(order.Header().PayloadSize+envelopeOverhead, len(order.Encode())))
}

func (s *server) admitClient(now time.Duration, l *link.Link, quota float64) client {
	c := client{itemBudget: wire.NewBudget(itemRate, 2*itemRate), liveBytes: s.liveBytes - int64(min(initialLiveCredit, quota))}
	c.usage = usage{linkKey: l.Certificate().LinkKey, name: l.Certificate().Name, updatedAt: now, renewal: timeBudget{now}}
	if index := slices.IndexFunc(s.formerClients, func(u usage) bool { return u.linkKey == c.usage.linkKey }); index >= 0 {
		c.usage = s.formerClients[index]
		c.liveBytes = max(c.liveBytes, c.usage.liveBytes)
		s.formerClients = slices.Delete(s.formerClients, index, index+1)
	}
	c.usage.renewAbove(now, quota*(1-1/quotaFactor), quota)
	return c
}

func (s *server) dismissClient(now time.Duration, n *neighbor, quota float64) {
	n.usage.liveBytes = n.liveBytes
	hasLiveCredit := s.liveBytes-n.liveBytes > int64(min(initialLiveCredit, quota))-minSavedUsageBytes
	if hasLiveCredit && n.usage.getLongTermBytes(now, quota) < minSavedUsageBytes && n.usage.reads.getDebt(now) < readPeriod/4 &&
		n.usage.renewal.getDebt(now) == 0 {
		return
	}
	s.formerClients = append(s.formerClients, n.usage)
	slices.SortStableFunc(s.formerClients, func(x, y usage) int {
		return cmp.Compare(y.getServedBytes(now, quota), x.getServedBytes(now, quota))
	})
	s.formerClients = s.formerClients[:min(len(s.formerClients), maxFormerClients)]
}

// computeQuota returns the bytes that one identity may draw at once.
func (t *Transfer) computeQuota() float64 {
	index := t.config.OrderSet.Index()
	heldBytes := float64(index.PayloadBytes()+t.config.OrderSet.GetEvictedBytes()) + float64(index.Count()+1)*typicalEnvelopeSize
	return min(quotaFactor*heldBytes+quotaSlackBytes, maxQuotaFactor*heldBytes)
}

func (t *Transfer) countCatchUpClients(except *neighbor) (count int, isUplinkClaimed bool) {
	for l := range t.config.Endpoint.CatchUpLinks() {
		if n := t.byLink.Get(l); n != nil && n != except {
			count++
			isUplinkClaimed = isUplinkClaimed || !n.isBeyondQuota && !n.link.GetRemoteAccess().IsSlow()
		}
	}
	return count, isUplinkClaimed
}

// admitJob sets the priority of j, and reports whether its client may be sent anything at that priority.
func (t *Transfer) admitJob(now time.Duration, j *job, issuedAt int64) bool {
	n := j.neighbor
	n.liveBytes = max(n.liveBytes, t.server.liveBytes-maxLiveCredit)
	isLive := j.IsLive && n.liveBytes < t.server.liveBytes &&
		(issuedAt > t.config.OrderSet.NewestIssuedAt()-maxLiveSpan.Milliseconds() || t.recent.isFresh(now, j.Prefix))
	j.priority = getPriority(j.Form, isLive)
	if j.IsLive && !isLive && j.Form.IsBody() && t.recent.isFresh(now, j.Prefix) {
		n.hasExceededLiveCredit = true
	}
	j.isOldHead = issuedAt < t.config.OrderSet.WindowStart()
	return (isLive || !n.heldRange.Contains(orderset.Key{IssuedAt: issuedAt})) && t.hasRoom(now, j)
}

// admitRead charges the client of j for a disk read of size bytes, unless that exceeds a limit.
func (t *Transfer) admitRead(now time.Duration, j *job, size int) bool {
	reads := &j.neighbor.usage.reads
	if reads.getDebt(now) >= readPeriod || j.priority == link.PriorityCatchUp && t.server.readBytes >= maxReadBytes {
		return false
	}
	reads.charge(now, t.computeReadCost(size))
	return true
}

func (t *Transfer) computeReadCost(size int) time.Duration {
	return time.Duration(float64(readPeriod) * float64(size) / t.computeQuota())
}

// isRationed exempts the new orders that this peer has offered to the client of j, and the heads that few other peers keep.
func (t *Transfer) isRationed(now time.Duration, j *job) bool {
	if !j.neighbor.isRationed || j.isOldHead {
		return false
	}
	isForwarded := t.recent.isForwarded(j.Prefix)
	isReceiver := isForwarded && j.neighbor.wasOfferedDirectly || slices.Contains(t.listReceivers(isForwarded), j.neighbor)
	if index := t.recent.findIndex(j.Prefix); index >= 0 && (j.neighbor.lateOffers|j.neighbor.immediateOffers)>>index&1 == 1 {
		isReceiver = true
	}
	return !isReceiver || !t.recent.isFresh(now, j.Prefix)
}

// hasRoom reports whether the queue and the budgets of the client of j allow one more message.
func (t *Transfer) hasRoom(now time.Duration, j *job) bool {
	n := j.neighbor
	queueLimit := t.getAccess().Uplink.ComputeBytesIn(serveQueueTime)
	if j.priority == link.PriorityCatchUp {
		queueLimit /= 1 + t.server.catchUpClientCount
	}
	// The client of an overloaded uplink repeats its requests, so a long queue holds more pieces than it lacks.
	remote := n.link.GetRemoteAccess()
	if j.priority == link.PriorityBody && t.config.Endpoint.IsUplinkOverloaded() && (!remote.IsRelay || !remote.IsPublic) {
		queueLimit = minServeQueueBytes
	}
	queueLimit = min(max(queueLimit, minServeQueueBytes), link.GetQueueLimit(j.priority)-minServeQueueBytes)
	if n.link.QueuedBytes(j.priority) > queueLimit || t.isRationed(now, j) && t.server.rationBudget.Available(now) < 0 {
		return false
	}
	if j.priority != link.PriorityCatchUp {
		return n.liveBytes < t.server.liveBytes+record.MaxPayloadSize
	}
	quota := t.computeQuota()
	linkQuota := quota
	if n.isRefetching || n.hasExceededLiveCredit {
		n.usage.renewAbove(now, quota, quota)
		linkQuota *= 2
	}
	n.isBeyondQuota = n.usage.getServedBytes(now, quota) >= quota
	return !n.isBeyondQuota || n.linkBytes < linkQuota && t.hasSurplus(now, n)
}

// hasSurplus reports whether n may be served beyond its quota. A client that keeps losing its disk sends the packets of
// a leech that reconnects, so both get only what costs no money and delays no other client, unless the operator trusts them.
func (t *Transfer) hasSurplus(now time.Duration, n *neighbor) bool {
	return n.link.IsLocal() || t.isPinned(n) ||
		!t.getAccess().IsMetered && !t.server.isUplinkClaimed && t.server.surplus.getDebt(now) < surplusPeriod
}

// creditOrder lets each client draw a further order. The quota does not grow with it if this peer prunes others for it.
func (t *Transfer) creditOrder(write orderset.Write) {
	byteCount := float64(len(write.Payload) + typicalEnvelopeSize)
	for _, n := range t.neighbors {
		n.usage.servedBytes, n.linkBytes = max(n.usage.servedBytes-byteCount, 0), max(n.linkBytes-byteCount, 0)
	}
	for index := range t.server.formerClients {
		u := &t.server.formerClients[index]
		u.servedBytes = max(u.servedBytes-byteCount, 0)
	}
}

// refundExpired returns to n what it was charged for responses that were never sent.
func (t *Transfer) refundExpired(n *neighbor) {
	n.liveBytes -= int64(n.link.TakeDiscardedBytes(link.PriorityBody))
	byteCount := n.deductLosses(n.link.TakeDiscardedBytes(link.PriorityCatchUp))
	n.usage.servedBytes -= float64(byteCount)
	n.usage.longTermBytes -= float64(byteCount)
	n.linkBytes -= float64(byteCount)
	t.server.servedBytes -= int64(byteCount)
}

// deductLosses returns how many of byteCount bytes reach n.
func (n *neighbor) deductLosses(byteCount int) int {
	return int(float64(byteCount) * (1 - min(n.link.LossRate(), maxExcusedLossRate)))
}

// chargeEnvelope charges catch-up at most what computeQuota assumes, so that one copy of the log always fits the quota.
func (t *Transfer) chargeEnvelope(now time.Duration, j *job, size, inlinePayloadSize int) {
	if j.priority == link.PriorityCatchUp && !t.isRationed(now, j) {
		size = min(size, typicalEnvelopeSize+inlinePayloadSize)
	}
	t.chargeJob(now, j, size)
}

func (t *Transfer) chargeJob(now time.Duration, j *job, size int) {
	n := j.neighbor
	n.usage.reads.charge(now, -t.computeReadCost(readFactor*size))
	if t.isRationed(now, j) {
		t.server.rationBudget.Charge(now, float64(size))
	}
	if j.priority != link.PriorityCatchUp {
		n.liveBytes += int64(size)
		return
	}
	size = n.deductLosses(size)
	t.server.servedBytes += int64(size)
	quota := t.computeQuota()
	n.usage.longTermBytes = n.usage.getLongTermBytes(now, quota) + float64(size)
	n.usage.servedBytes, n.usage.updatedAt = n.usage.getServedBytes(now, quota), now
	if n.linkBytes += float64(size); n.isBeyondQuota {
		t.server.surplus.charge(now, scaleDuration(surplusPeriod, float64(size)/quota))
	} else {
		n.usage.servedBytes += float64(size)
	}
}
