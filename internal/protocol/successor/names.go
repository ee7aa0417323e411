package successor

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// ListNames returns what a broadcast names with an order, for stations that together have targets.
func (t *Tracker) ListNames(now time.Duration, orderPrefix uint64, targets []string) (successors, lowerOrders []uint64) {
	entry, isKnown := t.FindHeader(orderPrefix)
	if !isKnown || !entry.Targets.Matches(targets) {
		return nil, nil
	}
	listPrefixes := func(entries []*orderset.Entry) (prefixes []uint64) {
		for _, named := range entries {
			prefixes = append(prefixes, named.ID.Prefix())
		}
		return prefixes
	}
	higher, isCovered := t.listSuccessors(&entry, targets, func(*orderset.Entry) bool { return true })
	if entry.OneShot && !isCovered {
		lowerOrders = listPrefixes(t.listLowerOrders(now, &entry, targets))
	}
	return listPrefixes(higher), lowerOrders
}

// AddLowerOrders takes the lower orders that a broadcast by the remote end of l has named with a command.
func (t *Tracker) AddLowerOrders(now time.Duration, l *link.Link, commandPrefix uint64, prefixes []uint64) {
	t.addLowerOrders(now, l, commandPrefix, prefixes)
}
