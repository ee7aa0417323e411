package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// envelopeOverhead is the typical size of an envelope without its payload, with three signatures and framing.
	envelopeOverhead = 300
	// Useless envelopes prove nothing. A neighbor that sends more than refusalBurst of them, and then more than one
	// in each refusalInterval, has its pushes dropped unread. The specified peak rate of orders is below that.
	refusalInterval = 500 * time.Millisecond
	refusalBurst    = 16
	// Each request or subscribed order explains duplicatesPerOrder useless packets, up to maxDuplicateCredit.
	duplicatesPerOrder = 3
	maxDuplicateCredit = 32
)

// envelopeParts collects an envelope that does not fit one packet. Its parts may come from several senders.
type envelopeParts struct {
	data     [][]byte
	heldMask uint16
	sender   *neighbor // nil if there are several
}

// joinWith returns the envelope of it if part completes it, and nil otherwise.
func (it *item) joinWith(part EnvelopePart) []byte {
	if part.LastIndex == 0 {
		return part.Data
	}
	if it.parts == nil || len(it.parts.data) != part.LastIndex+1 ||
		bits.OnesCount16(it.parts.heldMask|1<<part.Index) <= part.LastIndex {
		return nil
	}
	parts := slices.Clone(it.parts.data)
	parts[part.Index] = part.Data
	return bytes.Join(parts, nil)
}

func (l *Listing) hasBody() bool { return l.PayloadSize > record.MaxInlinePayloadSize }

// estimateEnvelopeSize returns the bytes that a request for the envelope of it would bring.
func (it *item) estimateEnvelopeSize() int {
	switch {
	case it.parts != nil: // The number of parts is a claim.
		return min(len(it.parts.data)-bits.OnesCount16(it.parts.heldMask), 2) * compactSize
	case it.isChainData():
		return it.chainDataSize
	case xDS && it.isDisputed:
		return 2 * compactSize
	case it.listing == nil:
		return typicalEnvelopeSize
	case it.listing.hasBody():
		return envelopeOverhead
	}
	return envelopeOverhead + it.listing.PayloadSize
}

// getDuplicateCredit returns 0 once every response and push that the credit explains has expired.
func (s *source) getDuplicateCredit(now time.Duration) int {
	if now > s.duplicateCreditedAt+MaxLifetime {
		return 0
	}
	return s.duplicateCredit
}

func (s *source) addDuplicateCredit(now time.Duration) {
	s.duplicateCredit, s.duplicateCreditedAt = min(s.getDuplicateCredit(now)+duplicatesPerOrder, maxDuplicateCredit), now
}

// chargeRefusal counts a useless envelope of n against both the processor and the downlink.
func (n *neighbor) chargeRefusal(now time.Duration, size int) {
	if n.getDuplicateCredit(now) > 0 {
		n.duplicateCredit--
		return
	}
	n.link.ChargeWaste(size)
	if !n.isMuted(now) {
		n.refusals.charge(now, refusalInterval)
	}
}

func (s *source) isMuted(now time.Duration) bool {
	return s.refusals.getDebt(now) > refusalBurst*refusalInterval
}

func (t *Transfer) handleEnvelopePart(now time.Duration, n *neighbor, message []byte) error {
	part, err := DecodeEnvelopePart(message)
	if err != nil {
		return err
	}
	defer t.timeLateResponse(now, n, part.Tag)
	it := t.missing.byPrefix[part.Prefix]
	if n.isMuted(now) && (it == nil || it.findRequest(n, part.Tag) == nil) {
		n.link.ChargeWaste(len(message))
		return nil
	}
	if it == nil && part.LastIndex == 0 && !t.isHeld(part.Prefix) && !t.recent.isRefused(part.Prefix) {
		t.addItem(now, &item{prefix: part.Prefix}) // It needs no allowance, since it is verified below.
	}
	if it = t.addOffer(now, n, part.Offer); it == nil || it.order != nil || it.postponed != nil {
		if part.Tag == 0 {
			t.creditPush(now, n, part.Prefix)
		}
		n.chargeRefusal(now, len(message))
		return nil
	}
	if part.Tag == 0 && n.mayPush(now) {
		t.window.pushedAt = now
	}
	if part.LastIndex == 0 {
		return t.verifyEnvelope(now, it, delivery{sender: n, tag: part.Tag, envelope: part.Data})
	}
	if !t.isExpectedPart(now, it, n, part.Tag) {
		n.chargeRefusal(now, len(message))
		return nil
	}
	return t.addPart(now, it, n, part)
}

