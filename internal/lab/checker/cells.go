package checker

import "time"

// listCellArrivals returns what falls due at any station of a peer's cell, or nil for a peer with a link of its own.
// It overwrites the evaluator's state of the current peer.
func (e *evaluator) listCellArrivals(peerIndex int) []queueArrival {
	cell := e.plan.Peers[peerIndex].Cell
	if !cell.HasStation(peerIndex) {
		return nil
	}
	if e.cell == cell {
		return e.cellArrivals
	}
	e.cell, e.cellArrivals = cell, nil
	type dueOrder struct {
		orderIndex int
		at         time.Duration
	}
	isListed := map[dueOrder]bool{}
	for station := cell.FirstStation; station < cell.EndStation; station++ {
		for _, disk := range e.listDisks(station) {
			e.collectProgress(station, disk)
			e.collectObligations(station, disk)
			for _, o := range e.obligations {
				for _, window := range o.windows {
					if due := (dueOrder{o.orderIndex, window.Start}); !isListed[due] {
						isListed[due] = true
						e.cellArrivals = append(e.cellArrivals, queueArrival{orderIndex: o.orderIndex, at: window.Start, isOwn: o.isOwnOnLink})
					}
				}
			}
		}
	}
	return e.cellArrivals
}
