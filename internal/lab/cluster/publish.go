package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/realtime"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	// generationTimeout bounds the wait for the seals that a record's generation depends on.
	generationTimeout = time.Minute
	// sealInterval paces the notices of a seal, so that 1,000 connections do not delay the share's own peers.
	sealInterval = 5 * time.Millisecond
)

// numberOrders makes the signed orders known to findOrderNumber. It requires r.mutex.
func (r *runner) numberOrders() {
	for index, order := range r.workload.Orders {
		if order.File != nil {
			r.orderNumbers[orderDigest{order.ID, order.PayloadHash}] = index
			r.orderNumbers[orderDigest{ID: order.ID}], r.signedEnvelopes[string(order.Envelope)] = index, true
		}
	}
}

// findOrderNumber returns the number under which a Record stores a delivery, or an ID without a hash. It requires r.mutex.
func (r *runner) findOrderNumber(digest orderDigest) int {
	number, found := r.orderNumbers[digest]
	if !found {
		number = len(r.plan.Orders) + len(r.record.OtherOrders)
		r.orderNumbers[digest], r.record.OtherOrders = number, append(r.record.OtherOrders, digest)
	}
	return number
}

func (r *runner) handleNotice(received notice) error {
	switch action := received.Republish; {
	case received.Seal != nil && received.Seal.RotationIndex >= 0 && received.Seal.RotationIndex < len(r.plan.Rotations):
		r.addSeal(*received.Seal)
	case action != nil && isPublishAction(r.plan, *action) && r.supervisors[action.Peer] != nil:
		r.supervisors[action.Peer].addAction(*action)
	default:
		return errors.New("the notice names no rotation, order or peer of this share")
	}
	return nil
}

// isPublishAction reports whether action hands a record of the plan to one of its peers.
func isPublishAction(plan *scenario.Plan, action scenario.Action) bool {
	count := map[scenario.ActionType]int{scenario.ActionPublish: len(plan.Orders), scenario.ActionRotate: len(plan.Rotations)}[action.Type]
	return action.Index >= 0 && action.Index < count && action.Peer >= 0 && action.Peer < len(plan.Peers)
}

// sendNotice delivers a notice to any share, in the background unless it is this one.
func (r *runner) sendNotice(shareIndex int, outgoing notice) {
	if shareIndex == r.shareIndex {
		_ = r.handleNotice(outgoing) // Its own notices are valid.
		return
	}
	r.tasks.Go(func() {
		if err := r.exchange.sendNotice(r.ctx, shareIndex, outgoing); err != nil {
			r.addWarning("share %d could not reach share %d: %v", r.shareIndex, shareIndex, err)
		}
	})
}

// addSeal signs every rotation whose seal and predecessors are now known.
func (r *runner) addSeal(added seal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.seals[added.RotationIndex] = added
	r.record.Seals = slices.Collect(maps.Values(r.seals))
	for next, found := r.seals[len(r.workload.Rotations)]; found; next, found = r.seals[len(r.workload.Rotations)] {
		next.signRotation(r.workload)
		r.numberOrders()
		close(r.sealSignal)
		r.sealSignal = make(chan struct{})
	}
}

// waitForRotations returns once rotationCount rotations have been signed.
func (r *runner) waitForRotations(rotationCount int, timeout time.Duration) error {
	for expired := time.After(timeout); ; {
		r.mutex.Lock()
		signedCount, signal := len(r.workload.Rotations), r.sealSignal
		r.mutex.Unlock()
		if signedCount >= rotationCount {
			return nil
		}
		select {
		case <-signal:
		case <-expired:
			return fmt.Errorf("the seal of rotation %d did not arrive within %v", signedCount, timeout)
		case <-r.ctx.Done():
			return r.ctx.Err()
		}
	}
}

