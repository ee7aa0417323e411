package decision

// applyFences moves the cursor as every dated fence requires. It is idempotent, so a fence needs no write of its own
// for each subject, and a command that arrives after the fence has the same effect as one that it found.
func (e *evaluation) applyFences() {
	if e.IsCursorVoid && e.Time.IsKnown {
		e.lowerCursor()
	}
	if !e.IsCursorVoid && e.Cursor.Rank.Generation != 0 && e.Fence.Time != Undated && e.Cursor.StartedAt < e.Fence.Time && !e.Fence.IsFirst {
		e.Cursor.Result, e.Cursor.Attempt, e.Cursor.StartedAt = ResultFenced, 1, e.Fence.Time
	}
	if index := findLastIndex(e.Orders, e.isFencedCommand); index >= 0 && e.Orders[index].Rank.IsAbove(e.Cursor.Rank) {
		e.fenceCursorAt(&e.Orders[index])
	}
}

// lowerCursor fences one subject now, and moves its cursor to the highest remaining order below it.
func (e *evaluation) lowerCursor() {
	voidRank := e.Cursor.Rank
	e.Cursor = Cursor{StartedAt: e.Cursor.StartedAt, FenceTime: max(e.Cursor.FenceTime, e.Time.PassedThrough) + 1}
	e.IsCursorVoid = false
	if index := findLastIndex(e.Orders, func(order *Order) bool { return voidRank.IsAbove(order.Rank) }); index >= 0 {
		e.fenceCursorAt(&e.Orders[index])
	}
}

func (e *evaluation) fenceCursorAt(order *Order) {
	e.Cursor.Rank, e.Cursor.IsCommand, e.IsCursorVoid = order.Rank, order.Kind == KindCommand, false
	e.Cursor.Result, e.Cursor.Attempt = ResultFenced, 1
	if e.Fence.Time != Undated {
		e.Cursor.StartedAt = max(e.Cursor.StartedAt, e.Fence.Time)
	}
}

// findFenceTime returns the time of the latest fence that covers the order's subject and targets.
func (e *evaluation) findFenceTime(order *Order) int64 {
	return max(e.Fence.Time, order.Fence.Time, e.Cursor.FenceTime)
}

// isFencedCommand reports whether the order is a command from before a dated fence, which never runs.
func (e *evaluation) isFencedCommand(order *Order) bool {
	fenceTime := e.findFenceTime(order)
	return order.Kind == KindCommand && !e.IncludesFenced && fenceTime != Undated && order.IssuedAt < fenceTime
}

// mayHaveRun reports whether an order above the cursor may have been handed out without a record.
func (e *evaluation) mayHaveRun(order *Order) bool {
	return !e.Fence.IsFirst && order.IssuedAt < e.Fence.Time || !order.Fence.IsFirst && order.IssuedAt < order.Fence.Time ||
		order.IssuedAt < e.Cursor.FenceTime
}
