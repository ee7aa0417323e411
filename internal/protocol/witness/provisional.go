package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// A discount is provisional if fewer than certainClockCount clocks caused it. Either the order is postdated or those
// clocks are slow, and the next order of its subject shows which.

// encodeDiscounts returns the saved state: the discounts, and then postdatedOrders.provisionalLeads.
func (s *Service) encodeDiscounts() []byte {
	return append(s.config.OrderSet.Index().GetDiscounts().Encode(), s.postdated.provisionalLeads.Encode()...)
}

func decodeProvisionalLeads(saved []byte) orderset.Discounts {
	return orderset.DecodeDiscounts(saved[min(len(saved), len(orderset.DecodeDiscounts(saved).Encode())):])
}

// classifyDiscount precedes the recording of a new discount of entry.
func (s *Service) classifyDiscount(now time.Duration, entry *orderset.Entry) {
	arrivedAt := s.getArrivalTime(entry)
	lead := entry.IssuedAt - s.clock.readMedian(arrivedAt)
	if s.countLaggingClocks(now, arrivedAt, entry.IssuedAt) < certainClockCount && lead <= orderset.Retention.Milliseconds() {
		s.postdated.provisionalLeads[entry.ID] = lead
	}
}

// reviseProvisionalDiscounts ranks next, which is being accepted, against the provisionally discounted orders of its subject.
func (s *Service) reviseProvisionalDiscounts(now time.Duration, next *orderset.Entry) {
	leads, index := s.postdated.provisionalLeads, s.config.OrderSet.Index()
	if len(leads) == 0 || next.OneShot || s.isIssueTimeDoubtful(now, next.IssuedAt) {
		return
	}
	discounts, changes := index.GetDiscounts(), orderset.Discounts{}
	leading := listLeadingDiscountedOrders(index, next)
	isStillAhead := func(entry *orderset.Entry) bool {
		_, isReached := s.countClocks(now, now, func(wallTime int64) bool { return entry.IssuedAt <= wallTime+record.MaxClockSkew.Milliseconds() })
		return leads[entry.ID] == 0 || !isReached
	}
	isSignedSequenceValid := !slices.ContainsFunc(leading, isStillAhead)
	for _, entry := range leading {
		if isSignedSequenceValid {
			changes[entry.ID] = 0
		} else if arrivalTime := entry.IssuedAt - leads[entry.ID]; arrivalTime < next.IssuedAt && next.IssuedAt <= discounts.GetEffectiveTime(entry) {
			changes[entry.ID] = entry.IssuedAt - next.IssuedAt + 1
		}
	}
	if len(changes) > 0 {
		s.recordDiscounts(now, changes)
	}
}

// listLeadingDiscountedOrders returns the discounted orders of next's subject that have higher signed issue times than next,
// and that rank above all its undiscounted orders.
func listLeadingDiscountedOrders(index *orderset.Index, next *orderset.Entry) (leading []*orderset.Entry) {
	discounts := index.GetDiscounts()
	for other := range index.Descending(orderset.Range{To: orderset.MaxKey}) {
		switch {
		case other.SubjectHash != next.SubjectHash || other.OneShot:
		case discounts[other.ID] == 0:
			return slices.DeleteFunc(leading, func(entry *orderset.Entry) bool {
				return other.IssuedAt >= next.IssuedAt || other.IssuedAt > discounts.GetEffectiveTime(entry)
			})
		case other.IssuedAt > next.IssuedAt:
			leading = append(leading, other)
		}
	}
	return leading
}
