package drafting

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// maxCancellationAge limits the age of a cancellation's issue time, so that it can be signed and spread inside the retention window.
const maxCancellationAge = orderset.Retention - 7*24*time.Hour

var (
	// ErrSuperseded means that no station that knows the higher order acts on the order to cancel.
	ErrSuperseded = errors.New("it is already superseded")
	// ErrOutranked means that a cancellation would supersede a higher order too.
	ErrOutranked = errors.New("a cancellation would also supersede a higher order")
)

// Cancellation is a draft that cancels orders of one subject. It ranks directly above them, by version and by issue time,
// so that it does not outrank a later correction that the drafting peer lacks.
type Cancellation struct {
	draft     Draft
	issuedAt  int64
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
	// ForcesTombstone makes every draft a tombstone, and accepts ErrSuperseded and ErrOutranked.
	ForcesTombstone bool
	// MayLackOrders means that the peer is not synchronized with every witness; see WaitForSynchronization.
	MayLackOrders bool
	// Now is a Unix time in milliseconds.
	Now int64
	// Omissions is set by CancelOrders. It has an ErrSuperseded for each order that needs no cancellation.
	Omissions []error
}

// CancelOrders returns the drafts that cancel orders, which need not be among the known ones. None repeats one of orders.
// Those of one subject are adjacent, by ascending rank. It returns ErrSuperseded only if that holds for all of orders.
func (c *Canceller) CancelOrders(orders []*inforce.Order) (cancellations []Cancellation, err error) {
	c.Omissions = nil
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
		cancellations = append(cancellations, drafted...)
	}
	if len(cancellations) == 0 && len(c.Omissions) > 0 {
		return nil, c.Omissions[0]
	}
	return cancellations, nil
}

// cancelSubjectOrders takes orders of one subject.
func (c *Canceller) cancelSubjectOrders(orders []*inforce.Order) ([]Cancellation, error) {
	isCancelled, firstIssuedAt := map[record.OrderID]bool{}, int64(math.MaxInt64)
	for _, order := range orders {
		isCancelled[order.Rank.ID] = true
	}
	for _, known := range c.Known[orders[0].Subject] {
		if isCancelled[known.Rank.ID] && known.DeliveredAt != 0 {
			firstIssuedAt = min(firstIssuedAt, known.IssuedAt)
		}
	}
	others := slices.DeleteFunc(slices.Clone(c.Known[orders[0].Subject]), func(other *inforce.Order) bool { return isCancelled[other.Rank.ID] })
	missingPrefixes := findMissingPredecessors(orders, others)
	var cancellations []Cancellation
	var cancelled []*inforce.Order
	for _, order := range orders {
		if successor := c.findCertainSuccessor(order, others); successor != nil && !c.ForcesTombstone {
			c.Omissions = append(c.Omissions, fmt.Errorf("order %s is not cancelled: %w by order %s", order.Rank.ID, ErrSuperseded, successor.Rank.ID))
			continue
		}
		_, previous := c.findAdjacentOrders(order, others)
		cancellation := Cancellation{
			Cancelled: []*inforce.Order{order}, Reason: c.findObstacle(order, previous, firstIssuedAt, missingPrefixes[order.Rank.ID.Prefix()]),
			draft: Draft{Subject: order.Subject, Targets: order.Targets, IsTombstone: true, isCancellation: true},
		}
		if cancellation.Reason == "" {
			cancellation.Repeated, cancellation.draft.IsTombstone = previous, false
			cancellation.draft.Payload, cancellation.draft.Expiry = previous.Payload, Expiry{Deadline: previous.ExpiresAt}
			cancellation.draft.Compresses = order.IsCompressed // Every station that can read the order can read its cancellation.
		}
		cancellations, cancelled = append(cancellations, cancellation), append(cancelled, order)
	}
	cancellations = mergeCancellations(cancellations)
	return cancellations, c.assignRanks(cancellations, cancelled, others)
}

// findMissingPredecessors maps the ID prefix of each of cancelled to that of the first order in its chain of signed
// predecessors that is not in cancelled, or to 0 if there is none or others has it. A row of a batch may sign another row.
func findMissingPredecessors(cancelled, others []*inforce.Order) map[uint64]uint64 {
	missingPrefixes := map[uint64]uint64{}
	for _, other := range others {
		missingPrefixes[other.Rank.ID.Prefix()] = 0
	}
	for _, order := range slices.SortedFunc(slices.Values(cancelled), func(a, b *inforce.Order) int { return a.Rank.Compare(b.Rank) }) {
		missingPrefix, isKnown := missingPrefixes[order.Predecessor]
		if !isKnown {
			missingPrefix = order.Predecessor
		}
		missingPrefixes[order.Rank.ID.Prefix()] = missingPrefix
	}
	return missingPrefixes
}