func (t *Transfer) addPart(now time.Duration, it *item, n *neighbor, part EnvelopePart) error {
	if it.parts == nil && !it.isDisputed {
		it.parts = &envelopeParts{data: make([][]byte, part.LastIndex+1), sender: n}
	}
	parts := it.parts
	if it.isDisputed || len(parts.data) != part.LastIndex+1 {
		if !it.isDisputed {
			t.disputeParts(now, it)
		}
		n.chargeRefusal(now, len(part.Data))
		return nil
	}
	if parts.heldMask>>part.Index&1 == 0 {
		parts.data[part.Index] = bytes.Clone(part.Data)
		parts.heldMask |= 1 << part.Index
		if parts.sender != n {
			parts.sender = nil
		}
	}
	if envelope := it.joinWith(part); envelope != nil {
		it.parts = nil
		joined := delivery{sender: n, tag: part.Tag, envelope: envelope, isMixed: parts.sender == nil}
		return t.verifyEnvelope(now, it, joined)
	}
	if part.Index == part.LastIndex { // The earlier parts are lost.
		it.readyAt = min(it.readyAt, now)
		t.wakeAt(now)
		if r := it.findRequest(n, part.Tag); r != nil {
			t.markLost(now, r)
		}
	}
	return nil
}

// delivery is a complete envelope that has not been verified.
type delivery struct {
	sender   *neighbor
	tag      uint16
	envelope []byte
	// isMixed says that others have sent parts of it, so that a fault proves nothing against sender.
	isMixed bool
}

// verifyEnvelope returns an error only if the envelope proves its sender dishonest.
func (t *Transfer) verifyEnvelope(now time.Duration, it *item, d delivery) error {
	if it.isChainData() {
		return t.acceptChainData(now, it, d)
	}
	order, id, err := t.config.OrderSet.Verify(d.envelope)
	isDecoded := id != record.OrderID{}
	if isDecoded && id.Prefix() != it.prefix && !errors.Is(err, wire.ErrMisbehavior) {
		err = fmt.Errorf("%w: order %s was sent with the prefix %016x", wire.ErrMisbehavior, id, it.prefix)
	}
	switch {
	case err == nil:
		t.acceptHeader(now, it, order, d)
	case errors.Is(err, orderset.ErrSealPending):
		t.postponeEnvelope(now, it, d)
	case errors.Is(err, record.ErrUnknownGeneration) && (len(it.requests) > 0 || d.sender.subscribedCopies > 0):
		d.sender.chargeRefusal(now, len(d.envelope))
		t.postponeEnvelope(now, it, d)
	case errors.Is(err, orderset.ErrNotSealed), errors.Is(err, orderset.ErrTooOld): // The header alone decides.
		if it.findRequest(d.sender, d.tag) != nil && !it.isLive {
			t.recordArrival(now, it, d.sender, d.tag, 0)
		}
		d.sender.chargeRefusal(now, len(d.envelope))
		t.refuseItem(it)
		t.chargeListers(it)
		t.wakeAt(now)
	case d.isMixed:
		t.disputeParts(now, it)
	case errors.Is(err, wire.ErrMisbehavior):
		return err
	default:
		d.sender.chargeRefusal(now, len(d.envelope))
		t.withdrawClaim(now, it, d.sender)
	}
	return nil
}

