package transfer

import (
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// cutThroughLifetime is how long a source that is still receiving a body keeps a request for its pieces.
	cutThroughLifetime = 5 * time.Second
	// After freeRetryCount failures, a source is asked for the same order at intervals that double up to maxRetryDelay.
	freeRetryCount = 3
	maxRetryDelay  = 10 * time.Second
	// graceAttemptCount bounds the wait for a response that may be in the queue of the downlink.
	graceAttemptCount = 3
	// That queue may exceed what timestamps show by graceQueueFactor times its target.
	graceQueueFactor = 3
	// From wastingRoundCount silent rounds on, each counts as wastedRoundBytes, so that two close the link. See isWasting.
	wastingRoundCount = 2
	wastedRoundBytes  = 1600
	// requestHeaderSize is the largest size of a Request without its items.
	requestHeaderSize = 5
)

// request is a RequestItem that is not settled. Neither it nor its response is retransmitted.
type request struct {
	item    *item
	source  *neighbor
	tag     uint16
	form    Form
	isLive  bool
	indexes IndexSet

	// Of count packets of packetSize bytes, the first settledCount have arrived or are lost.
	count, settledCount, arrivedCount int
	packetSize                        int
	// probability is that of the arrival of each packet.
	probability float64

	isCutThrough bool // the source is still receiving the body, so a delay is not its fault
	hasChoice    bool // it names more indexes than pieces
	isRepeated   bool // there are too few sources, so it asks for two copies
	isDistant    bool // the source is too slow for overdueAt, and is judged at closeAt
	isPresumed   bool // the source has not claimed the order
	// From overdueAt the request holds no credit, and others are asked. Its own source is asked again after closeAt.
	isOverdue, isJudged, isLost bool
	sentAt, overdueAt, closeAt  time.Duration
	// The response enters the queue of the downlink by queuedAt. While that queue has not been empty since,
	// the response may be in it, which postpones overdueAt until graceUntil.
	queuedAt, graceUntil time.Duration
	// verificationTime is what it has reserved of window.verification.
	verificationTime time.Duration
	// lifetime is how long the source may keep the response in its queue.
	lifetime time.Duration
	// startedAt is sentAt, plus the time that the source needs for the earlier requests.
	startedAt time.Duration
	// keptUntil is when the source discards the unsent pieces of a live body, which may be long after closeAt.
	keptUntil time.Duration
}

func (r *request) getOpenCount() int { return r.count - r.settledCount }

func (r *request) getPacketCredit() int {
	return int(max(r.probability, minDeliveryRate) * float64(r.packetSize))
}

// getPriority returns the priority of a response. A source answers the requests of one priority in order.
func getPriority(form Form, isLive bool) link.Priority {
	switch {
	case !isLive:
		return link.PriorityCatchUp
	case form.IsBody():
		return link.PriorityBody
	}
	return link.PriorityOrder
}

func (r *request) getPriority() link.Priority { return getPriority(r.form, r.isLive) }

// addRequest registers r, which sendRequests then sends.
func (t *Transfer) addRequest(now time.Duration, r *request) {
	n, it := r.source, r.item
	n.lastTag, n.awaitedSince = max(n.lastTag+1, 1), min(n.awaitedSince, now)
	h := it.addHolder(n, claimNone)
	h.wasRequested = true
	r.tag, r.isLive, r.isPresumed = n.lastTag, it.isLive && (!it.isOther || !t.hasOtherBacklog()), h.claim == claimNone
	if r.form.IsBody() {
		h.pieceCredit += int32(r.count)
		n.explainedPieceCount += 2 * int64(r.count) // A deferred piece is handled twice.
	} else {
		n.addDuplicateCredit(now)
	}
	if n.unsentCount == 0 {
		t.unsentSources = append(t.unsentSources, n)
		t.chargeUplink(now, n.link.ComputeWireSize(0))
	}
	n.unsentCount++
	n.requests, it.requests = append(n.requests, r), append(it.requests, r)
	t.paceRequest(now, r)
	t.startRequest(now, r)
	n.responses.startTimes[r.tag%timedRequestCount] = r.startedAt
	if r.isCutThrough {
		n.responses.startTimes[r.tag%timedRequestCount] = wire.Never
	}
}

