package reconcile

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A client's requests end prunedRequestLifetime after its last poll.
	prunedRequestLifetime = 3 * maxPollInterval
	// One identity can have a pruned order fetched maxRefetchCount times in each downloadPeriod. No further order is
	// fetched in a period that has counted maxDownloadRecords pairs of an identity and an order.
	downloadPeriod     = time.Hour
	maxDownloadRecords = 1 << 16
)

// PrunedRequest is a client's request for an order that this peer has pruned, or has fetched again.
type PrunedRequest struct {
	ID          record.OrderID
	RequestedAt time.Duration
	// wasPruned means that serving the request takes a download, and wasStored that the download has ended.
	wasPruned, wasStored, isDeclined bool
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
	r.transfer.AllowQuotaRenewal(p.link)
	r.endPrunedRequests(p, prefixes)
	p.service.polledAt = now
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
	if !isKnown || r.HasBetterSources(now, p.link) {
		return availabilityReport{}
	}
	var request *PrunedRequest
	isFetchable := !entry.OneShot && entry.IssuedAt >= r.orderSet.WindowStart() && r.orderSet.IsDurable(entry.ID)
	if isFetchable {
		request = r.admitPrunedRequest(now, p, &entry)
	}
	switch {
	case entry.IsReadable():
		return availabilityReport{availability: AvailabilityStored}
	case !isFetchable || request != nil && request.isDeclined:
		return availabilityReport{}
	case request == nil: // The client must not skip an order because of a limit that ends with downloadPeriod.
	case entry.Damaged:
		if report := r.assessAvailability(now, prefix); report.availability != AvailabilityUnknown {
			return report
		}
	}
	return availabilityReport{availability: AvailabilityPending}
}

// admitPrunedRequest returns the request of p for entry, or nil if p is over its limit. A stored order has one too,
// since it may have been fetched for another client, whose request may end first.
func (r *Reconciler) admitPrunedRequest(now time.Duration, p *partner, entry *orderset.Entry) *PrunedRequest {
	requests := &p.service.prunedRequests
	index := slices.IndexFunc(*requests, func(request PrunedRequest) bool { return request.ID == entry.ID })
	if index < 0 {
		if !r.downloads.isAllowed(now, downloadKey{p.link.Certificate().Serial, entry.ID.Prefix()}) {
			return nil
		}
		index, *requests = len(*requests), append(*requests, PrunedRequest{ID: entry.ID, RequestedAt: now})
	}
	request := &(*requests)[index]
	if entry.Pruned && !request.isDeclined && r.config.OnPrunedRequest != nil {
		request.wasPruned = true
		r.config.OnPrunedRequest()
	}
	return request
}

// endPrunedRequests ends the requests of p other than those for keptPrefixes. An order that was fetched for p does not
// count against its quota, which covers only what this peer holds at one time.
func (r *Reconciler) endPrunedRequests(p *partner, keptPrefixes []uint64) {
	if p.service == nil {
		return
	}
	p.service.prunedRequests = slices.DeleteFunc(p.service.prunedRequests, func(request PrunedRequest) bool {
		prefix := request.ID.Prefix()
		if slices.Contains(keptPrefixes, prefix) {
			return false
		}
		entry, _ := r.orderSet.Index().Find(request.ID)
		if request.wasPruned && (request.wasStored || entry.IsReadable() || r.transfer.IsReceivingBody(prefix)) {
			r.downloads.addDownload(downloadKey{p.link.Certificate().Serial, prefix})
			r.transfer.RefundQuota(p.link, int(entry.PayloadSize))
		}
		return true
	})
}

// ListPrunedRequests returns the requests of clients, oldest first. The driver has those orders fetched, and keeps them
// while they are listed. It omits those for which isDeclined returns true, and reports them as AvailabilityNone.
func (r *Reconciler) ListPrunedRequests(now time.Duration, isDeclined func(record.OrderID) bool) (requests []PrunedRequest) {
	for _, p := range r.partners.All() {
		if p.service == nil {
			continue
		}
		if now >= p.service.polledAt+prunedRequestLifetime {
			r.endPrunedRequests(p, nil)
		}
		for index := range p.service.prunedRequests {
			request := &p.service.prunedRequests[index]
			request.wasStored = request.wasStored || request.wasPruned && r.orderSet.IsStored(request.ID)
			if request.isDeclined = isDeclined(request.ID); !request.isDeclined {
				requests = append(requests, *request)
			}
		}
	}
	slices.SortStableFunc(requests, func(a, b PrunedRequest) int { return cmp.Compare(a.RequestedAt, b.RequestedAt) })
	return requests
}

func (s *service) hasPrunedRequests(now time.Duration) bool {
	return s != nil && now < s.polledAt+prunedRequestLifetime &&
		slices.ContainsFunc(s.prunedRequests, func(request PrunedRequest) bool { return request.wasPruned && !request.isDeclined })
}
