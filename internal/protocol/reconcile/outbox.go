package reconcile

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A comparison cannot find the few orders that only a peer with a long backlog holds: every range differs. So its partners
// compare only after its catch-up. Such orders are the peer's own publications, and it offers them by ID instead.
const (
	// MaxOutboxCount limits the publications that are offered. Older ones spread after the catch-up.
	MaxOutboxCount = 64
	// An order leaves the outbox when requiredHolderCount partners have claimed to hold it, or after maxOfferCount offers.
	requiredHolderCount = 3
	maxOfferCount       = 32
	// offerDelay is the time that broadcast gets first, and the least time that a partner gets for an offer.
	offerDelay = 2 * time.Second
)

// outboxOrder is an order that was published at this peer.
type outboxOrder struct {
	id            record.OrderID
	readyAt       time.Duration
	holderSerials []uint32
	offerCount    int
}

type outbox struct {
	orders []*outboxOrder // newest first
	// The latest offer. recipient is nil once it has answered.
	offered   []*outboxOrder
	recipient *partner
	number    byte
	offerAt   time.Duration
}

func (o *outbox) add(id record.OrderID, readyAt time.Duration) {
	o.orders = slices.Insert(o.orders[:min(len(o.orders), MaxOutboxCount-1)], 0, &outboxOrder{id: id, readyAt: readyAt})
	o.offerAt = min(o.offerAt, readyAt)
}

// sendOffer asks one partner at a time, so that a slow uplink sends each order once. The partner broadcasts it.
func (r *Reconciler) sendOffer(now time.Duration) {
	o := &r.outbox
	if len(o.orders) == 0 || r.progress.isSynchronized && r.missing.countUndeferred() == 0 || !r.isDue(now, o.offerAt) {
		return
	}
	o.orders = slices.DeleteFunc(o.orders, func(order *outboxOrder) bool {
		entry, isHeld := r.orderSet.Index().Find(order.id)
		return !isHeld || entry.Pruned || entry.IssuedAt < r.orderSet.WindowStart() ||
			len(order.holderSerials) >= requiredHolderCount || order.offerCount >= maxOfferCount
	})
	isOfferable := func(order *outboxOrder, p *partner) bool {
		return !slices.Contains(order.holderSerials, p.link.Certificate().Serial) && r.isDue(now, order.readyAt)
	}
	p := r.drawPartner(func(p *partner) int {
		isWaiting := p.comparison != nil || p.isFinalDue // for this peer's final digest
		if !isWaiting || !p.link.IsResponsive() || r.config.IsBlocked(p.link) ||
			!slices.ContainsFunc(o.orders, func(order *outboxOrder) bool { return isOfferable(order, p) }) {
			return -1
		}
		return 0
	})
	if p == nil {
		return
	}
	var listing RangeAnswer
	entryLimit := max(computeBytesIn(messageTime, r.config.Link.UplinkKbit)/listedEntrySize, minEntryLimit/2)
	o.offered, o.recipient, p.hasOffer = nil, p, true
	for _, order := range o.orders {
		if entry, _ := r.orderSet.Index().Find(order.id); isOfferable(order, p) && listing.addEntry(&entry, entryLimit) {
			o.offered = append(o.offered, order)
			order.offerCount++
		}
	}
	o.number++
	r.sendUrgent(p, KindOffer, (&Answer{Salt: uint32(o.number), Ranges: []RangeAnswer{listing}}).Encode())
	o.offerAt = now + offerDelay + 2*p.link.RetransmitTimeout()
	r.wakeAt(o.offerAt)
}

// handleOffer fetches the offered orders that this peer lacks, and tells the sender which those are.
func (r *Reconciler) handleOffer(now time.Duration, p *partner, body []byte) error {
	offer, err := DecodeAnswer(body)
	if err != nil {
		return err
	}
	if len(offer.Ranges) != 1 || len(offer.Ranges[0].Entries) > MaxOutboxCount {
		return wire.ErrMalformed
	}
	if !r.isUsable(now, p) || !r.admitClient(now, p, len(body)) || !p.service.queryBudget.Take(now, 1) {
		return nil
	}
	var lackingMask uint64
	mayFetch := p.exchangeBudget.Available(now) >= 1
	previousCount := r.missing.getCount()
	for index, entry := range offer.Ranges[0].Entries {
		if r.orderSet.Contains(entry.ID) || r.refused.contains(entry.ID, p) {
			continue
		}
		lackingMask |= 1 << index
		if mayFetch && r.missing.find(entry.ID) == nil && p.getListingAllowance() > 0 && r.missing.getCount() < maxMissingOrders {
			r.missing.add(&missingOrder{ListedEntry: entry, lister: p, isListerOnly: true, isRecent: r.progress.isSynchronized})
		}
	}
	if r.missing.getCount() > previousCount {
		p.exchangeBudget.Charge(now, 1)
		r.wakeAt(now)
	}
	r.sendShortResponse(now, p, KindOfferAnswer, binary.AppendUvarint([]byte{byte(offer.Salt)}, lackingMask))
	return nil
}

func (r *Reconciler) handleOfferAnswer(now time.Duration, p *partner, body []byte) error {
	o, reader := &r.outbox, wire.NewReader(body)
	number, lackingMask := reader.Byte(), reader.Uvarint()
	if err := reader.Finish(); err != nil || p != o.recipient || number != o.number {
		return err
	}
	lackingBytes := 0
	for index, order := range o.offered {
		if entry, _ := r.orderSet.Index().Find(order.id); lackingMask>>index&1 != 0 {
			lackingBytes += estimateTransferBytes(int(entry.PayloadSize))
		} else {
			order.holderSerials = append(order.holderSerials, p.link.Certificate().Serial)
		}
	}
	if o.offered, o.recipient, o.offerAt = nil, nil, now; lackingBytes > 0 {
		o.offerAt += offerDelay + 2*p.link.RetransmitTimeout() + 2*link.ComputeTransmitTime(lackingBytes, r.config.Link.UplinkKbit)
	}
	r.wakeAt(o.offerAt)
	return nil
}

// drawPartner returns a random partner of the highest rank, or nil if all ranks are negative.
// Responsive partners precede all others, and relays precede leaves of the same rank.
func (r *Reconciler) drawPartner(rankPartner func(*partner) int) (best *partner) {
	bestScore := -1.0
	for _, p := range r.partners.All() {
		if rank := rankPartner(p); rank >= 0 {
			score := float64(16*encodeBool(p.link.IsResponsive())+2*rank+encodeBool(overlay.IsRelay(*p.getClass()))) + r.config.Random.Float64()
			if score > bestScore {
				best, bestScore = p, score
			}
		}
	}
	return best
}

func encodeBool(value bool) int {
	if value {
		return 1
	}
	return 0
}
