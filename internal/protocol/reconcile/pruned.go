package reconcile

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A peer that fetches pruned orders again polls its witnesses about them. One that has pruned them too fetches them
// for the peer, and so polls its own witnesses. A peer also polls a witness about its backlog (backlog.go).
// This file has the asking side, and pruned_server.go the other.
const (
	// MaxPrunedRequests limits the orders of a KindPrunedRequest or a KindAvailability.
	MaxPrunedRequests = 64
	// The interval between two polls doubles up to maxPollInterval while nothing changes.
	minPollInterval = 500 * time.Millisecond
	maxPollInterval = 20 * time.Second
	// maxHopCount ends the wait of witnesses that only wait for each other.
	maxHopCount = 4
)

// Availability tells how the fetch of a pruned order stands.
type Availability uint8

// The values of Availability. Those up to AvailabilityStored appear in messages, and a higher one is nearer to success.
const (
	AvailabilityNone         Availability = iota // the peer is current, and no source is known
	AvailabilityPending                          // a source may yet be found
	AvailabilityTransferring                     // the body is being transferred to this peer, or to a witness for it
	AvailabilityStored                           // the sender of the message can serve it
	AvailabilityUnknown                          // the peer is not current
)

// availabilityReport is an element of a KindAvailability.
type availabilityReport struct {
	availability Availability
	// hopCount is the number of witnesses through which availability has been passed on.
	hopCount uint8
}

// prunedPoll is the state of the polls of one witness.
type prunedPoll struct {
	prefixes         []uint64 // of the latest request
	reports          map[uint64]availabilityReport
	sentAt, interval time.Duration
}

// PollWitnesses asks the witnesses for the pruned orders that are being fetched again, and for the missing ones that they
// have pruned. Call it after Config.OnPrunedRequest, and about once a second while it returns true or any is being fetched.
func (r *Reconciler) PollWitnesses(now time.Duration, witnessLinks []*link.Link) (isPolling bool) {
	r.awaitedIDs = nil
	for entry := range r.orderSet.Index().Descending(orderset.Range{To: orderset.MaxKey}) {
		if entry.Pruned && entry.Damaged {
			r.awaitedIDs = append(r.awaitedIDs, entry.ID)
		}
	}
	var awaited []uint64
	for _, id := range r.awaitedIDs[max(len(r.awaitedIDs)-MaxPrunedRequests, 0):] {
		awaited = append(awaited, id.Prefix())
	}
	hasBacklog := false
	for l, p := range r.partners.All() {
		var prefixes []uint64
		if p.backlog.isUnpolled = !slices.Contains(witnessLinks, l); !p.backlog.isUnpolled {
			prefixes = slices.Concat(awaited, r.advanceBacklog(now, p, MaxPrunedRequests-len(awaited)))
			hasBacklog = hasBacklog || p.backlog.newestIssuedAt != 0 || p.backlog.isPending(now)
		}
		if p.poll == nil && len(prefixes) > 0 {
			p.poll = &prunedPoll{sentAt: minTime}
		}
		if p.poll != nil {
			r.pollWitness(now, p, prefixes)
		}
		isPolling = isPolling || p.poll != nil
	}
	if hasBacklog || r.hadBacklog {
		r.cancelExpiringHolds(now)
		r.reportHoldChange()
	}
	r.hasPollDriver, r.hadBacklog = true, hasBacklog
	return isPolling || hasBacklog
}

func (r *Reconciler) pollWitness(now time.Duration, p *partner, prefixes []uint64) {
	poll := p.poll
	if !slices.Equal(prefixes, poll.prefixes) {
		poll.interval = minPollInterval
	}
	var body []byte
	for _, prefix := range prefixes {
		body = binary.BigEndian.AppendUint64(body, prefix)
	}
	affordableInterval := (maxNotifyShare * r.getAccess().Uplink).ComputeTransmitTime(digestExchangeBytes + len(body))
	if len(prefixes) > 0 && now < poll.sentAt+min(max(poll.interval, affordableInterval), maxPollInterval) {
		return
	}
	p.link.CancelKind(KindPrunedRequest, link.MaxMessageSize)
	p.link.Send(link.Message{Kind: KindPrunedRequest, Priority: link.PriorityOrder, Body: body})
	poll.prefixes, poll.sentAt, poll.interval = slices.Clone(prefixes), now, min(2*poll.interval, maxPollInterval)
	maps.DeleteFunc(poll.reports, func(prefix uint64, _ availabilityReport) bool { return !slices.Contains(prefixes, prefix) })
	if len(prefixes) == 0 {
		p.poll = nil
	}
}