// startRequest takes credit for the open packets of r, and sets its timers.
func (t *Transfer) startRequest(now time.Duration, r *request) {
	n := r.source
	t.window.awaitedBytes += r.getOpenCount() * r.getPacketCredit()
	n.awaitedBytes += r.getOpenCount() * r.packetSize
	// The source paces to this downlink, so r waits behind the earlier ones. A relay would rather ask elsewhere for a body.
	transmitTime, waitTime := t.getAccess().Downlink.ComputeTransmitTime(r.getOpenCount()*r.getPacketCredit()), n.pacing.getDebt(now)
	n.pacing.charge(now, transmitTime)
	if r.getPriority() == link.PriorityOrder || r.getPriority() == link.PriorityBody && t.getAccess().IsRelay {
		waitTime = 0
	}
	r.startedAt = now + waitTime
	uplinkTime := n.link.GetRemoteAccess().Uplink.ComputeTransmitTime(n.countOpenBytes())
	r.sentAt, r.isOverdue, r.isJudged = now, false, false
	r.overdueAt = now + t.computeTimeout(n) + max(waitTime+transmitTime, min(uplinkTime, t.GetTimeout()))
	r.queuedAt = r.overdueAt - transmitTime/time.Duration(r.getOpenCount())
	r.graceUntil = r.overdueAt + graceAttemptCount*t.GetAttemptTime()
	r.closeAt = max(r.overdueAt, now+t.computeRequestBackoff(now, r))
	r.isDistant = n.link.MinRoundTrip()+uplinkTime > 2*t.GetTimeout() || n.link.MinRoundTrip() > t.GetTimeout()
	if r.isDistant {
		r.closeAt = max(r.closeAt, now+min(n.link.RetransmitTimeout()+uplinkTime, MaxLifetime))
	}
	if r.isCutThrough {
		r.closeAt += cutThroughLifetime
	}
	r.lifetime = r.closeAt - now
	if r.isDistant {
		r.lifetime += uplinkSharingFactor * uplinkTime
	}
	t.expireAt = min(t.expireAt, r.overdueAt)
}

// restartRequests makes the cut-through requests to n due, since n now has the whole body of it.
func (t *Transfer) restartRequests(now time.Duration, it *item, n *neighbor) {
	for _, r := range it.requests {
		if r.source == n && r.isCutThrough {
			t.returnCredit(r, r.getOpenCount())
			r.isCutThrough = false
			if r.isOverdue { // Otherwise its first reservation still covers it.
				t.paceRequest(now, r)
			}
			t.startRequest(now, r)
		}
	}
}

// sendRequests sends the requests of one pass, in as few packets as they fit.
func (t *Transfer) sendRequests(now time.Duration) {
	for _, n := range t.unsentSources {
		for unsent := n.requests[len(n.requests)-n.unsentCount:]; len(unsent) > 0; {
			message := buildRequest(unsent, n.link.MaxUnfragmentedSize())
			for _, r := range unsent[:len(message.Items)] {
				if r.getPriority() == link.PriorityBody || r.isCutThrough {
					r.keptUntil = now + message.Lifetime
				}
			}
			message.Lifetime = max(message.Lifetime-n.link.MinRoundTrip(), t.ranking.getResponseTime())
			sent := link.Message{Kind: KindRequest, Body: message.Encode(), Unacknowledged: true, ExpiresAt: unsent[0].closeAt}
			if t.mayCopyRequest(now, unsent[0]) {
				sent.Copies = n.link.ComputeCopies(len(sent.Body))
			}
			n.link.ExpectResponse()
			n.link.Send(sent)
			t.chargeUplink(now, len(sent.Body)+sent.Copies*n.link.ComputeWireSize(len(sent.Body)))
			unsent = unsent[len(message.Items):]
		}
		n.unsentCount = 0
	}
	t.unsentSources = nil
}

// mayCopyRequest reports whether a message that starts with r may be sent more than once. For bulk data, copies must not
// use the uplink budget that the next request needs. During a long catch-up, other requests fill the time that a lost one takes.
// Nor may copies take a slow uplink from a publication.
func (t *Transfer) mayCopyRequest(now time.Duration, r *request) bool {
	hasSpareUplink := t.window.uplink.getDebt(now) <= t.GetTimeout()/2 && (!t.getAccess().IsSlow() || !t.recent.hasUnsharedBody(now))
	return r.getPriority() == link.PriorityOrder || hasSpareUplink && (r.isLive || len(t.missing.listed) < maxSourceRequests)
}

// buildRequest returns a message of at most maxSize bytes with the first of requests.
func buildRequest(requests []*request, maxSize int) Request {
	message, size := Request{FirstTag: requests[0].tag}, requestHeaderSize
	var buffer [80]byte
	for index, r := range requests[:min(len(requests), MaxRequestItems)] {
		it := r.item
		asked := RequestItem{
			Prefix: it.prefix, Form: r.form, IsLive: r.isLive, IsRepeated: r.isRepeated, Count: r.count, Indexes: r.indexes,
		}
		if it.parts != nil {
			asked.HeldParts = it.parts.heldMask
		}
		if it.isAmbiguous {
			asked.ID = &it.listing.ID
		}
		size += len(asked.appendTo(buffer[:0]))
		if size > maxSize || r.tag != message.FirstTag+uint16(index) {
			break
		}
		message.Items, message.Lifetime = append(message.Items, asked), max(message.Lifetime, r.lifetime)
	}
	return message
}