// findCertainSuccessor is inforce.FindSuccessor, but returns nil unless every consumer that obeys order obeys a higher one too.
func (c *Canceller) findCertainSuccessor(order *inforce.Order, others []*inforce.Order) *inforce.Order {
	successor := inforce.FindSuccessor(order, others, c.Fleet)
	if successor == nil {
		return nil
	}
	higher := slices.DeleteFunc(slices.Clone(others), func(other *inforce.Order) bool { return other.IsOneShot || !other.Rank.IsAbove(order.Rank) })
	if c.findUncertainDevice(order.Targets, higher...) != nil {
		return nil
	}
	return successor
}

// findUncertainDevice returns a certificate of a device in targets under which a consumer may obey none of orders, or nil.
// The device may still use any former certificate, and a consumer may obey any one of its groups. It requires that
// inforce.Audience.Includes accepts targets for orders.
func (c *Canceller) findUncertainDevice(targets []string, orders ...*inforce.Order) *record.Certificate {
	isNamed := map[string]bool{}
	for _, order := range orders {
		if len(order.Targets) == 0 {
			return nil
		}
		for _, target := range order.Targets {
			isNamed[target] = true
		}
	}
	for _, target := range targets {
		if isNamed[target] {
			continue
		}
		certificates := c.Fleet.ListFormerTargeted([]string{target})
		for _, index := range c.Fleet.ListTargeted([]string{target}) {
			certificates = append(certificates, c.Fleet.Devices()[index].GetEffectiveCertificate())
		}
		for _, certificate := range certificates {
			if len(certificate.Groups) == 0 || slices.ContainsFunc(certificate.Groups, func(group string) bool { return !isNamed[group] }) {
				return certificate
			}
		}
	}
	return nil
}

// findAdjacentOrders returns the nearest higher and lower elements of others that may share a station with order, or nil.
// others descends by rank.
func (c *Canceller) findAdjacentOrders(order *inforce.Order, others []*inforce.Order) (higher, lower *inforce.Order) {
	audience := inforce.NewAudience(order.Targets, c.Fleet)
	for _, other := range others {
		if !audience.MayOverlap(other.Targets) {
			continue
		} else if !other.Rank.IsAbove(order.Rank) {
			return higher, other
		}
		higher = other
	}
	return higher, nil
}

// assignRanks gives each of cancellations the lowest rank above the cancelled orders and the preceding drafts that may
// share a station with it. It fails if that rank is not below each higher element of others at the draft's stations.
func (c *Canceller) assignRanks(cancellations []Cancellation, cancelled, others []*inforce.Order) error {
	outranked, generation := slices.Clone(cancelled), c.Chain.Generation()
	for index := range cancellations {
		cancellation := &cancellations[index]
		draft, audience := &cancellation.draft, inforce.NewAudience(cancellation.draft.Targets, c.Fleet)
		cancellation.issuedAt = c.Now - maxCancellationAge.Milliseconds()
		lowestRank := record.MaxRank
		for _, order := range outranked {
			if !audience.MayOverlap(order.Targets) {
				continue
			}
			cancellation.issuedAt = max(cancellation.issuedAt, min(order.IssuedAt+1, c.Now+int64(index)))
			if order.Rank.Generation == generation {
				draft.HighestVersion = max(draft.HighestVersion, order.Rank.Version)
			}
			if lowestRank.IsAbove(order.Rank) {
				lowestRank = order.Rank
			}
		}
		rank := record.Rank{Generation: generation, Version: record.ComputeVersion(cancellation.issuedAt, draft.HighestVersion)}
		higher, _ := c.findAdjacentOrders(&inforce.Order{Rank: lowestRank, Targets: draft.Targets}, others)
		if higher != nil && !c.ForcesTombstone && (higher.Rank.Generation < generation || higher.Rank.Version <= rank.Version) {
			return fmt.Errorf("order %s is not cancelled: %w, %s", cancellation.Cancelled[0].Rank.ID, ErrOutranked, higher.Rank.ID)
		}
		outranked = append(outranked, &inforce.Order{Rank: rank, Targets: draft.Targets, IssuedAt: cancellation.issuedAt})
	}
	return nil
}

