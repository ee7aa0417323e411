package reconcile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// HandleRepublication reports that the remote peer of l claims to store the order id again. If this peer has pruned it,
// it fetches it even if an earlier fetch has found no source. The claim counts as one of the downloads of that identity.
func (r *Reconciler) HandleRepublication(now time.Duration, l *link.Link, id record.OrderID) {
	p := r.partners.Get(l)
	entry, _ := r.orderSet.Index().Find(id)
	if p == nil || !entry.Pruned || entry.IssuedAt < r.orderSet.WindowStart() || !r.orderSet.IsDurable(id) || r.isAbandoned(&entry) {
		return
	}
	serial, key := l.Certificate().Serial, downloadKey{l.Certificate().Serial, id.Prefix()}
	r.deleteEndedRequests(now)
	claimCount := 0
	for _, request := range r.prunedRequests[serial] {
		if request.isRepublished {
			if claimCount++; request.ID == id || claimCount == MaxPrunedRequests {
				return
			}
		}
	}
	if r.downloads.isAllowed(now, key) && r.config.OnPrunedRequest != nil {
		r.downloads.addDownload(key)
		request := r.addPrunedRequest(now, p, &entry)
		request.isRepublished, request.isDeclined, request.wasPruned = true, false, true
		r.config.OnPrunedRequest()
	}
}

// announceRepublication lists order to each client that has polled this peer, since its polls may have paused.
func (r *Reconciler) announceRepublication(order *record.VerifiedOrder) {
	entry := orderset.NewEntry(order)
	answer := Answer{Ranges: []RangeAnswer{{Entries: []ListedEntry{{Listing: describeEntry(&entry)}}}}}
	for l, p := range r.partners.All() {
		if p.service != nil && p.service.hasPolled {
			l.Send(link.Message{Kind: KindRepublished, Priority: link.PriorityCatchUp, Body: answer.Encode()})
		}
	}
}

// handleRepublished fetches the order from a witness that has announced it, for this peer or for its own clients.
func (r *Reconciler) handleRepublished(now time.Duration, p *partner, body []byte) error {
	answer, err := DecodeAnswer(body)
	if err != nil || len(answer.Ranges) == 0 || len(answer.Ranges[0].Entries) == 0 || !r.config.IsWitness(p.link) {
		return err
	}
	listing := answer.Ranges[0].Entries[0].Listing
	r.HandleRepublication(now, p.link, listing.ID)
	if index, isFound := p.backlog.findEntry(listing.Key()); isFound {
		p.backlog.entries[index].pausedUntil = 0
		r.wakeAt(now)
	}
	return nil
}
