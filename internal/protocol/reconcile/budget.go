package reconcile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// The responses that wait for the uplink may amount to serveQueueTime of it, within these bounds.
	// Clients share that evenly; one that asks for more is refused as busy and asks elsewhere.
	serveQueueTime      = 2 * time.Second
	minServeQueueBytes  = 8 << 10
	maxServeQueueBytes  = 3 << 20
	maxClientQueueBytes = 896 << 10
	// maxServedClients limits the links with queued responses.
	maxServedClients = 32

	// A client may ask for queryRate queries and for itemRate items or cancellations a second, with bursts of two seconds.
	queryRate = 25
	itemRate  = 4000

	// Short responses overtake bodies, up to expressShare of the uplink for one client and
	// totalExpressShare for all. So a lost live order is repaired at once on a link that is full.
	expressShare      = 0.01
	totalExpressShare = 0.1
	expressBurstBytes = 4 << 10
	// slowExpressShare of a slow client's downlink keeps its catch-up from overtaking its live bodies.
	slowExpressShare = 0.05

	// A leaf that is not needed as a source sends each client leafClientBurstBytes and then leafClientRate
	// bytes a second, and orders to all clients within leafBurstBytes and leafRate (5 MB a month).
	leafClientBurstBytes = 4 << 10
	leafClientRate       = 1
	leafBurstBytes       = 16 << 10
	leafRate             = 2

	// encodeRate limits the bodies that are encoded into pieces each second.
	encodeRate = 4
	// servedIdleTimeout is how long after its last message a client counts as catching up, plus a few round trips.
	servedIdleTimeout = 3 * time.Second
)

// server holds the limits that all clients share.
type server struct {
	queueLimit                              int
	expressBudget, leafBudget, encodeBudget wire.Budget
	cachedBodies                            []cachedBody   // least recently used first
	formerClients                           []formerClient // greatest usage first
}

func newServer(class record.LinkClass) server {
	return server{
		queueLimit:    min(max(computeBytesIn(serveQueueTime, class.UplinkKbit), minServeQueueBytes), maxServeQueueBytes),
		expressBudget: wire.NewBudget(totalExpressShare*link.ConvertToBytesPerSecond(class.UplinkKbit), 4*expressBurstBytes),
		leafBudget:    wire.NewBudget(leafRate, leafBurstBytes), encodeBudget: wire.NewBudget(encodeRate, 2*encodeRate),
	}
}

// service holds the budgets of one client. It is created at the client's first query or request.
type service struct {
	queryBudget, itemBudget, expressBudget, leafBudget wire.Budget

	isRateLimited bool  // the leaf budgets apply to the current message
	neededFrom    int64 // by its own digest, the client holds every order issued before this time
	usage         usage
}

// admitClient prepares p.service for a query or request, and reports whether that may get any response.
func (r *Reconciler) admitClient(now time.Duration, p *partner, messageSize int) bool {
	if p.service == nil {
		expressRate, expressBurst := expressShare*link.ConvertToBytesPerSecond(r.config.Link.UplinkKbit), float64(expressBurstBytes)
		if class := p.getClass(); link.IsSlow(*class) {
			expressRate, expressBurst = min(expressRate, slowExpressShare*link.ConvertToBytesPerSecond(class.DownlinkKbit)), expressBurstBytes/2
		}
		p.service = &service{
			queryBudget: wire.NewBudget(queryRate, 2*queryRate), itemBudget: wire.NewBudget(itemRate, 2*itemRate),
			expressBudget: wire.NewBudget(expressRate, expressBurst),
			leafBudget:    wire.NewBudget(leafClientRate, leafClientBurstBytes), usage: r.takeFormerUsage(p),
		}
	}
	client := p.service
	client.usage.decay(now, r.computeQuota())
	client.neededFrom = 0
	if p.hasDigest && p.digest.matches(r.orderSet.Index().Summarize(p.digest.getRange())) {
		client.neededFrom = p.digest.Until + 1
	}
	if client.isRateLimited = r.canLeaveToRelays(p); client.isRateLimited {
		p.link.ChargeWaste(messageSize)
	}
	if client.isRateLimited && client.leafBudget.Available(now) < 0 ||
		p.link.QueuedBytes(link.PriorityCatchUp) > r.computeMaxShare(p)+link.MaxMessageSize {
		return false
	}
	p.isServed, p.servedUntil = true, now+servedIdleTimeout+4*p.link.RetransmitTimeout()
	r.wakeAt(p.servedUntil)
	return true
}

