package promises

import (
	"maps"
	"slices"
)

// checkAction checks what a bridge's handler or subscriber did. Each asks its peer directly before the effect,
// so its decision is at most overtakingMargin old during any fault.
func (c *checker) checkAction(observed event, peer *peerHistory, disk *diskHistory) {
	order, isSigned := c.orders[observed.Entry.ID]
	if !isSigned || observed.Entry.PayloadHash != order.PayloadHash || !c.mayBeTargeted(observed, disk) || order.Tombstone {
		c.reportViolation(ruleAuthentic, observed, "acted on %+v, expected a targeted order with the payload of %+v", observed.Entry, order)
	}
	decidedAt := observed.Time - overtakingMargin
	if decidedAt > c.expiresAt[order.ID] {
		c.reportViolation(ruleExpired, observed, "acted on order %.8s, which expired at %.3f s", order.ID, c.expiresAt[order.ID].Seconds())
	}
	for id, seenAt := range disk.seenAt {
		if seenAt < decidedAt && !c.mayBeOmitted(id, observed, disk) && isSuccessor(c.orders[id], order, observed.Peer) {
			c.reportViolation(ruleStale, observed, "acted on order %.8s, whose successor %.8s the peer held", order.ID, id)
		}
	}
	observed.RequestedAt, observed.Entry.OneShot = observed.Time, order.OneShot
	c.checkEarlierActuations(observed, peer.actions)
	peer.actions = append(peer.actions, actuation{order, observed.Disk})
	c.actionCounts[peer.bridgeKind]++
}

// recordReturn withdraws a handout that had no effect by the bridge's report. checkAction shows whether that is true.
func (c *checker) recordReturn(observed event, peer *peerHistory, disk *diskHistory) {
	id, consumer := observed.Entry.ID, disk.consumers[actuatorConsumer]
	consumer.acknowledged[id], consumer.isReturned[id] = false, true
	peer.actuations = slices.DeleteFunc(peer.actuations, func(earlier actuation) bool {
		return earlier.order.ID == id && earlier.disk == disk.disk
	})
}

// listBridgedStates returns the states that a receipt may have for an order which a bridge has received.
func (c *checker) listBridgedStates(id string, disk *diskHistory) []string {
	peer := c.peers[disk.peer]
	hasActed := slices.ContainsFunc(peer.actions, func(action actuation) bool { return action.order.ID == id })
	if _, isActuated := disk.actuatedAt[id]; isActuated && hasActed && disk.isReportedApplied[id] {
		return []string{resultApplied}
	}
	states := []string{"failed", "skipped"}
	if peer.bridgeKind == "mqtt" {
		states = append(states, "stored") // The broker may have lost the message.
	}
	if hasActed {
		states = append(states, resultApplied)
	}
	return states
}

// checkOrdersInForce compares the output of the command in Detail with the log of the device. Both commands list the highest
// setpoint of each subject. state --all also lists tombstones, and the highest order if that is a command.
func (c *checker) checkOrdersInForce(observed event, disk *diskHistory) {
	held, isState := c.listHeldOrders(disk), observed.Detail == "state"
	isRequired := map[string]bool{} // by the ID of each order that may be listed
	for _, order := range held {
		if isTargeted(order, observed.Peer) && !isSuperseded(order, held, observed.Peer) && (isState || !order.OneShot && !order.Tombstone) {
			isRequired[order.ID] = !order.OneShot || !slices.ContainsFunc(held, func(other entry) bool {
				return isTargeted(other, observed.Peer) && isHigherOfSubject(other, order)
			})
		}
	}
	for _, listed := range observed.Log {
		isPruned := listed.Unavailable == unavailablePruned && !isState && c.peers[disk.peer].isCapBelowHeads
		if _, isAllowed := isRequired[listed.ID]; !isAllowed && hasFixedTargets(c.orders[listed.ID]) || !isPruned && listed.PayloadHash != c.orders[listed.ID].PayloadHash {
			c.reportViolation(ruleInForce, observed, "%s lists %+v, which is not in force with that payload", observed.Detail, listed)
		}
		delete(isRequired, listed.ID)
	}
	for _, id := range slices.Sorted(maps.Keys(isRequired)) {
		if isRequired[id] {
			c.reportViolation(ruleInForce, observed, "%s omits order %.8s of subject %q", observed.Detail, id, c.orders[id].Subject)
		}
	}
}

// checkPublishedStatus requires that a confirmation names a higher order if the peer held one for all devices, and names no other.
func (c *checker) checkPublishedStatus(observed event, disk *diskHistory) {
	order := c.orders[observed.Entry.ID]
	for _, id := range observed.OrderIDs {
		if !isHigherOfSubject(c.orders[id], order) {
			c.reportViolation(ruleInForce, observed, "order %.8s is %s by order %.8s, which is not higher", order.ID, observed.Reason, id)
		}
	}
	for id, seenAt := range disk.seenAt {
		other := c.orders[id]
		if observed.Reason == "confirmed" && seenAt < observed.RequestedAt && !c.isUnsealed[id] && len(other.TargetGroups) == 0 && isHigherOfSubject(other, order) {
			c.reportViolation(ruleInForce, observed, "order %.8s is plainly confirmed, although the peer held the higher order %.8s", order.ID, id)
		}
	}
}
