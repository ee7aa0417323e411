package reconcile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A client may send queryRate queries a second, in bursts of two seconds.
	queryRate = 25
	// Its answers may amount to answerBurstFactor lists of all orders, plus minAnswerBurstBytes,
	// and to as much again in each answerPeriod.
	answerBurstFactor   = 3
	minAnswerBurstBytes = 64 << 10
	answerPeriod        = 10 * time.Minute
	// A leaf sends a client that has better sources rationBurstBytes, and then rationRate bytes a second.
	rationBurstBytes = 4 << 10
	rationRate       = 1
	// maxPrunedEntries pruned orders are listed in one range, which tells the client that it cannot be complete.
	maxPrunedEntries = 4
	// A client is told of denialRate requested orders a second that they are pruned, in bursts of denialBurst.
	denialRate  = 4
	denialBurst = 64
	// servedIdleTimeout, plus a few round trips, is how long after its last query a client counts as comparing.
	servedIdleTimeout = 3 * time.Second
)

// service holds the budgets of one client. It is created at the client's first query.
type service struct {
	// answerBudget is in shares of computeAnswerBurst, which grows with the order set.
	queryBudget, answerBudget, rationBudget, denialBudget wire.Budget
	refetch                                               refetch
}

func (p *partner) getService() *service {
	if p.service == nil {
		p.service = &service{
			queryBudget: wire.NewBudget(queryRate, 2*queryRate), answerBudget: wire.NewBudget(1/answerPeriod.Seconds(), 1),
			rationBudget: wire.NewBudget(rationRate, rationBurstBytes), denialBudget: wire.NewBudget(denialRate, denialBurst),
		}
	}
	return p.service
}

// handleQuery answers from the index alone. A query over its budget is dropped, and times out at its sender.
func (r *Reconciler) handleQuery(now time.Duration, p *partner, body []byte) error {
	q, err := DecodeQuery(body)
	if err != nil {
		return err
	}
	budget, byteCost := &p.getService().answerBudget, 1/r.computeAnswerBurst()
	if r.HasBetterSources(now, p.link) {
		p.link.ChargeWaste(len(body))
		budget, byteCost, q.EntryLimit = &p.service.rationBudget, 1, min(q.EntryLimit, minEntryLimit)
	}
	if budget.Available(now) < 0 || !p.service.queryBudget.Take(now, 1) {
		return nil
	}
	neededFrom := r.GetHeldRange(p.link).To
	for index := range q.Ranges {
		if asked := &q.Ranges[index]; asked.IsList && asked.Keys.From.Compare(neededFrom) < 0 {
			asked.Keys.From = neededFrom
		}
	}
	isRefused := func(entry *orderset.Entry) bool { return r.isRefusedBy(p, entry) }
	answer := answerSource{r.orderSet.HeldIndex(), isRefused}.answerQuery(&q)
	r.noteEvictedOrders(now, p, answer)
	r.markEntries(p, answer)
	message := link.Message{Kind: KindAnswer, Priority: link.PriorityCatchUp, Body: answer.Encode()}
	if len(message.Body) <= p.link.MaxUnfragmentedSize() { // It may repair a lost live order.
		message.Priority, message.Copies = link.PriorityBody, p.link.ComputeCopies(len(message.Body))
	}
	budget.Charge(now, byteCost*float64((1+message.Copies)*p.link.ComputeWireSize(len(message.Body))))
	p.servedUntil = now + servedIdleTimeout + 4*p.link.RetransmitTimeout()
	p.link.Send(message)
	return nil
}

func (r *Reconciler) markEntries(p *partner, answer *Answer) {
	for _, result := range answer.Ranges {
		for index := range result.Entries {
			entry, _ := r.orderSet.HeldIndex().Find(result.Entries[index].ID)
			result.Entries[index].Mark = transfer.ComputeMark(p.link, entry.Targets)
		}
	}
}

func (r *Reconciler) computeAnswerBurst() float64 {
	return float64(answerBurstFactor*r.orderSet.Count()*listedEntrySize + minAnswerBurstBytes)
}

// GetHeldRange returns the range in which the latest digest of l claims every held order. It may be empty.
func (r *Reconciler) GetHeldRange(l *link.Link) orderset.Range {
	if p := r.partners.Get(l); p != nil && p.hasDigest && p.digest.matches(r.orderSet.HeldIndex().Summarize(p.digest.getRange())) {
		return p.digest.getRange()
	}
	return orderset.Range{}
}

