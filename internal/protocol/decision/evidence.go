package decision

// assessEvidence returns the status of an order that the cursor allows.
func (e *evaluation) assessEvidence(index int) Status {
	order := &e.Orders[index]
	canExpire := order.ExpiresAt != 0 && !e.IncludesExpired
	switch {
	case canExpire && e.Time.IsKnown && !e.isBefore(e.convertWallTime(order.ExpiresAt, e.Time.Earliest)):
		return StatusExpired
	case !order.IsComplete:
		return StatusAwaitsBody
	case order.IsSealAwaited:
		return StatusAwaitsSeal
	case e.IsStartAwaited:
		return StatusAwaitsStart
	case canExpire && (!e.Time.IsKnown || !e.isBefore(e.convertWallTime(order.ExpiresAt, e.Time.Latest))):
		return StatusAwaitsTime
	case e.isNew(order):
		return StatusPending
	case order.Kind == KindSetpoint:
		return e.assessEarlierSetpoint(index)
	case !e.Time.IsKnown:
		return StatusAwaitsTime
	case order.IssuedAt > e.Time.PassedThrough:
		return StatusAwaitsIssueTime
	case e.IsFenceOpen || e.findFenceTime(order) == Undated:
		return StatusAwaitsFence
	case !e.IsConfirmed:
		return StatusAwaitsConfirmation
	}
	return StatusPending
}

// isNew reports whether an order was issued after this start and before now, so that no earlier disk can have held it.
func (e *evaluation) isNew(order *Order) bool {
	return e.Time.IsKnown && order.IssuedAt >= max(e.StartedAt, order.Fence.Time, e.Cursor.FenceTime) &&
		!e.isBefore(e.convertWallTime(order.IssuedAt, e.Time.PassedThrough))
}

// assessEarlierSetpoint returns the status of a setpoint that is not new. It waits while a command that a fence would
// cover may be above it.
func (e *evaluation) assessEarlierSetpoint(index int) Status {
	if e.IsFenceOpen && e.PassedRank.IsAbove(e.Orders[index].Rank) {
		return StatusAwaitsFence
	}
	for index++; index < len(e.Orders) && !e.IncludesFenced; index++ {
		if e.findFenceTime(&e.Orders[index]) == Undated {
			return StatusAwaitsTime
		}
	}
	return StatusPending
}
