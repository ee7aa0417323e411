package drafting

import (
	"errors"
	"fmt"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

var (
	// ErrSuperseded means that no station that knows the higher order acts on the order to cancel.
	ErrSuperseded = errors.New("it is already superseded")
	// ErrOutranked means that a cancellation would supersede a higher order too.
	ErrOutranked = errors.New("a cancellation would also supersede a higher order")
)

// Cancellation is the draft that cancels one order.
type Cancellation struct {
	Draft
	Cancelled *inforce.Order
	// Repeated is the setpoint that the draft repeats. If it is nil, the draft is a tombstone, and Reason says why.
	Repeated *inforce.Order
	Reason   string
}

// Canceller drafts cancellations.
type Canceller struct {
	Chain *record.Chain
	// Fleet may be nil.
	Fleet *roster.Roster
	// Known is a result of inforce.GroupBySubject with all of a peer's orders of the subjects, pruned ones too.
	Known map[string][]*inforce.Order
	// ForcesTombstone makes every draft a tombstone, and accepts that it supersedes higher orders.
	ForcesTombstone bool
	// Now is a Unix time in milliseconds.
	Now int64
}

// CancelOrders returns a Cancellation for each of orders, which need not be among the known ones. None repeats another of orders.
func (c *Canceller) CancelOrders(orders []*inforce.Order) ([]Cancellation, error) {
	isCancelled, highestVersions := map[record.OrderID]bool{}, map[string]int64{}
	for _, order := range orders {
		if isCancelled[order.Rank.ID] = true; order.Rank.Generation == c.Chain.Generation() {
			highestVersions[order.Subject] = max(highestVersions[order.Subject], order.Rank.Version)
		}
	}
	cancellations := make([]Cancellation, len(orders))
	for index, order := range orders {
		cancellation := &cancellations[index]
		*cancellation = Cancellation{Cancelled: order, Reason: "it was requested", Draft: Draft{
			Subject: order.Subject, Targets: order.Targets, IsTombstone: true, HighestVersion: highestVersions[order.Subject],
			Line: index + 1, isSubjectExact: true,
		}}
		if c.ForcesTombstone {
			continue
		}
		audience := inforce.NewAudience(order.Targets, c.Fleet)
		var others []*inforce.Order
		for _, other := range c.Known[order.Subject] {
			if audience.MayOverlap(other.Targets) && !isCancelled[other.Rank.ID] {
				if others = append(others, other); !other.Rank.IsAbove(order.Rank) {
					break
				}
			}
		}
		if err := c.checkHigherOrders(order, others); err != nil {
			return nil, fmt.Errorf("order %s is not cancelled: %w", order.Rank.ID, err)
		}
		if cancellation.Reason = c.findObstacle(order, others); cancellation.Reason == "" {
			cancellation.Repeated, cancellation.IsTombstone = others[0], false
			cancellation.Payload, cancellation.Expiry = others[0].Payload, Expiry{Deadline: others[0].ExpiresAt}
		}
	}
	return cancellations, nil
}

// checkHigherOrders takes the other orders that may share a station with cancelled, by descending rank.
func (c *Canceller) checkHigherOrders(cancelled *inforce.Order, others []*inforce.Order) error {
	if len(others) == 0 || !others[0].Rank.IsAbove(cancelled.Rank) {
		return nil
	}
	if successor := inforce.FindSuccessor(cancelled, others, c.Fleet); successor != nil {
		return fmt.Errorf("%w by order %s", ErrSuperseded, successor.Rank.ID)
	}
	return fmt.Errorf("%w, %s", ErrOutranked, others[0].Rank.ID)
}

// findObstacle returns why the first of others cannot be repeated at the targets of cancelled, or "".
func (c *Canceller) findObstacle(cancelled *inforce.Order, others []*inforce.Order) string {
	if len(others) == 0 {
		return "the peer has no previous order for these targets"
	}
	previous := others[0]
	describe := func(obstacle string) string {
		return fmt.Sprintf("the previous order, %s, %s", previous.Rank.ID, obstacle)
	}
	switch {
	case previous.IsOneShot:
		return describe("is a one-shot command")
	case previous.IsTombstone:
		return describe("is a tombstone")
	case previous.IsExpired:
		return describe("has expired")
	case !inforce.NewAudience(previous.Targets, c.Fleet).Includes(cancelled.Targets):
		return describe("is not known to address every target")
	// Before the retention window a new peer gets only heads, so it lacks what the cancelled order had already replaced.
	case previous.IssuedAt < c.Now-orderset.Retention.Milliseconds() && cancelled.DeliveredAt != 0 && previous.DeliveredAt > cancelled.IssuedAt:
		return describe("is old and reached the peer late, so the peer may lack one in between")
	}
	if err := previous.Verify(c.Chain); err != nil {
		return describe("cannot be verified: " + err.Error())
	}
	return ""
}

// BuildCancellations returns one order, or a batch for several. issuedAt is a Unix time in milliseconds.
func BuildCancellations(chain *record.Chain, drafts []Draft, issuedAt int64) (*record.Document, error) {
	orders, err := buildAscending(chain, drafts, issuedAt)
	if err != nil {
		return nil, err
	} else if len(orders) == 1 {
		return record.NewDocument(orders[0]), nil
	}
	return record.NewBatch(orders)
}