func (r *Reconciler) handleAvailability(now time.Duration, p *partner, body []byte) error {
	reader, reports := wire.NewReader(body), map[uint64]availabilityReport{}
	for count := 0; reader.Len() > 0 && count < MaxPrunedRequests; count++ {
		prefix, state := reader.Uint64(), reader.Byte()
		if p.poll != nil && slices.Contains(p.poll.prefixes, prefix) {
			reports[prefix] = availabilityReport{Availability(state & 3), state >> 2}
		}
	}
	if err := reader.Finish(); err != nil || p.poll == nil || r.config.IsBlocked(p.link) {
		return err
	}
	if p.hasReported = true; !maps.Equal(reports, p.poll.reports) {
		p.poll.reports, p.poll.interval = reports, minPollInterval
	}
	addIfStored := func(listing transfer.Listing) {
		if reports[listing.ID.Prefix()].availability == AvailabilityStored {
			r.transfer.AddListing(now, p.link, listing, false)
			r.wakeAt(now)
		}
	}
	for _, prefix := range p.poll.prefixes {
		if entry, _ := r.orderSet.Index().FindEntryByPrefix(prefix); entry.Damaged {
			addIfStored(describeEntry(&entry))
		}
	}
	for _, entry := range p.backlog.entries {
		if entry.isPolled {
			addIfStored(entry.Listing)
		}
	}
	return nil
}

func describeEntry(entry *orderset.Entry) transfer.Listing {
	return transfer.Listing{ID: entry.ID, IssuedAt: entry.IssuedAt, PayloadSize: int(entry.PayloadSize)}
}

// isPending reports whether the witness has or seeks an order that this peer awaits.
func (poll *prunedPoll) isPending() bool {
	return poll != nil && slices.ContainsFunc(poll.prefixes, func(prefix uint64) bool {
		return poll.reports[prefix].availability != AvailabilityNone
	})
}

// AddAwaitedOrders adds to summary the pruned orders in keys that have yet to be fetched again, if the witness on l
// reports on such orders. Its checkpoints then need not reveal them. Otherwise two peers that both await an order
// would never be current by each other.
func (r *Reconciler) AddAwaitedOrders(summary *orderset.Summary, l *link.Link, keys orderset.Range) {
	if p := r.partners.Get(l); p == nil || p.poll == nil || len(p.poll.reports) == 0 {
		return
	}
	for _, id := range r.awaitedIDs {
		if entry, _ := r.orderSet.Index().Find(id); entry.Damaged && keys.Contains(entry.Key()) && !r.transfer.HasHeader(id.Prefix()) {
			summary.Add(&id)
		}
	}
}

// countAwaited returns the number of pruned orders in keys that have yet to be fetched again.
func (r *Reconciler) countAwaited(keys orderset.Range) (count int) {
	for _, id := range r.awaitedIDs {
		if entry, _ := r.orderSet.Index().Find(id); entry.Damaged && keys.Contains(entry.Key()) {
			count++
		}
	}
	return count
}

// GetAvailability describes a pruned order that is being fetched again. It does not return AvailabilityStored.
func (r *Reconciler) GetAvailability(now time.Duration, id record.OrderID) Availability {
	return r.assessAvailability(now, id.Prefix()).availability
}

func (r *Reconciler) assessAvailability(now time.Duration, prefix uint64) (best availabilityReport) {
	if r.transfer.IsReceivingBody(prefix) {
		return availabilityReport{availability: AvailabilityTransferring}
	}
	isReportDue := now < r.reportsDueUntil
	for _, p := range r.partners.All() {
		if p.poll == nil {
			continue
		}
		report, isReported := p.poll.reports[prefix]
		// A witness of an earlier release never reports.
		isReportDue = isReportDue || !isReported && (p.hasReported || !slices.Contains(p.poll.prefixes, prefix))
		if report.availability == AvailabilityStored || !p.link.IsResponsive() {
			report.availability = min(report.availability, AvailabilityPending)
		}
		if report.hopCount++; report.hopCount <= maxHopCount &&
			(report.availability > best.availability || report.availability == best.availability && report.hopCount < best.hopCount) {
			best = report
		}
	}
	switch {
	case best.availability != AvailabilityNone:
	case r.config.IsCurrent == nil || !r.config.IsCurrent(now):
		return availabilityReport{availability: AvailabilityUnknown}
	case isReportDue || !r.IsCaughtUp(now):
		return availabilityReport{availability: AvailabilityPending}
	}
	return best
}
