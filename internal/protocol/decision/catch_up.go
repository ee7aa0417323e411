package decision

import "time"

// CatchUp describes the limited wait in which a device may lack successors that the network holds. The zero value is no wait.
type CatchUp struct {
	// BeganAt is the monotonic time at which a start, an outage, or a longer wait for the witnesses has ended.
	BeganAt time.Duration
	// AwaitsNeighbors means that the neighbors may have orders which the device lacks.
	// AwaitsCheckpoint means that no witness has shown that it has none.
	AwaitsNeighbors, AwaitsCheckpoint bool
	// AdoptionAt, unless it is 0, is the monotonic time at which orders may have been adopted. No checkpoint has followed.
	AdoptionAt time.Duration
}

// IsAwaited reports whether c may hold an order.
func (c *CatchUp) IsAwaited() bool {
	return c.AwaitsNeighbors || c.AwaitsCheckpoint || c.AdoptionAt != 0
}

// awaitsSuccessors reports whether what the device knows about the successors of order may be outdated.
func (e *evaluation) awaitsSuccessors(order *Order) bool {
	catchUp := &e.CatchUp
	switch {
	case order.IsAdopted && catchUp.AdoptionAt != 0 && order.CompletedAt <= catchUp.AdoptionAt: // A supplement names none.
		return true
	case order.CompletedAt < catchUp.BeganAt:
		return catchUp.AwaitsNeighbors || catchUp.AwaitsCheckpoint
	}
	// Its source has named those that it holds, but may lag itself unless the order is new.
	isNew := order.IsLive || e.Time.IsKnown && e.convertWallTime(order.IssuedAt, e.Time.Latest) >= catchUp.BeganAt
	return catchUp.AwaitsCheckpoint && !isNew
}
