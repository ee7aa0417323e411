package witness

import (
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// A KindDiscounts has up to maxStatedDiscountCount discounts, each of at most maxDiscountSize bytes.
const maxStatedDiscountCount, maxDiscountSize = 8, 42

// requestDiscounts starts a round if most of the clocks call issuedAt postdated, since witnesses state discounts only in a round.
// Each signed issue time starts at most one, so a replayed header starts none.
func (s *Service) requestDiscounts(now time.Duration, issuedAt int64) {
	p := &s.postdated
	if p.requestedIssueTimes[issuedAt] || s.countLaggingClocks(now, now, issuedAt) == 0 {
		return
	}
	if p.requestedIssueTimes == nil {
		p.requestedIssueTimes = map[int64]bool{}
	}
	medianTime := s.clock.readMedian(now)
	maps.DeleteFunc(p.requestedIssueTimes, func(issueTime int64, _ bool) bool { return issueTime < medianTime })
	if p.requestedIssueTimes[issuedAt] = true; !s.IsDoubting(now) {
		s.forceDoubtRound(now)
	}
}

// sendDiscounts precedes an answer with the time. It states the discounts of the orders that are still postdated.
func (s *Service) sendDiscounts(now time.Duration, l *link.Link) {
	index, stated := s.config.OrderSet.Index(), orderset.Discounts{}
	if len(index.GetDiscounts()) == 0 {
		return
	}
	for entry := range index.Descending(orderset.Range{From: orderset.Key{IssuedAt: s.clock.readMedian(now)}, To: orderset.MaxKey}) {
		if discount := index.GetDiscounts()[entry.ID]; discount > 0 {
			if stated[entry.ID] = discount; len(stated) == maxStatedDiscountCount {
				break
			}
		}
	}
	if len(stated) > 0 {
		l.Send(link.Message{Kind: KindDiscounts, Body: stated.Encode(), Unacknowledged: true})
	}
}

func (s *Service) handleDiscounts(l *link.Link, body []byte) {
	if w := s.contacts.findByLink(l); w != nil && w.timeRequest.sentCount > 0 && len(body) <= 1+maxStatedDiscountCount*maxDiscountSize {
		w.discounts = orderset.DecodeDiscounts(body)
	}
}

// findStatedTime returns the lowest effective time of entry that requiredStatementCount witnesses have stated or undercut.
// They got the order near its publication, which a peer that catches up cannot date.
func (s *Service) findStatedTime(entry *orderset.Entry, getStatement func(*contact) orderset.Discounts) (effectiveTime int64, isStated bool) {
	timesByWitness := map[linkKey]int64{} // A witness can have several addresses.
	for _, w := range s.contacts.list {
		if stated := getStatement(w); stated[entry.ID] > 0 {
			timesByWitness[w.key] = max(0, stated.GetEffectiveTime(entry))
		}
	}
	if len(timesByWitness) < requiredStatementCount {
		return 0, false
	}
	return slices.Sorted(maps.Values(timesByWitness))[requiredStatementCount-1], true
}
