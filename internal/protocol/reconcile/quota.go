package reconcile

import (
	"slices"
	"sort"
	"time"
)

const (
	// An identity may draw quotaFactor times everything that this peer can serve, plus quotaSlackBytes, and regains
	// that much in each quotaPeriod. The surplus covers proofs, canceled requests and a crash during a catch-up.
	quotaFactor     = 1.25
	quotaSlackBytes = 256 << 10
	quotaPeriod     = time.Hour

	// maxFormerClients limits the identities whose usage outlasts their link. Beyond it, the least usage is forgotten.
	maxFormerClients = 256
	// minSavedUsageBytes is above the cost of repairing a few lost orders, which is not worth remembering.
	minSavedUsageBytes = 16 << 10
)

// usage is the part of its quota that one identity has drawn.
type usage struct {
	servedBytes float64
	updatedAt   time.Duration
}

func (u *usage) decay(now time.Duration, quota float64) {
	u.servedBytes, u.updatedAt = max(0, u.servedBytes-quota*(now-u.updatedAt).Seconds()/quotaPeriod.Seconds()), now
}

// formerClient keeps the usage of an identity without a link, so that reconnecting does not reset it.
type formerClient struct {
	usage
	serial uint32
}

// computeQuota returns the bytes that one identity may draw at once.
func (r *Reconciler) computeQuota() float64 {
	index := r.orderSet.Index()
	servableBytes := index.PayloadBytes() + int64(index.Count())*int64(r.estimateEnvelopeBytes()+listedEntrySize)
	return quotaFactor*float64(servableBytes) + quotaSlackBytes
}

// takeFormerUsage returns and forgets the usage that p's identity had on earlier links.
func (r *Reconciler) takeFormerUsage(p *partner) (former usage) {
	s := &r.server
	if index := slices.IndexFunc(s.formerClients, func(c formerClient) bool { return c.serial == p.link.Certificate().Serial }); index >= 0 {
		former = s.formerClients[index].usage
		s.formerClients = slices.Delete(s.formerClients, index, index+1)
	}
	return former
}

// saveUsage remembers the usage of a partner whose link has closed.
func (r *Reconciler) saveUsage(now time.Duration, p *partner) {
	if p.service == nil || p.service.usage.servedBytes < minSavedUsageBytes {
		return
	}
	clients, quota := r.server.formerClients, r.computeQuota()
	clients = append(clients, formerClient{p.service.usage, p.link.Certificate().Serial})
	for index := range clients {
		clients[index].decay(now, quota)
	}
	clients = slices.DeleteFunc(clients, func(c formerClient) bool { return c.servedBytes < minSavedUsageBytes })
	sort.SliceStable(clients, func(x, y int) bool { return clients[x].servedBytes > clients[y].servedBytes })
	r.server.formerClients = clients[:min(len(clients), maxFormerClients)]
}
