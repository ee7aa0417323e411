package reconcile

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A client's requests end prunedRequestLifetime after its last poll, even if its link closes earlier.
	prunedRequestLifetime = 3 * maxPollInterval
	// One identity can have a pruned order fetched maxRefetchCount times in each downloadPeriod. No further order is
	// fetched in a period that has counted maxDownloadRecords pairs of an identity and an order.
	downloadPeriod     = time.Hour
	maxDownloadRecords = 1 << 16
)

// PrunedRequest is a client's request for an order that this peer has pruned, or has fetched again.
type PrunedRequest struct {
	ID record.OrderID
	// ClientSerial is the serial number of the client.
	ClientSerial uint32
	// RequestedAt is also set whenever the client ends another request after its download.
	RequestedAt time.Duration
	// polledAt is the time of the last poll that named the order, or minTime if a later one did not.
	polledAt time.Duration
	// wasPruned means that serving the request takes a download, and wasFetched that a download has ended.
	wasPruned, wasFetched, isDeclined bool
	// isRepublished means that the client claims to be a source. The request then ends after prunedRequestLifetime.
	isRepublished bool
}

func (request *PrunedRequest) isPolled(now time.Duration) bool {
	return now < request.polledAt+prunedRequestLifetime
}

func (request *PrunedRequest) getDownloadKey() downloadKey {
	return downloadKey{request.ClientSerial, request.ID.Prefix()}
}

// downloadCounter counts the orders that were fetched for each client since startedAt. It outlasts their links.
type downloadCounter struct {
	counts    map[downloadKey]int
	startedAt time.Duration
}

type downloadKey struct {
	serial uint32
	prefix uint64
}

func (c *downloadCounter) isAllowed(now time.Duration, key downloadKey) bool {
	if now >= c.startedAt+downloadPeriod {
		*c = downloadCounter{startedAt: now}
	}
	return c.counts[key] < maxRefetchCount && len(c.counts) < maxDownloadRecords
}

func (c *downloadCounter) addDownload(key downloadKey) {
	if c.counts == nil {
		c.counts = map[downloadKey]int{}
	}
	c.counts[key]++
}

// handlePrunedRequest replaces the requests of p, and reports on each.
func (r *Reconciler) handlePrunedRequest(now time.Duration, p *partner, body []byte) error {
	reader, prefixes := wire.NewReader(body), []uint64(nil)
	for reader.Len() > 0 && len(prefixes) < MaxPrunedRequests {
		prefixes = append(prefixes, reader.Uint64())
	}
	if err := reader.Finish(); err != nil || !p.getService().queryBudget.Take(now, 1) {
		return err
	}
	p.service.hasPolled = true
	r.transfer.AllowQuotaRenewal(p.link)
	r.withdrawPrunedRequests(now, p, prefixes)
	var reports []byte
	for _, prefix := range prefixes {
		report := r.servePrunedRequest(now, p, prefix)
		reports = append(binary.BigEndian.AppendUint64(reports, prefix), byte(report.availability)|report.hopCount<<2)
	}
	if len(reports) > 0 {
		p.link.CancelKind(KindAvailability, link.MaxMessageSize)
		p.link.Send(link.Message{Kind: KindAvailability, Priority: link.PriorityOrder, Body: reports})
	}
	return nil
}

func (r *Reconciler) servePrunedRequest(now time.Duration, p *partner, prefix uint64) availabilityReport {
	entry, isKnown := r.orderSet.Index().FindEntryByPrefix(prefix)
	if !isKnown {
		return availabilityReport{}
	}
	isFetchable := entry.IssuedAt >= r.orderSet.WindowStart() && r.orderSet.IsDurable(entry.ID) &&
		!r.addPrunedRequest(now, p, &entry).isDeclined
	switch {
	case entry.IsReadable():
		return availabilityReport{availability: AvailabilityStored}
	case !isFetchable:
		return availabilityReport{}
	case entry.Damaged:
		if report := r.assessAvailability(now, prefix); report.availability != AvailabilityUnknown {
			return report
		}
	}
	return availabilityReport{availability: AvailabilityPending}
}