func (t *Transfer) returnCredit(r *request, packetCount int) {
	if !r.isOverdue {
		t.window.awaitedBytes -= packetCount * r.getPacketCredit()
		r.source.awaitedBytes -= packetCount * r.packetSize
	}
}

// removeRequest forgets r without judging its source.
func (t *Transfer) removeRequest(r *request) {
	t.returnCredit(r, r.getOpenCount())
	r.settledCount = r.count
	t.window.verification.spentUntil -= r.verificationTime
	r.source.requests, r.item.requests = deleteRequest(r.source.requests, r), deleteRequest(r.item.requests, r)
}

func (t *Transfer) removeRequests(it *item) {
	for len(it.requests) > 0 {
		t.removeRequest(it.requests[0])
	}
}

func deleteRequest(requests []*request, r *request) []*request {
	if len(requests) == 1 {
		return nil
	}
	index := slices.Index(requests, r)
	return slices.Delete(requests, index, index+1)
}

func (it *item) findRequest(n *neighbor, tag uint16) *request {
	for _, r := range it.requests {
		if r.source == n && r.tag == tag {
			return r
		}
	}
	return nil
}

// recordArrival settles the packets up to sequence of the request of n for it with the given tag.
func (t *Transfer) recordArrival(now time.Duration, it *item, n *neighbor, tag uint16, sequence int) {
	it.failureCount = 0
	it.findHolder(n).failureCount = 0
	r := it.findRequest(n, tag)
	if r == nil || sequence < r.settledCount || sequence >= r.count {
		return
	}
	n.recordDelivery()
	if !r.isCutThrough {
		n.progressAt[r.getPriority()] = now
	}
	if sequence > r.settledCount {
		t.wakeAt(now)
	}
	isFirst := r.arrivedCount == 0
	if !r.isOverdue {
		t.window.accountedBytes += int64(r.packetSize)
		it.findHolder(n).window.recordPromptPiece()
	}
	t.returnCredit(r, sequence+1-r.settledCount)
	r.settledCount = sequence + 1
	r.arrivedCount++
	if isFirst && !r.isCutThrough {
		t.timeResponse(now, r)
		t.window.drainedUntil = max(t.window.drainedUntil, r.sentAt+t.ranking.getResponseTime())
		t.expireOvertaken(now, r)
	}
	if r.getOpenCount() == 0 {
		t.judgeRequest(now, r)
		t.removeRequest(r)
		t.wakeAt(now)
	}
}

// expireOvertaken ends the requests that the source of r would have answered before r.
func (t *Transfer) expireOvertaken(now time.Duration, r *request) {
	for _, earlier := range r.source.requests {
		if earlier == r {
			return
		}
		if earlier.getPriority() == r.getPriority() && !earlier.isCutThrough && earlier.sentAt <= r.sentAt {
			t.markLost(now, earlier)
		}
	}
}

// markLost makes the next expireRequests close r.
func (t *Transfer) markLost(now time.Duration, r *request) {
	r.overdueAt, r.graceUntil, r.closeAt, t.expireAt = now, now, now, now
	r.isLost = true
}

// judgeRequest scores the source of r, once: when r is settled or becomes overdue.
func (t *Transfer) judgeRequest(now time.Duration, r *request) {
	n := r.source
	switch {
	case r.isJudged, r.isCutThrough && r.getOpenCount() > 0:
	case r.arrivedCount > 0:
		n.addSample(now, float64(r.arrivedCount)/float64(r.count))
		t.ranking.addDeliverySamples(r.arrivedCount, min(r.settledCount+1, r.count)) // A longer tail is late, not lost.
	case r.isPresumed && r.item.order == nil: // The order may not exist; see recordHeader.
	case r.item.isStalled && !r.item.findHolder(n).claimsWholeBody(): // Perhaps nobody has the body.
	default:
		if n.silentRoundCount == 0 {
			t.ranking.addDeliverySamples(0, 1)
		}
		if r.sentAt > n.penalizedSentAt {
			n.penalizedSentAt = (r.sentAt + now) / 2
			n.addSample(now, 0)
		}
		t.recordSilence(now, r)
	}
	if !r.isJudged && !r.isLive && !r.isPresumed && r.getOpenCount() > 0 && n.score < initialScore {
		t.config.Observer.HandleSourceStalled(now, n.link)
		n.requestQuotaRenewal()
	}
	r.isJudged = true
}

