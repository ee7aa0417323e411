package actuator

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Assessment describes an order for a reader that has no cursor, such as an observer.
type Assessment struct {
	// Status is that for an actuator which has got nothing, and which includes fenced commands.
	// An order for other targets is assessed as if it had the reader's.
	Status     decision.Status
	IsTargeted bool
	// IsInvalid means that a seal omits the order. Its Status is then decision.StatusAwaitsSeal.
	IsInvalid bool
	// IsExpired and IsExpiryUnknown do not depend on Status.
	IsExpired, IsExpiryUnknown bool
	// IsFenced means that the order was issued before the device's last dated fence. IsRecovered adds that a record was lost.
	IsFenced, IsRecovered bool
	// ReviewAt is not after the monotonic time at which Status can change without a change of its inputs.
	ReviewAt time.Duration
}

// AssessOrder describes an order for a reader with the Groups and IncludesExpired of options. It has no side effects.
// It returns false if the device does not know the order, or a pin has abandoned it.
func (s *Set) AssessOrder(now time.Duration, id record.OrderID, options Options) (Assessment, bool) {
	order, isKnown := s.config.Device.FindOrder(id)
	if !isKnown {
		return Assessment{}, false
	}
	options.IsObserver = false
	reader := &actuator{definition: definition{View: s.buildView(&options)}}
	evidence := s.config.Device.GetEvidence(now)
	isFenced := evidence.Fence.Time != decision.Undated && order.IssuedAt < evidence.Fence.Time
	isExpired := order.ExpiresAt != 0 && evidence.Time.IsKnown && evidence.Time.Earliest >= order.ExpiresAt
	assessment := Assessment{
		Status: decision.StatusAwaitsSeal, IsTargeted: order.Targets.Matches(reader.View.Targets), ReviewAt: wire.Never,
		IsInvalid: order.IsInvalid, IsFenced: isFenced, IsRecovered: isFenced && !evidence.Fence.IsFirst,
		IsExpired:       isExpired,
		IsExpiryUnknown: order.ExpiresAt != 0 && !isExpired && (!evidence.Time.IsKnown || evidence.Time.Latest >= order.ExpiresAt),
	}
	if !assessment.IsInvalid {
		request := readerRequest{reader, &order, s.addMembership(evidence), options.IncludesExpired}
		assessment.Status, assessment.ReviewAt = s.decideForReader(&request, s.listAdjacentOrders(reader, &order))
		if assessment.Status == decision.StatusAwaitsLowerOrder {
			orders := s.config.Device.ListOrders(order.Subject, reader.View.Targets, order.Rank)
			assessment.Status, assessment.ReviewAt = s.decideForReader(&request, orders)
		}
		s.assessMembership(&assessment, &order, &options)
	}
	return assessment, true
}

// readerRequest has the inputs of decideForReader that do not depend on the other orders of the subject.
type readerRequest struct {
	reader          *actuator
	order           *Order
	evidence        decision.Evidence
	includesExpired bool
}

// listAdjacentOrders returns the orders that can supersede order or make it wait, at a cost that does not grow with the
// history. A higher command can only end that wait, so it matters to no status other than decision.StatusAwaitsLowerOrder.
func (s *Set) listAdjacentOrders(reader *actuator, order *Order) []Order {
	device, targets := s.config.Device, reader.View.Targets
	orders := slices.DeleteFunc(device.ListOrders(order.Subject, targets, record.MaxRank), func(other Order) bool {
		return other.Kind == decision.KindCommand && other.Rank.IsAbove(order.Rank)
	})
	return append(orders, device.ListLowerOrders(order.Subject, targets, order.Rank)...)
}

// decideForReader returns the status of r.order among others, and decision.Decision.ReviewAt.
func (s *Set) decideForReader(r *readerRequest, others []Order) (decision.Status, time.Duration) {
	e := evaluation{Subject: decision.Subject{IncludesExpired: r.includesExpired, IncludesFenced: true}}
	e.insertOrders(r.reader, append(others, *r.order))
	s.markDoubtfulTargets(&e)
	decided := decision.DecideSubject(e.Subject, r.evidence)
	return decided.Statuses[e.findRank(r.order.Rank)], decided.ReviewAt
}

// ListCurrentOrders returns the highest setpoint or tombstone that targets the device, for each subject that matches patterns.
func (s *Set) ListCurrentOrders(patterns []string) (orders []Order) {
	for _, subject := range s.config.Device.ListSubjects(false) {
		if !MatchesSubject(patterns, subject) {
			continue
		}
		for _, order := range slices.Backward(s.config.Device.ListOrders(subject, s.config.Targets, record.MaxRank)) {
			if order.Kind != decision.KindCommand {
				orders = append(orders, order)
				break
			}
		}
	}
	return orders
}