// addPrunedRequest returns the request of p for entry. A stored order has one too, since it may have been fetched for
// another client, whose request may end first.
func (r *Reconciler) addPrunedRequest(now time.Duration, p *partner, entry *orderset.Entry) *PrunedRequest {
	serial := p.link.Certificate().Serial
	index := slices.IndexFunc(r.prunedRequests[serial], func(request *PrunedRequest) bool { return request.ID == entry.ID })
	if index < 0 {
		index = len(r.prunedRequests[serial])
		request := &PrunedRequest{ID: entry.ID, ClientSerial: serial, RequestedAt: now}
		r.prunedRequests[serial] = append(r.prunedRequests[serial], request)
	}
	request := r.prunedRequests[serial][index]
	if !request.isRepublished {
		request.polledAt = now
	}
	if entry.Pruned && !request.isDeclined && r.config.OnPrunedRequest != nil {
		request.wasPruned = true
		r.config.OnPrunedRequest()
	}
	return request
}

// withdrawPrunedRequests withdraws the requests of p other than those for keptPrefixes.
func (r *Reconciler) withdrawPrunedRequests(now time.Duration, p *partner, keptPrefixes []uint64) {
	requests := r.prunedRequests[p.link.Certificate().Serial]
	for _, request := range requests {
		if request.isRepublished || slices.Contains(keptPrefixes, request.ID.Prefix()) {
			continue
		}
		if request.wasFetched {
			for _, other := range requests {
				other.RequestedAt = now
			}
		}
		request.polledAt, request.wasFetched = minTime, false
	}
	r.deleteEndedRequests(now)
}

// deleteEndedRequests keeps a request until its download has ended. Otherwise the pieces would be lost, and a client
// could cause any number of partial downloads.
func (r *Reconciler) deleteEndedRequests(now time.Duration) {
	for serial, requests := range r.prunedRequests {
		r.prunedRequests[serial] = slices.DeleteFunc(requests, func(request *PrunedRequest) bool {
			return !request.isPolled(now) && !r.transfer.IsReceivingBody(request.ID.Prefix())
		})
		if len(r.prunedRequests[serial]) == 0 {
			delete(r.prunedRequests, serial)
		}
	}
}

// countDownload charges the arrival of order to each client that has requested it.
func (r *Reconciler) countDownload(order *record.VerifiedOrder) {
	isRepublished := false
	for _, requests := range r.prunedRequests {
		for _, request := range requests {
			if request.ID == order.ID() {
				r.transfer.AddRefetchCredit(order)
				request.wasFetched, isRepublished = true, isRepublished || request.isRepublished
				r.downloads.addDownload(request.getDownloadKey())
			}
		}
	}
	if isRepublished {
		r.announceRepublication(order)
	}
}

// ListPrunedRequests returns the requests of clients, oldest first. The driver has those orders fetched, and keeps them
// while they are listed. It omits those for which isDeclined returns true, and reports them as AvailabilityNone.
// It also omits a pruned order whose downloads the client has used up. The client then waits, since that limit ends.
func (r *Reconciler) ListPrunedRequests(now time.Duration, isDeclined func(record.OrderID) bool) (requests []PrunedRequest) {
	r.deleteEndedRequests(now)
	for _, serial := range slices.Sorted(maps.Keys(r.prunedRequests)) {
		for _, request := range r.prunedRequests[serial] {
			entry, _ := r.orderSet.Index().Find(request.ID)
			request.isDeclined = !request.isRepublished && isDeclined(request.ID)
			if isAllowed := r.downloads.isAllowed(now, request.getDownloadKey()); !request.isDeclined && (isAllowed || !entry.Pruned) {
				requests = append(requests, *request)
			}
		}
	}
	slices.SortStableFunc(requests, func(a, b PrunedRequest) int { return cmp.Compare(a.RequestedAt, b.RequestedAt) })
	return requests
}

// hasPrunedRequests reports whether the client on l awaits an order that this peer fetches, or has fetched, for it.
func (r *Reconciler) hasPrunedRequests(now time.Duration, l *link.Link) bool {
	return slices.ContainsFunc(r.prunedRequests[l.Certificate().Serial], func(request *PrunedRequest) bool {
		return request.isPolled(now) && request.wasPruned && !request.isDeclined
	})
}