// disputeParts makes each source send the whole envelope of it, since one of several has sent a false part.
func (t *Transfer) disputeParts(now time.Duration, it *item) {
	it.parts, it.isDisputed, it.readyAt = nil, true, now
	it.endBackoffs(now) // awaitRelease has excluded the senders of the true parts too.
	t.removeRequests(it)
	t.wakeAt(now)
}

// acceptHeader continues with the verified envelope of it.
func (t *Transfer) acceptHeader(now time.Duration, it *item, order *record.VerifiedOrder, d delivery) {
	header := order.Header()
	if xDbg && t.getAccess().Downlink.Kbit() < 12 && now < t.startedAt+32*time.Second {
		println("DBG", header.IssuedAt, (now-t.startedAt).Milliseconds(), len(it.dbg), it.stage, it.isAwaited, it.isUrgent, (it.publishedAt - t.startedAt).Milliseconds(), t.GetTimeout().Milliseconds(), d.tag == 0, t.startedAt.Milliseconds())
	}
	if it.stage == stageOldHeader {
		t.window.verification.charge(now, t.estimateVerificationTime())
	}
	if d.tag != 0 && it.findHolder(d.sender) != nil {
		t.recordArrival(now, it, d.sender, d.tag, 0)
	}
	it.targets = orderset.NewTargetSet(header.TargetGroups)
	t.recordHeader(now, it, header)
	t.checkMarks(now, it)
	isOwn := t.isOwnTarget(it.targets)
	// Some neighbors no longer offer such an order, which says nothing against them.
	isBacklogged := !isOwn && !t.getAccess().IsRelay && t.hasOtherBacklog()
	it.isLive = it.isLive && !isBacklogged
	t.otherHistory.add(!isOwn)
	it.releaseAllowance()
	t.removeRequests(it)
	if header.Body != nil {
		// Relays pass on even a late body piece by piece. For a leaf, one that is due sooner than it can arrive
		// was probably published during its outage.
		age := it.getAge(now)
		it.isLive = it.isNew && t.getAccess().IsRelay && age < MaxAge || it.isLive && age <= maxLiveBodyAge
	}
	if it.isLive {
		t.extendBacklog(&t.missing.totalBacklog, it.publishedAt, header.PayloadSize)
		if isOwn || t.getAccess().IsRelay {
			t.extendBacklog(&t.missing.ownBacklog, it.publishedAt, header.PayloadSize)
		}
	}
	it.order, it.parts, it.readyAt, it.failureCount, it.wasDeferred = order, nil, now, 0, false
	t.recordProgress(now, it)
	t.setListing(it, Listing{ID: order.ID(), IssuedAt: header.IssuedAt, PayloadSize: header.PayloadSize})
	if it.isNew && !isBacklogged {
		t.recordNewOrder(now, it, d)
	}
	if header.Body == nil {
		t.acceptOrder(now, it, nil)
		return
	}
	it.endBackoffs(now) // awaitRelease has excluded the senders of the envelope, which are its best sources.
	if it.isLive {
		t.spreadHeader(now, it)
	}
	t.wakeAt(now)
}

// recordHeader settles what was uncertain while the order of it might not have existed.
func (t *Transfer) recordHeader(now time.Duration, it *item, header *record.Header) {
	if it.isCharged {
		it.creator.falseOffers.charge(now, -falseOfferMemory)
	}
	for index := range it.holders {
		h := &it.holders[index]
		if h.claim == claimListing && it.listing.IssuedAt == header.IssuedAt {
			h.neighbor.provenCount++
			h.neighbor.isDoubted = false
		}
		isOverdue := func(r *request) bool { return r.source == h.neighbor && r.isOverdue }
		if h.claim == claimNone && (h.failureCount > 0 || slices.ContainsFunc(it.requests, isOverdue)) {
			h.neighbor.addSample(now, 0)
		}
	}
}
