package inforce

import (
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// listPredecessors returns the orders that a bundle needs besides packed. It returns none of omitted as a predecessor.
//
// A command waits for its chain of signed predecessors, whatever their targets, and a cut-off station has no other source.
// That station relays them, so successors has the setpoints and tombstones in force that may supersede one of them.
func (l *Log) listPredecessors(packed, omitted []*Order) (predecessors, successors []*Order) {
	subjects, isPacked, isOmitted := map[string]bool{}, map[record.OrderID]bool{}, map[record.OrderID]bool{}
	for _, order := range packed {
		if isPacked[order.Rank.ID] = true; order.IsOneShot && !order.IsExpired {
			subjects[order.Subject] = true
		}
	}
	for _, order := range omitted {
		isOmitted[order.Rank.ID] = true
	}
	windowStart := l.snapshot.GetWindowStart()
	for _, group := range GroupBySubject(l.ListOrders(subjects)) {
		isAwaited, isHead := l.findAwaitedOrders(group, isPacked), map[*Order]bool{}
		for _, head := range SelectHeads(group, nil) {
			isHead[head.Order] = true
		}
		var addedTargets targetUnion
		for _, order := range slices.Backward(group) {
			switch _, mayOverlap, _ := addedTargets.compareTargets(order.Targets); {
			case isPacked[order.Rank.ID]:
				continue
			case mayOverlap && isHead[order] && !order.IsOneShot:
				successors = append(successors, order)
			case isAwaited[order] && order.IssuedAt >= windowStart && !isOmitted[order.Rank.ID] && !l.IsUnsealed(order):
				predecessors = append(predecessors, order)
			default:
				continue
			}
			addedTargets.addTargets(order.Targets)
		}
	}
	return predecessors, successors
}

// findAwaitedOrders takes the orders of one subject by descending rank. It follows the chain of each packed, unexpired command
// down to its floor: the rank of the highest packed setpoint or tombstone for all its targets, below which no station waits.
func (l *Log) findAwaitedOrders(group []*Order, isPacked map[record.OrderID]bool) map[*Order]bool {
	setpoints := slices.DeleteFunc(slices.Clone(group), func(order *Order) bool { return order.IsOneShot || !isPacked[order.Rank.ID] })
	isAwaited, floorsByPrefix := map[*Order]bool{}, map[uint64]record.Rank{}
	lowerFloor := func(prefix uint64, floor record.Rank) {
		if current, isSet := floorsByPrefix[prefix]; !isSet || current.IsAbove(floor) {
			floorsByPrefix[prefix] = floor
		}
	}
	for _, order := range group {
		if order.IsOneShot && !order.IsExpired && isPacked[order.Rank.ID] {
			lowerFloor(order.Rank.ID.Prefix(), findFloor(order, setpoints))
		}
		floor, isInChain := floorsByPrefix[order.Rank.ID.Prefix()]
		if isAwaited[order] = isInChain; !isInChain || !order.Rank.IsAbove(floor) {
			continue
		}
		// PackBundle reads the order again, and handles the error.
		if _, file, err := l.snapshot.ReadOrder(order.Rank.ID); err == nil && file.Header().Predecessor != 0 {
			lowerFloor(file.Header().Predecessor, floor)
		}
	}
	return isAwaited
}

// findFloor returns the rank of the first of setpoints that includes the targets of command, or the zero rank.
func findFloor(command *Order, setpoints []*Order) record.Rank {
	for _, setpoint := range setpoints {
		if NewAudience(setpoint.Targets, nil).Includes(command.Targets) {
			return setpoint.Rank
		}
	}
	return record.Rank{}
}
