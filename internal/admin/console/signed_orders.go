package console

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// signedOrder is an order of a publishing or a failed proposal.
type signedOrder struct {
	*drafting.RankedHeader
	proposalID string
	proposedAt time.Time
	// failedAt is the Unix time in milliseconds at which the proposal failed, or 0.
	failedAt atomic.Int64
	// isRefused means that the console does not publish the order. isStored overrides it.
	isStored, isRefused atomic.Bool
	// wasEffective means that the peer had no higher order when it stored this one.
	wasEffective atomic.Bool
}

func (o *signedOrder) isPending() bool { return !o.isStored.Load() && !o.isRefused.Load() }

// precedes reports whether the peer must store o before later, an order of its subject, if they share a station.
func (o *signedOrder) precedes(later *signedOrder, now time.Time) bool {
	switch failedAt := o.failedAt.Load(); {
	case o.isStored.Load() || o.CompareSequence(later.RankedHeader) >= 0:
		return false
	case failedAt != 0 && later.proposedAt.UnixMilli() > failedAt: // Drafts do not outrank a failed proposal.
		return false
	case o.Supersedes(later.RankedHeader):
		return true
	}
	// A lower order that is postdated by minutes does not delay a command. It is reported as outranked instead.
	return !o.isRefused.Load() && o.IssuedAt <= max(later.IssuedAt, now.Add(drafting.DeliveryDeadline).UnixMilli())
}

// signedOrderTable decides which signed orders the peer may get. Its zero value is empty.
type signedOrderTable struct {
	mutex      sync.Mutex
	byID       map[record.OrderID]*signedOrder
	byProposal map[string][]*signedOrder
	// bySubject has slices whose elements are never overwritten.
	bySubject map[string][]*signedOrder
	// changed is closed when an order stops being pending, and added when orders are added. Both are nil without a waiter.
	changed, added chan struct{}
}

// setProposal needs document unless the table has the proposal.
func (t *signedOrderTable) setProposal(proposal Proposal, document *record.Document) {
	if proposal.State != StatePublishing && proposal.State != StateFailed {
		t.deleteProposal(proposal.ID)
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID == nil {
		t.byID, t.byProposal, t.bySubject = map[record.OrderID]*signedOrder{}, map[string][]*signedOrder{}, map[string][]*signedOrder{}
	}
	if t.byProposal[proposal.ID] == nil && document != nil {
		for _, file := range document.Files() {
			order := &signedOrder{RankedHeader: drafting.NewRankedHeader(file), proposalID: proposal.ID, proposedAt: proposal.CreatedAt.Time}
			t.byID[order.Rank.ID] = order
			t.byProposal[proposal.ID] = append(t.byProposal[proposal.ID], order)
			t.bySubject[order.Subject] = append(t.bySubject[order.Subject], order)
		}
		closeSignal(&t.added)
	}
	if proposal.State == StateFailed {
		for _, order := range t.byProposal[proposal.ID] {
			order.failedAt.Store(proposal.UpdatedAt.UnixMilli())
			order.isRefused.Store(true)
		}
		closeSignal(&t.changed)
	}
}

func (t *signedOrderTable) deleteProposal(id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	subjects := map[string]bool{}
	for _, order := range t.byProposal[id] {
		subjects[order.Subject] = true
		delete(t.byID, order.Rank.ID)
	}
	delete(t.byProposal, id)
	for subject := range subjects {
		t.bySubject[subject] = slices.DeleteFunc(slices.Clone(t.bySubject[subject]), func(order *signedOrder) bool { return order.proposalID == id })
		if len(t.bySubject[subject]) == 0 {
			delete(t.bySubject, subject)
		}
	}
}

// findOrder returns the table's entry for file, or else one that is not in the table.
func (t *signedOrderTable) findOrder(file *record.File) *signedOrder {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if order := t.byID[record.OrderID(file.ID())]; order != nil {
		return order
	}
	return &signedOrder{RankedHeader: drafting.NewRankedHeader(file)}
}

// findPredecessor returns an order that the peer must store before order, or nil. A refused one supersedes order.
func (t *signedOrderTable) findPredecessor(order *signedOrder, fleet *roster.Roster) *signedOrder {
	t.mutex.Lock()
	others := t.bySubject[order.Subject]
	t.mutex.Unlock()
	audience, now := inforce.NewAudience(order.TargetGroups, fleet), time.Now()
	for _, other := range others {
		if other.precedes(order, now) && audience.MayOverlap(other.TargetGroups) {
			return other
		}
	}
	return nil
}

func (t *signedOrderTable) markStored(order *signedOrder) { t.setFlag(&order.isStored) }

// detectLoss takes the orders that the peer lacks. If it had stored one of them, it may have lost any other too,
// so each counts as stored only once its proposal has found it in the log again.
func (t *signedOrderTable) detectLoss(missing []*signedOrder) {
	if !slices.ContainsFunc(missing, func(order *signedOrder) bool { return order.isStored.Load() }) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, order := range t.byID {
		order.isStored.Store(false)
	}
}

func (t *signedOrderTable) markRefused(order *signedOrder) { t.setFlag(&order.isRefused) }

func (t *signedOrderTable) setFlag(flag *atomic.Bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !flag.Swap(true) {
		closeSignal(&t.changed)
	}
}

func (t *signedOrderTable) getChangeSignal() <-chan struct{} { return t.getSignal(&t.changed) }

func (t *signedOrderTable) getAdditionSignal() <-chan struct{} { return t.getSignal(&t.added) }

func (t *signedOrderTable) getSignal(signal *chan struct{}) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if *signal == nil {
		*signal = make(chan struct{})
	}
	return *signal
}

func closeSignal(signal *chan struct{}) {
	if *signal != nil {
		close(*signal)
		*signal = nil
	}
}