// mergeCancellations takes those of one subject. It ranks the tombstones lowest, so that none supersedes a repeated setpoint,
// and omits a draft if higher ones name all its targets. Setpoints that are repeated at a common station are the same one.
func mergeCancellations(cancellations []Cancellation) (merged []Cancellation) {
	getPriority := func(cancellation Cancellation) int {
		priority := cmp.Or(len(cancellation.draft.Targets), record.MaxGroupCount+1)
		if cancellation.draft.IsTombstone {
			return priority - record.MaxGroupCount - 1
		}
		return priority
	}
	slices.SortStableFunc(cancellations, func(a, b Cancellation) int { return getPriority(a) - getPriority(b) })
	for _, cancellation := range slices.Backward(cancellations) {
		if index := findCoveringCancellation(merged, cancellation.draft.Targets); index >= 0 {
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
	index := slices.IndexFunc(cancellations, func(other Cancellation) bool { return len(other.draft.Targets) == 0 })
	if index >= 0 {
		return index
	}
	for _, target := range targets {
		index = slices.IndexFunc(cancellations, func(other Cancellation) bool { return slices.Contains(other.draft.Targets, target) })
		if index < 0 {
			break
		}
	}
	return index
}

// findObstacle returns why previous, which may be nil, cannot be repeated at the targets of cancelled, or "".
// firstIssuedAt is the earliest issue time among the subject's published orders that are being cancelled.
// missingPrefix is the result of findMissingPredecessors for cancelled.
func (c *Canceller) findObstacle(cancelled, previous *inforce.Order, firstIssuedAt int64, missingPrefix uint64) string {
	describe := func(obstacle string) string {
		return fmt.Sprintf("the previous order, %s, %s", previous.Rank.ID, obstacle)
	}
	switch {
	case c.ForcesTombstone:
		return "a tombstone was requested"
	case previous == nil:
		return "the peer has no previous order for these targets"
	case cancelled.Rank.Generation < c.Chain.Generation() || cancelled.Rank.Version < c.Now-maxCancellationAge.Milliseconds():
		return "no draft can rank directly above an order that is this old or precedes a rotation, so it could undo one that the peer lacks"
	case missingPrefix != 0:
		return fmt.Sprintf("the peer lacks order %016x, which the cancelled order replaced", missingPrefix)
	case c.MayLackOrders:
		return "the peer is not synchronized with every witness, so it may lack a correction of the previous order; " +
			"'quorumcast status' shows the witnesses"
	case previous.IsOneShot:
		return describe("is a one-shot command")
	case previous.IsTombstone:
		return describe("is a tombstone")
	case previous.IsExpired:
		return describe("has expired")
	case !inforce.NewAudience(previous.Targets, c.Fleet).Includes(cancelled.Targets):
		if c.Fleet == nil {
			return describe("is not known to address every target without a roster; add --roster FILE")
		}
		return describe("is not known to address every target")
	// Before the retention window a new peer gets only heads, so it lacks what the cancelled order had already replaced.
	case previous.IssuedAt < c.Now-orderset.Retention.Milliseconds() && previous.DeliveredAt > firstIssuedAt:
		return describe("is old and reached the peer late, so the peer may lack one in between")
	}
	if certificate := c.findUncertainDevice(cancelled.Targets, previous); certificate != nil {
		return describe(fmt.Sprintf("may never have applied to device %q, which can have the groups %q, and a consumer that obeys only one; draft the intended setpoint",
			certificate.Name, certificate.Groups))
	} else if err := previous.Verify(c.Chain); err != nil {
		return describe("cannot be verified: " + err.Error())
	} else if previous.Unavailable != "" {
		return describe("has a payload that is " + previous.Unavailable)
	}
	return ""
}

// IsCancellationOf reports whether order, which supersedes previous, is a tombstone or ranks as its cancellation does.
// No signed field marks a repeated setpoint, but any other draft that knows previous skips cancellationVersionCount versions.
func IsCancellationOf(order, previous *inforce.Order) bool {
	return order.IsTombstone || !order.IsOneShot && order.Rank.Generation == previous.Rank.Generation &&
		order.Rank.Version == previous.Rank.Version+1 && slices.Equal(order.Targets, previous.Targets)
}

// BuildCancellations returns one order, or a batch for several.
func BuildCancellations(chain *record.Chain, cancellations []Cancellation) (_ *record.Document, err error) {
	orders := make([]*record.File, len(cancellations))
	for index := range cancellations {
		if orders[index], err = cancellations[index].draft.Build(chain, cancellations[index].issuedAt); err != nil {
			return nil, err
		}
	}
	if len(orders) == 1 {
		return record.NewDocument(orders[0]), nil
	}
	return record.NewBatch(orders)
}