// canLeaveToRelays reports whether this peer is a leaf and its client a relay, while most of its other relay
// partners hold all that it holds. An honest client then has better sources, so serving it would only spend
// a slow or metered uplink. A leaf is a full source for other leaves, and for orders that the relays lack.
func (r *Reconciler) canLeaveToRelays(client *partner) bool {
	if overlay.IsRelay(r.config.Link) || !overlay.IsRelay(*client.getClass()) || client.hasOffer && len(r.outbox.orders) > 0 {
		return false
	}
	currentCount, behindCount := 0, 0
	for _, p := range r.partners.All() {
		switch {
		case p == client || !p.hasDigest || !p.link.IsResponsive() || !overlay.IsRelay(*p.getClass()):
		case p.isBehind || r.holdsMoreThan(p):
			behindCount++
		default:
			currentCount++
		}
	}
	return currentCount >= 2 && currentCount > behindCount
}

// holdsMoreThan reports whether this peer now holds more than the last digest of p claimed. Unlike p.isBehind,
// it notices an order that the partner's own surplus hid until this peer had caught up.
func (r *Reconciler) holdsMoreThan(p *partner) bool {
	return r.orderSet.Index().Summarize(p.digest.getRange()).Count > p.digest.Count
}

// mayServeOrders reports whether the client's budgets allow one more order or piece.
func (r *Reconciler) mayServeOrders(now time.Duration, client *service) bool {
	if client.isRateLimited && min(client.leafBudget.Available(now), r.server.leafBudget.Available(now)) < 0 {
		return false
	}
	return client.usage.servedBytes < r.computeQuota()
}

// respond queues a response, at the priority of small orders if it is short and the express budgets allow.
func (r *Reconciler) respond(now time.Duration, p *partner, message link.Message) bool {
	client, size := p.service, float64(len(message.Body)+len(message.Tail))
	message.Priority = link.PriorityCatchUp
	if size <= expressBurstBytes/2 && r.server.expressBudget.Available(now) >= size && client.expressBudget.Take(now, size) {
		r.server.expressBudget.Charge(now, size)
		message.Priority = link.PriorityOrder
	}
	if client.isRateLimited {
		client.leafBudget.Charge(now, size+packetOverheadBytes)
		if message.Kind == KindOrder || message.Kind == KindPiece {
			r.server.leafBudget.Charge(now, size)
		}
	}
	client.usage.servedBytes += size
	r.progress.servedBytes += int64(size)
	return p.link.Send(message)
}

// sendShortResponse sends a response that is shorter than its query, and so needs no share of the queue.
func (r *Reconciler) sendShortResponse(now time.Duration, p *partner, kind wire.Kind, body []byte) {
	if p.service.isRateLimited {
		p.service.leafBudget.Charge(now, float64(len(body)+packetOverheadBytes))
	}
	r.sendUrgent(p, kind, body)
}

// computeMaxShare returns the queue of a client that has the uplink to itself.
// Unacknowledged bytes count as queued, so the round trip adds to it.
func (r *Reconciler) computeMaxShare(client *partner) int {
	return r.server.queueLimit + min(computeBytesIn(2*client.link.MinRoundTrip(), r.config.Link.UplinkKbit), r.server.queueLimit)
}

// computeQueueRoom returns the bytes that may be added to the queue of client. An idle client can always
// be sent one message, unless maxServedClients others are waiting.
func (r *Reconciler) computeQueueRoom(client *partner) int {
	otherCount, otherBytes := 0, 0
	for l, p := range r.partners.All() {
		if queued := l.QueuedBytes(link.PriorityCatchUp); queued > 0 && p != client {
			otherCount, otherBytes = otherCount+1, otherBytes+queued
		}
	}
	if otherCount >= maxServedClients {
		return 0
	}
	share := r.computeMaxShare(client)
	share = min(max(share/(otherCount+1), share/2-otherBytes), maxClientQueueBytes)
	return max(share, 1) - client.link.QueuedBytes(link.PriorityCatchUp)
}
