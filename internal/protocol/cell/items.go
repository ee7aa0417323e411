package cell

import (
	"errors"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxHeldCount and maxHeldBytes limit the items that wait. Beyond them the oldest is dropped, and a comparison finds it.
	maxHeldCount = 512
	maxHeldBytes = 1 << 20
	// An item that still waits after the channel has been idle for holdTimeout is dropped too.
	holdTimeout = 10 * time.Second
	// lowerOrderTimeout is how long a live command waits for the repair of its lower orders. Then its actuators do.
	lowerOrderTimeout = 5 * time.Second
	retryInterval     = time.Second
)

// heldItem is a decoded item that waits for the chain, the disk, or the orders that it names.
type heldItem struct {
	*item
	// order is nil until the envelope is verified.
	order      *record.VerifiedOrder
	receivedAt time.Duration
	// The blocks after blockNumber and before awaitedUntil may hold a successor that it does not name.
	blockNumber, awaitedUntil uint32
}

// heldItems lists those items, oldest first.
type heldItems struct {
	items     []*heldItem
	byteCount int
	retryAt   time.Duration
	// unverifiedBlocks has the block of each order that awaits the chain, as of the last processItems.
	unverifiedBlocks []uint32
	// acceptedID is that of the last item that was passed to the order set.
	acceptedID record.OrderID
}

func (it *item) getSize() int { return len(it.data) + len(it.payload) }

// holdItems takes the items of the block that lastShard has completed.
func (s *Station) holdItems(now time.Duration, items []*item, lastShard *frame) {
	h := &s.held
	for _, it := range items {
		held := &heldItem{item: it, receivedAt: now, blockNumber: lastShard.number}
		if lastShard.isOutdated {
			held.awaitedUntil = lastShard.nextNumber
		}
		h.items, h.byteCount = append(h.items, held), h.byteCount+it.getSize()
	}
	for len(h.items) > maxHeldCount || h.byteCount > maxHeldBytes {
		h.items, h.byteCount = h.items[1:], h.byteCount-h.items[0].getSize()
		s.requireComparison(now)
	}
	s.wakeHeldItems(now)
}

func (s *Station) wakeHeldItems(now time.Duration) {
	if len(s.held.items) > 0 {
		s.held.retryAt = now
		s.wakeAt(now)
	}
}

// HandleChainChanged retries the items that have waited for the chain, and looks again for the orders that it has refused.
// Call it before the scheduler forgets its refusals.
func (s *Station) HandleChainChanged(now time.Duration) {
	s.wakeHeldItems(now)
	if s.catchUp.hasRefusedItem || s.config.HasRefusals() {
		s.catchUp.hasRefusedItem = false
		s.requireComparison(now)
	}
}

// processItems verifies all headers before it accepts an order, so that the items of one block can name each other.
func (s *Station) processItems(now time.Duration) {
	h, l, isBaseRejected := &s.held, s.link, false
	if len(h.items) == 0 || !s.isDue(now, h.retryAt) {
		return
	}
	h.retryAt = now + retryInterval
	isTimedOut := s.isIdle() && now > s.shardAt+holdTimeout
	for _, step := range []func(time.Duration, *heldItem) (bool, error){s.verifyItem, s.acceptItem} {
		h.items = slices.DeleteFunc(h.items, func(it *heldItem) bool {
			if isBaseRejected || !s.isReceiving(now) {
				return false
			}
			isDone, err := step(now, it)
			switch {
			case errors.Is(err, wire.ErrMisbehavior) && l == nil:
				isBaseRejected = true
			case errors.Is(err, wire.ErrMisbehavior):
				s.config.OnMisbehavior(now, l, err)
			case errors.Is(err, record.ErrUnknownGeneration), errors.Is(err, orderset.ErrSealPending), errors.Is(err, orderset.ErrWriteBacklog):
				isDone = false
			case errors.Is(err, orderset.ErrNotSealed): // A supplement may adopt it.
				s.catchUp.hasRefusedItem = true
			}
			if isDone {
				h.byteCount -= it.getSize()
			}
			return isDone
		})
		h.unverifiedBlocks = nil
		for _, it := range h.items {
			if it.kind != itemRotation && it.order == nil {
				h.unverifiedBlocks = append(h.unverifiedBlocks, it.blockNumber)
			}
		}
	}
	if isBaseRejected {
		s.rejectBase(now)
	}
	if isTimedOut && len(h.items) > 0 {
		*h = heldItems{}
		s.requireComparison(now)
	}
	if len(h.items) > 0 {
		s.wakeAt(h.retryAt)
	}
}

// isBlocked reports whether the station may lack a rotation or a revocation of its base. Either ends the key of a listener.
func (s *Station) isBlocked() bool { return s.link != nil && s.config.Chain.IsBlocked(s.link) }

// verifyItem reports whether it needs no further step.
func (s *Station) verifyItem(now time.Duration, it *heldItem) (isDone bool, err error) {
	if it.kind == itemRotation {
		if s.link == nil || !s.config.Chain.IsNextRotation(it.key) { // Its parent may be in a block that is being repaired.
			return s.config.Chain.FindData(it.key) != nil || now > it.receivedAt+liveDuration, nil
		}
		_, err = s.config.Chain.AcceptData(now, s.link, it.key, it.data)
		return true, err
	}
	if it.order != nil || s.isBlocked() {
		return false, nil
	}
	it.order, _, err = s.config.OrderSet.Verify(it.data)
	return err != nil || it.kind == itemHeader, err
}

// acceptItem applies the rules of package successor to the names of it.
func (s *Station) acceptItem(now time.Duration, it *heldItem) (isDone bool, err error) {
	if it.order == nil || s.isBlocked() {
		return false, nil
	}
	id, successors, entry := it.order.ID(), s.config.Successors, orderset.NewEntry(it.order)
	isOwn := entry.Targets.Matches(s.config.Certificate.ListTargets())
	isForSite := len(s.site.targets) > 0 && entry.Targets.Matches(s.site.targets)
	if isOwn || isForSite {
		isUnknown := func(prefix uint64) bool { return !successors.IsHeaderKnown(prefix) }
		mayLackSuccessor := s.mayLackSuccessor(it) && !successors.IsAlreadySuperseded(id.Prefix())
		// Without a link, the actuators cannot wait for a lower order in place of the command.
		mayWait := s.link == nil || !s.isIdle() && (!it.isLive || s.catchUp.isReplaying || now < it.receivedAt+lowerOrderTimeout)
		if successors.AwaitsSuccessors(id.Prefix(), it.successors) || mayLackSuccessor || isForSite && s.lacksSuccessorForSite(&entry) ||
			isOwn && mayWait && slices.ContainsFunc(it.lowerOrders, isUnknown) {
			return s.config.OrderSet.Contains(id), nil
		}
	}
	write := orderset.Write{Order: it.order, Origin: orderset.OriginCatchUp}
	if it.isLive {
		write.Origin = orderset.OriginLive
	}
	if it.payload != nil {
		write.Payload = s.config.OrderSet.Intern(it.payload)
	}
	s.held.acceptedID = id
	if err = s.config.OrderSet.Accept(now, write); err == nil {
		if s.link != nil {
			successors.AddLowerOrders(now, s.link, id.Prefix(), it.lowerOrders)
		}
		s.config.OnAccepted(now, id)
	}
	return true, err
}