// HasBetterSources reports whether this peer is a leaf and the client on l a relay, while most of its other relay
// partners hold all that it holds. Serving that client would only spend a slow or metered uplink.
// A leaf is a full source for other leaves, for relays that depend on it, and for orders that the relays lack.
func (r *Reconciler) HasBetterSources(now time.Duration, l *link.Link) bool {
	if r.getAccess().IsRelay || !l.GetRemoteAccess().IsRelay || r.transfer.IsExemptFromRation(now, l) {
		return false
	}
	currentCount, behindCount := 0, 0
	for other, p := range r.partners.All() {
		switch {
		case other == l || !p.hasDigest || !other.IsResponsive() || !other.GetRemoteAccess().IsRelay:
		case p.isBehind || r.orderSet.HeldIndex().Summarize(p.digest.getRange()).Count > p.digest.Count:
			behindCount++
		default:
			currentCount++
		}
	}
	return currentCount >= 2 && currentCount > behindCount
}

// AnswerQuery returns the answer to q of a peer that holds orders.
func AnswerQuery(orders *orderset.Index, q *Query) *Answer {
	return answerSource{orders, func(*orderset.Entry) bool { return false }}.answerQuery(q)
}

// answerSource is the orders of an answering peer.
type answerSource struct {
	held *orderset.Index
	// isRefused keeps an order out of answers.
	isRefused func(*orderset.Entry) bool
}

// isRefusedBy reports whether p would fetch entry in vain at every comparison. It remembers no refusal of a tombstone if
// it predates those, and without the header of a pruned order it cannot find that no seal lists that.
func (r *Reconciler) isRefusedBy(p *partner, entry *orderset.Entry) bool {
	return entry.NeedsRanks() && r.config.SupportsRanks != nil && !r.config.SupportsRanks(p.link) ||
		entry.Pruned && r.config.IsAbandoned != nil && r.config.IsAbandoned(entry)
}

func (s answerSource) answerQuery(q *Query) *Answer {
	answer, remaining := &Answer{Salt: q.Salt, Ranges: make([]RangeAnswer, len(q.Ranges))}, q.EntryLimit
	for index := range q.Ranges {
		answer.Ranges[index] = s.answerRange(q.Salt, &q.Ranges[index], remaining)
		remaining -= len(answer.Ranges[index].Entries)
	}
	return answer
}

func (s answerSource) answerRange(salt uint32, asked *QueryRange, entryLimit int) RangeAnswer {
	var result RangeAnswer
	index := s.held
	if asked.IsList {
		if len(asked.ShortIDs) == 0 {
			result.Entries = slices.Grow(result.Entries, min(index.Summarize(asked.Keys).Count, entryLimit))
		}
		for entry := range index.Descending(asked.Keys) {
			isKnown := len(asked.ShortIDs) > 0 && slices.Contains(asked.ShortIDs, computeShortID(salt, &entry.ID))
			if !isKnown && !s.isRefused(entry) && !result.addEntry(entry, entryLimit) {
				break
			}
		}
		return result
	}
	summary := index.Summarize(asked.Keys)
	if computeFingerprint(salt, summary) == asked.Fingerprint {
		return result
	}
	// The checksums only suggest which order is missing; the fingerprint of the rest confirms it.
	if entry, found := index.FindByChecksum(summary.Checksum() - asked.Checksum); found && asked.Keys.Contains(entry.Key()) {
		rest := summary
		if rest.Remove(&entry.ID); computeFingerprint(salt, rest) == asked.Fingerprint {
			if !s.isRefused(&entry) {
				result.addEntry(&entry, entryLimit)
			}
			return result
		}
	}
	return RangeAnswer{Outcome: OutcomeDifferent, Count: summary.Count}
}

// addEntry lists entry, unless it is one pruned order too many. It returns false if entryLimit has been reached.
func (a *RangeAnswer) addEntry(entry *orderset.Entry, entryLimit int) bool {
	if entry.Pruned && len(a.prunedEntries) >= maxPrunedEntries {
		a.prunedEntries = append(a.prunedEntries, entry)
		return true
	}
	if len(a.Entries) == entryLimit {
		a.Outcome = OutcomeTruncated
		return false
	}
	if entry.Pruned {
		a.prunedEntries = append(a.prunedEntries, entry)
	}
	a.Entries = append(a.Entries, ListedEntry{Listing: describeEntry(entry), IsPruned: entry.Pruned})
	return true
}

func describeEntry(entry *orderset.Entry) transfer.Listing {
	return transfer.Listing{ID: entry.ID, IssuedAt: entry.IssuedAt, PayloadSize: int(entry.PayloadSize)}
}
