package heads

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// One client may have clientHeadRate heads examined each second, and all that ask for Scope.IsFleet together fleetHeadRate.
	// A request counts as requestHeadCount more. One over a budget is dropped, and its sender repeats it.
	clientHeadRate   = 50_000
	fleetHeadRate    = 50_000
	requestHeadCount = 1000
	// A client may be sent listBurstFactor times its list plus minBurstBytes, and as much again in each listPeriod.
	listBurstFactor = 4
	minBurstBytes   = 4 << 10
	listPeriod      = 10 * time.Minute
	// idleTimeout, plus a few round trips, is how long after a page or an offer its receiver may still act on it.
	idleTimeout = 3 * time.Second
)

// client holds the budgets of a link that has sent a request.
type client struct {
	// byteBudget is in shares of a burst, which grows with the list.
	headBudget, byteBudget wire.Budget
	busyUntil              time.Duration
}

type server struct {
	ration      ration
	fleetBudget wire.Budget
	// fleetHeads serves the later pages of Scope.IsFleet. A first page always replaces it.
	fleetHeads headList
	// invitationBudget holds the bytes of the lists that VerdictDifferent invites.
	invitationBudget wire.Budget
}

func newServer() server {
	return server{ration: newRation(), fleetBudget: wire.NewBudget(fleetHeadRate, 20*fleetHeadRate)}
}

func computeBusyUntil(now time.Duration, l *link.Link) time.Duration {
	return now + idleTimeout + 4*l.RetransmitTimeout()
}

func (c *Comparer) getClient(l *link.Link) *client {
	if c.clients.Get(l) == nil {
		*c.clients.Add(l) = client{
			headBudget: wire.NewBudget(clientHeadRate, 2*clientHeadRate),
			byteBudget: wire.NewBudget(1/listPeriod.Seconds(), 1), busyUntil: wire.Past,
		}
	}
	return c.clients.Get(l)
}

func (c *Comparer) handleRequest(now time.Duration, l *link.Link, body []byte) error {
	request, err := DecodeRequest(body)
	if err != nil || !c.config.CanServe() || c.config.Chain.IsPageAwaited(l) {
		return err
	}
	client, isFirstPage := c.getClient(l), request.Bound == record.MaxRank
	byteBudget, isRationed := &client.byteBudget, c.isRationed(l)
	if isRationed {
		byteBudget = &c.server.ration.bytes
	}
	// The client's offers of the previous page must leave room for the next.
	if client.headBudget.Available(now) < 0 || byteBudget.Available(now) < 0 ||
		!isFirstPage && c.config.Transfer.GetListingAllowance(l) < maxOfferLength {
		return nil
	}
	var heads []Head
	if !request.IsFleet {
		universal, targeted := c.listStationHeads(now, l.Certificate().ListTargets(), request.Scope, false)
		heads = universal.mergeHeads(targeted)
		client.headBudget.Charge(now, float64(len(heads)))
	} else if heads = c.server.fleetHeads.heads; isFirstPage || c.server.fleetHeads.scope != request.Scope {
		if c.server.fleetBudget.Available(now) < 0 {
			return nil
		}
		c.server.fleetHeads = c.listHeads(now, orderset.AllTargets, request.Scope, request.isServed)
		heads = c.server.fleetHeads.heads
		c.server.fleetBudget.Charge(now, float64(len(heads)))
		c.wakeAt(c.server.fleetHeads.expiresAt)
	}
	page := BuildPage(&request, heads)
	message := link.Message{Kind: KindPage, Priority: link.PriorityOrder, Body: page.Encode()}
	if len(message.Body) > l.MaxUnfragmentedSize() {
		message.Priority = link.PriorityBody
	}
	if request.includesUnsealed() { // The station may have a rotation that this peer lacks.
		for range page.Heads {
			if !isRationed || c.server.ration.headers.Take(now, 1) {
				c.config.Successors.AllowHeaderRequest(l)
			}
		}
	}
	client.headBudget.Charge(now, requestHeadCount)
	byteBudget.Charge(now, float64(len(message.Body))/float64(listBurstFactor*headSize*len(heads)+minBurstBytes))
	if page.Outcome != OutcomeEqual {
		client.busyUntil = computeBusyUntil(now, l)
	}
	l.Send(message)
	return nil
}

// isServed includes a damaged head for a fence, which must wait until this witness or another supplies it.
// No peer may be able to prove a pruned one.
func (s Scope) isServed(entry *orderset.Entry) bool {
	return !entry.Pruned && (!entry.Damaged || !s.IsBeforeOnly)
}

// BuildPage returns the answer to request of a witness with heads, which descend by rank.
func BuildPage(request *Request, heads []Head) Page {
	summary, below := summarizeHeads(heads, request.Before), selectBelow(heads, request.Bound)
	page := Page{Salt: request.Salt, Checksum: summary.Checksum()}
	switch {
	case computeFingerprint(request.Salt, below) == request.Fingerprint:
		page.Outcome = OutcomeEqual
	case len(below) <= request.Limit:
		page.Outcome, page.Heads = OutcomeComplete, below
	default:
		page.Outcome, page.Heads = OutcomeTruncated, below[:request.Limit]
	}
	return page
}

// handleOffer fetches the heads that a station has and this witness lacks.
func (c *Comparer) handleOffer(now time.Duration, l *link.Link, body []byte) error {
	heads, err := readHeads(wire.NewReader(body))
	if err != nil || !c.config.OrderSet.GetKeptScope().IsAll || c.config.HasDiskCap || c.config.Chain.IsBlocked(l) {
		return err
	}
	if client := c.getClient(l); client.headBudget.Take(now, requestHeadCount) {
		client.busyUntil = computeBusyUntil(now, l)
		c.fetchHeads(now, l, heads[:min(len(heads), c.config.Transfer.GetListingAllowance(l))], func(*Head) bool { return false })
	}
	return nil
}

// HandleStorageRequest fetches an order from the peer on l that has published it again,
// if this peer has pruned it but should keep it.
func (c *Comparer) HandleStorageRequest(now time.Duration, l *link.Link, id record.OrderID) {
	if entry, _ := c.config.OrderSet.Index().Find(id); entry.Pruned && c.config.OrderSet.GetKeptScope().IsAll {
		c.fetchHeads(now, l, []Head{{entry.Rank(), entry.IssuedAt, int(entry.PayloadSize)}}, func(*Head) bool { return false })
	}
}