func (t *Transfer) recordSilence(now time.Duration, r *request) {
	n := r.source
	if r.sentAt < n.silentAt {
		return
	}
	n.silentRoundCount++
	n.silentAt = now
	t.scheduleReview(now)
	if t.isWasting(now, r) {
		n.link.ChargeWaste(wastedRoundBytes)
	}
	if n.silentRoundCount >= minSilentRounds && n.link.LastHeard() < r.sentAt { // Requests do not test the link.
		n.link.Probe()
	}
}

// isWasting reports whether the source of r takes part of a downlink with a backlog, and has again not served a live order
// that it claims, although a later response has arrived from another.
func (t *Transfer) isWasting(now time.Duration, r *request) bool {
	n := r.source
	return n.silentRoundCount >= wastingRoundCount && r.isLive && !r.isPresumed &&
		(t.HasLiveBacklog(now) || r.item.evidence == evidenceRefuted) &&
		min(n.link.LastHeard(), t.window.drainedUntil) > r.sentAt
}

// expireRequests runs the timers of all requests.
func (t *Transfer) expireRequests(now time.Duration) {
	t.expireAt = wire.Never
	var closed []*request
	for _, n := range t.neighbors {
		for _, r := range n.requests {
			if t.advanceRequest(now, r) {
				closed = append(closed, r)
			}
		}
	}
	for _, r := range closed {
		if r.getOpenCount() > 0 { // Closing one request can remove others.
			t.closeRequest(now, r)
		}
	}
}

// mayBeQueued reports whether r or its response may be in a queue of the access link. After a fade, those queues hold
// many timeouts, and every repetition of r would be answered.
func (t *Transfer) mayBeQueued(now time.Duration, r *request) bool {
	if !r.isLost && (now < r.queuedAt+t.config.Endpoint.GetFadeDelay() || t.isBehindStall(now, r)) {
		return true
	}
	if xGR && t.getAccess().IsSlow() && now < t.window.backlogUntil && now < r.graceUntil &&
		r.queuedAt > max(t.window.drainedUntil, t.config.Endpoint.GetDownlinkIdleAt()) {
		return true
	}
	return now < r.graceUntil && now < r.queuedAt+t.estimateQueueDelay(now, scaleDuration(t.getQueueTarget(), graceQueueFactor))
}

func (t *Transfer) isBehindStall(now time.Duration, r *request) bool {
	return r.sentAt > max(t.config.Endpoint.GetUplinkStalledAt(), now-maxInFlightAge)
}

// advanceRequest marks r as overdue or sets its timer, and reports whether r is to be closed.
func (t *Transfer) advanceRequest(now time.Duration, r *request) bool {
	if now >= r.overdueAt && !r.isOverdue && t.mayBeQueued(now, r) {
		r.overdueAt = now + t.getQueueTarget()/4
		if l := r.source.link; t.isBehindStall(now, r) && l.UnansweredSince() == wire.Never { // The other links may be dead instead.
			l.Probe()
		}
	}
	if now < r.overdueAt {
		t.expireAt = min(t.expireAt, r.overdueAt)
		return false
	}
	if !r.isOverdue {
		if !r.isDistant {
			t.judgeRequest(now, r)
		}
		t.returnCredit(r, r.getOpenCount())
		r.isOverdue = true
		r.item.findHolder(r.source).window.recordTimeout(r)
		t.wakeAt(now)
	}
	if n := r.source; !r.isLost { // A source that is still answering earlier requests has not failed.
		r.closeAt = max(r.closeAt, min(n.progressAt[r.getPriority()]+n.link.RetransmitTimeout(), r.sentAt+r.lifetime))
	}
	if now < r.closeAt {
		t.expireAt = min(t.expireAt, r.closeAt)
	}
	return now >= r.closeAt
}

func (t *Transfer) closeRequest(now time.Duration, r *request) {
	t.judgeRequest(now, r)
	t.removeRequest(r)
	t.wakeAt(now)
	h := r.item.findHolder(r.source)
	h.keptUntil = max(h.keptUntil, r.keptUntil)
	if r.arrivedCount > 0 || r.sentAt < h.retryAt { // Requests that were open together count as one failure.
		return
	}
	h.retryAt = now
	h.failureCount = min(h.failureCount+1, math.MaxInt8)
	if excess := int(h.failureCount) - freeRetryCount; excess > 0 {
		h.retryAt = now + min(t.GetTimeout()<<min(excess-1, 16), maxRetryDelay)
	}
	t.handleFailure(now, r)
}
