package successor

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// ListNames returns what a broadcast names with an order: all that a link to any of receivers would name, by descending rank.
// It adds the successors for each of sites, which are the targets of the devices to which a receiver relays.
func (t *Tracker) ListNames(
	now time.Duration, orderPrefix uint64, receivers []*record.Certificate, sites [][]string,
) (successors, lowerOrders []uint64) {
	entry, isKnown := t.FindHeader(orderPrefix)
	var higher, lower []*orderset.Entry
	for _, receiver := range receivers {
		targets := receiver.ListTargets()
		if !isKnown || !entry.Targets.Matches(targets) {
			continue
		}
		named, isCovered := t.listSuccessors(&entry, targets, func(*orderset.Entry) bool { return true })
		if higher = append(higher, named...); entry.OneShot && !isCovered {
			lower = append(lower, t.listLowerOrders(now, &entry, targets)...)
		}
	}
	for _, targets := range sites {
		if isKnown && entry.Targets.Matches(targets) {
			named, _ := t.listSuccessors(&entry, targets, func(*orderset.Entry) bool { return true })
			higher = append(higher, named...)
		}
	}
	return listDistinctPrefixes(higher), listDistinctPrefixes(lower)
}

func listDistinctPrefixes(entries []*orderset.Entry) (prefixes []uint64) {
	slices.SortFunc(entries, orderset.CompareRanks)
	for _, entry := range slices.Backward(entries) {
		prefixes = append(prefixes, entry.ID.Prefix())
	}
	return slices.Compact(prefixes)
}

// AwaitsSuccessors reports whether data of an order must wait for the header of one of the successors that were named with it.
func (t *Tracker) AwaitsSuccessors(orderPrefix uint64, successors []uint64) bool {
	return slices.ContainsFunc(successors, func(prefix uint64) bool { return !t.IsHeaderKnown(prefix) }) && !t.IsAlreadySuperseded(orderPrefix)
}

// AddLowerOrders takes the lower orders that a broadcast by the remote end of l has named with a command.
func (t *Tracker) AddLowerOrders(now time.Duration, l *link.Link, commandPrefix uint64, prefixes []uint64) {
	t.addLowerOrders(now, l, commandPrefix, prefixes)
}
