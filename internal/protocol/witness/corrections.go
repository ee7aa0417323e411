package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// A peer that gets an order late cannot tell the correction of a postdated order from its predecessor. Its witnesses got
// both near their publication, so they state the corrections that they have proven.

const (
	// maxStatedCorrectionCount limits the postdated orders in a KindCorrections.
	maxStatedCorrectionCount = 256
	// requiredStatementCount witnesses must agree, so that no single one decides a ranking.
	requiredStatementCount = 2
)

// correctedOrder is a postdated order, with the discount that ranks it directly below its first correction.
type correctedOrder struct {
	*orderset.Entry
	discount int64
}

// listDiscountedOrders returns the held orders of the retention window that have an element in discounts.
func (s *Service) listDiscountedOrders(discounts orderset.Discounts) (entries []*orderset.Entry) {
	for id := range discounts {
		if entry, isHeld := s.config.OrderSet.Index().Find(id); isHeld && !entry.OneShot && entry.IssuedAt >= s.config.OrderSet.WindowStart() {
			entries = append(entries, &entry)
		}
	}
	return entries
}

// listCorrectedOrders returns the lowest issue times first, so that a truncated list reverses no two postdated orders.
func (s *Service) listCorrectedOrders() (corrected []correctedOrder) {
	index := s.config.OrderSet.Index()
	discounts := index.GetDiscounts()
	for _, setpoints := range listSetpoints(index, s.listDiscountedOrders(discounts)...) {
		candidates := slices.DeleteFunc(slices.Clone(setpoints), func(entry *orderset.Entry) bool { return discounts[entry.ID] > 0 })
		for _, entry := range setpoints {
			if discounts[entry.ID] == 0 {
				continue
			}
			for _, other := range slices.Backward(candidates) {
				if orderset.Discounts(nil).IsLater(entry, other) && discounts.IsLater(other, entry) {
					corrected = append(corrected, correctedOrder{entry, entry.IssuedAt - other.IssuedAt + 1})
					break
				}
			}
		}
	}
	slices.SortFunc(corrected, func(a, b correctedOrder) int { return a.Precedence().Compare(b.Precedence()) })
	return corrected
}

// sendCorrections accompanies an answer with the time. An empty list also tells that this peer knows no correction.
func (s *Service) sendCorrections(now time.Duration, l *link.Link) {
	if !s.postdated.hasDiscountedOrders || l.IsPending(KindCorrections, 0) || !s.admitListing(now, nil, new(ListingRequest)) {
		return
	}
	stated, targets := orderset.Discounts{}, l.Certificate().ListTargets()
	for _, order := range s.postdated.correctedOrders {
		if order.Targets.Matches(targets) && len(stated) < maxStatedCorrectionCount {
			stated[order.ID] = order.discount
		}
	}
	body := stated.Encode()
	s.listingDebtBytes += len(body)
	l.Send(link.Message{Kind: KindCorrections, Body: body})
}

func (s *Service) handleCorrections(now time.Duration, l *link.Link, body []byte) {
	w := s.contacts.findByLink(l)
	if w == nil || !w.areCorrectionsAwaited || len(body) > 2+maxStatedCorrectionCount*maxDiscountSize {
		return
	}
	w.corrections, w.correctionsAt, w.areCorrectionsAwaited = orderset.DecodeDiscounts(body), now, false
	s.applyStatedCorrections(now)
	s.invalidateRanking(now)
}

// findCorrectedTime returns the effective time below the correction of entry on which requiredStatementCount witnesses agree.
// The device's own clock must have been behind entry at its arrival. Otherwise witnesses alone could reverse any two orders.
func (s *Service) findCorrectedTime(now time.Duration, entry *orderset.Entry) (effectiveTime int64, isCorrected bool) {
	effectiveTime, isCorrected = s.findStatedTime(entry, func(w *contact) orderset.Discounts { return w.corrections })
	if !isCorrected {
		return 0, false
	}
	arrivalTime := entry.ArrivedAt
	if entry.IsAcceptedSinceStart {
		arrivalTime = s.readWallClock(now) - (now - s.getArrivalTime(entry)).Milliseconds()
	}
	return effectiveTime, isLagging(arrivalTime, entry.IssuedAt, record.MaxClockSkew.Milliseconds()) && !s.isDiscountRefuted(now, entry)
}

// listStatedCorrections returns the union of the witnesses' statements, with the highest discount of each order.
func (s *Service) listStatedCorrections() orderset.Discounts {
	stated := orderset.Discounts{}
	for _, w := range s.contacts.list {
		for id, discount := range w.corrections {
			stated[id] = max(stated[id], discount)
		}
	}
	return stated
}

// applyStatedCorrections only lowers effective times.
func (s *Service) applyStatedCorrections(now time.Duration) {
	discounts, changes := s.config.OrderSet.Index().GetDiscounts(), orderset.Discounts{}
	for _, entry := range s.listDiscountedOrders(s.listStatedCorrections()) {
		if effectiveTime, isCorrected := s.findCorrectedTime(now, entry); isCorrected && effectiveTime < discounts.GetEffectiveTime(entry) {
			changes[entry.ID] = entry.IssuedAt - effectiveTime
		}
	}
	if s.recordDiscounts(now, changes); len(changes) > 0 {
		s.config.OnWindowChanged(now)
	}
}