// prepareFile returns the armored record that action publishes. For a new rotation, it first seals the peer's log.
func (s *supervisor) prepareFile(action scenario.Action) ([]byte, error) {
	r, rotationCount := s.runner, action.Index+1
	if action.Type == scenario.ActionPublish {
		rotationCount = int(r.plan.Orders[action.Index].Generation) - 1
	} else if slices.Contains(r.plan.Actions, action) { // A rotation keeps the seal of its first entry peer.
		s.sealLog(action.Index)
	}
	if err := r.waitForRotations(rotationCount, generationTimeout); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if action.Type == scenario.ActionRotate {
		return r.workload.Rotations[action.Index].Armor(), nil
	}
	return r.workload.Orders[action.Index].File.Armor(), nil
}

// sealLog tells every share which orders of a rotation's outgoing generation the peer holds.
func (s *supervisor) sealLog(rotationIndex int) {
	r, added := s.runner, seal{RotationIndex: rotationIndex}
	r.mutex.Lock()
	isHeld := map[orderDigest]bool{}
	for _, batch := range s.record.Deliveries[s.record.Disk.FirstBatch:] {
		for _, number := range batch.Orders {
			isHeld[r.record.findDigest(r.workload, number)] = true
		}
	}
	for index, order := range r.workload.Orders {
		if int(r.plan.Orders[index].Generation) == rotationIndex+1 && (index < s.record.Disk.HistoryCount || isHeld[orderDigest{order.ID, order.PayloadHash}]) {
			added.OrderIndexes = append(added.OrderIndexes, index)
		}
	}
	r.mutex.Unlock()
	r.addSeal(added)
	r.tasks.Go(func() { r.distributeSeal(added) })
}

// distributeSeal sends a seal to the other shares: first to those that publish next, because they wait for it.
func (r *runner) distributeSeal(added seal) {
	var shareIndexes []int
	for _, action := range r.plan.Actions {
		if isPublishAction(r.plan, action) && action.At >= r.plan.Rotations[added.RotationIndex].At {
			shareIndexes = append(shareIndexes, r.layout.findShare(action.Peer))
		}
	}
	for shareIndex := range r.layout.Hosts {
		shareIndexes = append(shareIndexes, shareIndex)
	}
	isSent := map[int]bool{r.shareIndex: true}
	for _, shareIndex := range shareIndexes {
		if !isSent[shareIndex] {
			isSent[shareIndex] = true
			r.sendNotice(shareIndex, notice{Seal: &added})
			realtime.SleepFor(r.ctx, sealInterval)
		}
	}
}

// republish hands a record to another peer, because its entry peer stopped at a time without confirming it.
func (r *runner) republish(action scenario.Action, stoppedAt time.Duration) {
	name, groupIndex := r.describeRecord(action)
	peerIndex, at, found := r.plan.FindEntryPeer(groupIndex, stoppedAt+1, action.Index)
	if !found {
		r.addWarning("%s was not published again: no peer of its group runs after %v", name, stoppedAt)
		return
	}
	action.Peer, action.At = peerIndex, at
	r.mutex.Lock()
	r.record.Republished = append(r.record.Republished, action)
	r.mutex.Unlock()
	r.sendNotice(r.layout.findShare(peerIndex), notice{Republish: &action})
}

func (r *runner) describeRecord(action scenario.Action) (name string, entryGroupIndex int) {
	if action.Type == scenario.ActionRotate {
		return fmt.Sprintf("rotation %d", action.Index), r.plan.Rotations[action.Index].FromGroup
	}
	return fmt.Sprintf("order %d", action.Index), r.plan.Orders[action.Index].FromGroup
}

// closePublish records that a publish needs nothing more from this share, and its refusal, if any.
func (r *runner) closePublish(action scenario.Action, refusal string) {
	if refusal != "" {
		name, _ := r.describeRecord(action)
		r.addWarning("peer %d refused %s: %s", action.Peer, name, refusal)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.openPublishCount--
	if refusal != "" && action.Type == scenario.ActionPublish {
		r.record.RefusedOrders = append(r.record.RefusedOrders, action.Index)
	}
}
