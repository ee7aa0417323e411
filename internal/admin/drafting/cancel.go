package drafting

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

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

// Cancellation is a draft that cancels orders of one subject.
type Cancellation struct {
	Draft
	Cancelled []*inforce.Order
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

// CancelOrders returns the drafts that cancel orders, which need not be among the known ones. None repeats one of orders.
// Those of one subject are adjacent, by ascending rank.
func (c *Canceller) CancelOrders(orders []*inforce.Order) (cancellations []Cancellation, err error) {
	var subjects []string
	bySubject := map[string][]*inforce.Order{}
	for _, order := range orders {
		if bySubject[order.Subject] == nil {
			subjects = append(subjects, order.Subject)
		}
		bySubject[order.Subject] = append(bySubject[order.Subject], order)
	}
	for _, subject := range subjects {
		drafted, err := c.cancelSubjectOrders(bySubject[subject])
		if err != nil {
			return nil, err
		}
		cancellations = append(cancellations, mergeCancellations(drafted)...)
	}
	for index := range cancellations {
		cancellations[index].Line = index + 1
	}
	return cancellations, nil
}

// cancelSubjectOrders returns a Cancellation for each of orders, which have one subject.
func (c *Canceller) cancelSubjectOrders(orders []*inforce.Order) ([]Cancellation, error) {
	isCancelled, highestVersion, firstIssuedAt := map[record.OrderID]bool{}, int64(0), int64(math.MaxInt64)
	for _, order := range orders {
		if isCancelled[order.Rank.ID] = true; order.Rank.Generation == c.Chain.Generation() {
			highestVersion = max(highestVersion, order.Rank.Version)
		}
		if order.DeliveredAt != 0 {
			firstIssuedAt = min(firstIssuedAt, order.IssuedAt)
		}
	}
	cancellations := make([]Cancellation, len(orders))
	for index, order := range orders {
		cancellation := &cancellations[index]
		*cancellation = Cancellation{Cancelled: []*inforce.Order{order}, Reason: "it was requested", Draft: Draft{
			Subject: order.Subject, Targets: order.Targets, IsTombstone: true, HighestVersion: highestVersion, isSubjectExact: true,
		}}
		if c.ForcesTombstone {
			continue
		}
		others := c.listOtherOrders(order, isCancelled)
		if err := c.checkHigherOrders(order, others); err != nil {
			return nil, fmt.Errorf("order %s is not cancelled: %w", order.Rank.ID, err)
		}
		if cancellation.Reason = c.findObstacle(order, others, firstIssuedAt); cancellation.Reason == "" {
			cancellation.Repeated, cancellation.IsTombstone = others[0], false
			cancellation.Payload, cancellation.Expiry = others[0].Payload, Expiry{Deadline: others[0].ExpiresAt}
		}
	}
	return cancellations, nil
}

// listOtherOrders returns the orders that may share a station with cancelled, by descending rank, down to the first lower one.
func (c *Canceller) listOtherOrders(cancelled *inforce.Order, isCancelled map[record.OrderID]bool) (others []*inforce.Order) {
	audience := inforce.NewAudience(cancelled.Targets, c.Fleet)
	for _, other := range c.Known[cancelled.Subject] {
		if audience.MayOverlap(other.Targets) && !isCancelled[other.Rank.ID] {
			if others = append(others, other); !other.Rank.IsAbove(cancelled.Rank) {
				break
			}
		}
	}
	return others
}

// mergeCancellations takes those of one subject. It ranks the tombstones lowest, so that none supersedes a repeated setpoint,
// and omits a draft if higher ones name all its targets. Setpoints that are repeated at a common station are the same one.
func mergeCancellations(cancellations []Cancellation) (merged []Cancellation) {
	getPriority := func(cancellation Cancellation) int {
		priority := cmp.Or(len(cancellation.Targets), record.MaxGroupCount+1)
		if cancellation.IsTombstone {
			return priority - record.MaxGroupCount - 1
		}
		return priority
	}
	slices.SortStableFunc(cancellations, func(a, b Cancellation) int { return getPriority(a) - getPriority(b) })
	for _, cancellation := range slices.Backward(cancellations) {
		if index := findCoveringCancellation(merged, cancellation.Targets); index >= 0 {
			merged[index].Cancelled = append(cancellation.Cancelled, merged[index].Cancelled...)
		} else {
			merged = append(merged, cancellation)
		}
	}
	slices.Reverse(merged)
	return merged
}

// findCoveringCancellation returns -1 unless cancellations together name all of targets, and then the index of one of those.
func findCoveringCancellation(cancellations []Cancellation, targets []string) int {
	index := slices.IndexFunc(cancellations, func(other Cancellation) bool { return len(other.Targets) == 0 })
	if index >= 0 {
		return index
	}
	for _, target := range targets {
		index = slices.IndexFunc(cancellations, func(other Cancellation) bool { return slices.Contains(other.Targets, target) })
		if index < 0 {
			break
		}
	}
	return index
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
// firstIssuedAt is the earliest issue time among the subject's published orders that are being cancelled.
func (c *Canceller) findObstacle(cancelled *inforce.Order, others []*inforce.Order, firstIssuedAt int64) string {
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
	case previous.IssuedAt < c.Now-orderset.Retention.Milliseconds() && previous.DeliveredAt > firstIssuedAt:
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
