package successor

import (
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

const (
	// maxLowerCount lower orders are named with a command. Each that is a command names those below it in turn.
	maxLowerCount = 3
	// lowerOrderLifetime is how long a name counts. It outlasts the body of a command and its wait.
	lowerOrderLifetime = time.Minute
	// overdueNameMemory limits how long a name whose header never comes counts against its link. That order may have been pruned.
	overdueNameMemory = time.Hour
	// maxLinkLowerCount limits the names of one link whose headers are missing. The commands of further ones wait as long as they may.
	maxLinkLowerCount = 4096
	// The reordering window is reorderingRoundTrips round trips to this peer's relays, up to maxReorderingWindow.
	// journal/reordering-window.md has its gain and its cost.
	reorderingRoundTrips = 2
	maxReorderingWindow  = 250 * time.Millisecond
)

// lowerOrder is a source's claim that an order precedes a command, until the header of that order is verified.
type lowerOrder struct {
	prefix    uint64
	source    *linkState
	expiresAt time.Duration
}

// listLowerOrders returns the highest orders below command that a device with targets would run first, and that this peer can serve.
func (t *Tracker) listLowerOrders(now time.Duration, command *orderset.Entry, targets []string) []*orderset.Entry {
	orders := t.config.OrderSet
	// A command can outlast many that have expired above it.
	const maxExaminedCount = 64
	lower := orders.Index().ListLower(command, targets, maxExaminedCount, orders.GetValidity)
	for entry := range t.IterateSubject(command.Subject) {
		if entry.Targets.Matches(targets) && orderset.CompareRanks(entry, command) < 0 {
			lower = append(lower, entry)
		}
	}
	slices.SortFunc(lower, orderset.CompareRanks)
	var named, setpoints []*orderset.Entry
	for _, entry := range slices.Backward(lower) {
		isCovered := slices.ContainsFunc(setpoints, func(setpoint *orderset.Entry) bool { return setpoint.Covers(entry) })
		if !entry.OneShot {
			setpoints = append(setpoints, entry)
		}
		if len(named) < maxLowerCount && !isCovered && !entry.Tombstone && entry.IsReadable() && !t.isExpired(now, entry) &&
			(!entry.OneShot || entry.IssuedAt >= orders.WindowStart()) {
			named = append(named, entry)
		}
	}
	return named
}

// beginReorderingWindow makes a command wait for a lower order that was published at about the same time. No source can name
// that one, since each relay passes on whichever it gets first.
func (t *Tracker) beginReorderingWindow(now time.Duration, command *pendingHeader) {
	var sum, relayCount time.Duration
	for l := range t.config.Endpoint.Links() {
		if l.GetRemoteAccess().IsRelay {
			sum, relayCount = sum+l.RoundTrip(), relayCount+1
		}
	}
	if sum > 0 {
		t.extendReorderingWindow(command.ID.Prefix(), now+min(reorderingRoundTrips*sum/relayCount, maxReorderingWindow))
	}
}

func (t *Tracker) extendReorderingWindow(commandPrefix uint64, endsAt time.Duration) {
	if t.reorderingWindows == nil {
		t.reorderingWindows = map[uint64]time.Duration{}
	}
	t.reorderingWindows[commandPrefix] = max(t.reorderingWindows[commandPrefix], endsAt)
	t.wakeAt(endsAt)
}

func (t *Tracker) endReorderingWindows(now time.Duration) {
	for _, prefix := range slices.Sorted(maps.Keys(t.reorderingWindows)) {
		if endsAt := t.reorderingWindows[prefix]; now < endsAt {
			t.wakeAt(endsAt)
			continue
		}
		delete(t.reorderingWindows, prefix)
		if command, isFound := t.FindHeader(prefix); isFound {
			t.config.OnSubjectChanged(&command)
		}
	}
	if len(t.reorderingWindows) == 0 {
		t.reorderingWindows = nil
	}
}

// addLowerOrders makes a command wait for the orders that l has named with it, unless its wait may have ended.
func (t *Tracker) addLowerOrders(now time.Duration, l *link.Link, commandPrefix uint64, prefixes []uint64) {
	if !t.IsHeaderKnown(commandPrefix) {
		t.postponeName(now, l, commandPrefix, prefixes)
	} else if awaited := t.awaitLowerOrders(now, l, commandPrefix, prefixes); len(awaited) > 0 {
		t.config.FetchLowerOrders(now, l, commandPrefix, awaited)
	}
}

// awaitLowerOrders is addLowerOrders for a known command. It returns the orders that must be fetched.
func (t *Tracker) awaitLowerOrders(now time.Duration, l *link.Link, commandPrefix uint64, prefixes []uint64) []uint64 {
	command := t.pending.byPrefix[commandPrefix]
	if command == nil || !command.OneShot || !command.isOwn {
		return nil
	}
	// The command also waits for the body of a known header, so that must not stay behind a backlog.
	prefixes = slices.DeleteFunc(prefixes, func(prefix uint64) bool {
		header := t.pending.byPrefix[prefix]
		return t.IsHeaderKnown(prefix) && (header == nil || header.Subject != command.Subject || !t.isHeaderOnly(header))
	})
	state := t.links.Add(l)
	if len(prefixes) == 0 || t.hasFalseName(now, state) {
		return nil
	} else if state.lowerCount >= maxLinkLowerCount {
		t.extendReorderingWindow(commandPrefix, now+lowerOrderLifetime)
		return nil
	}
	if t.lowerOrders == nil {
		t.lowerOrders = map[uint64][]lowerOrder{}
	}
	for _, prefix := range prefixes {
		if !slices.ContainsFunc(t.lowerOrders[commandPrefix], func(named lowerOrder) bool { return named.prefix == prefix }) {
			t.lowerOrders[commandPrefix] = append(t.lowerOrders[commandPrefix], lowerOrder{prefix, state, now + lowerOrderLifetime})
			state.lowerCount++
		}
	}
	t.wakeAt(now + lowerOrderLifetime)
	return prefixes
}

// IsLowerOrderMissing reports whether a source of a command has named a lower order whose header is unknown,
// or the command is in its reordering window.
func (t *Tracker) IsLowerOrderMissing(command *orderset.Entry) bool {
	_, isInWindow := t.reorderingWindows[command.ID.Prefix()]
	return isInWindow ||
		slices.ContainsFunc(t.lowerOrders[command.ID.Prefix()], func(named lowerOrder) bool { return !t.IsHeaderKnown(named.prefix) })
}

// hasFalseName reports whether the header of an overdue name is still unknown. A false name delays a command, so its link
// may name no more. A header that is only late proves the name.
func (t *Tracker) hasFalseName(now time.Duration, state *linkState) bool {
	if state.overdueNames = slices.DeleteFunc(state.overdueNames, t.IsHeaderKnown); now >= state.overdueUntil {
		state.overdueNames = nil
	}
	return len(state.overdueNames) > 0
}

// expireLowerOrders forgets the names whose headers have arrived, or are overdue.
func (t *Tracker) expireLowerOrders(now time.Duration) {
	for commandPrefix, named := range t.lowerOrders {
		t.lowerOrders[commandPrefix] = slices.DeleteFunc(named, func(named lowerOrder) bool {
			isKnown := t.IsHeaderKnown(named.prefix)
			if !isKnown && now < named.expiresAt {
				t.wakeAt(named.expiresAt)
				return false
			}
			if named.source.lowerCount--; !isKnown {
				named.source.overdueNames, named.source.overdueUntil = append(named.source.overdueNames, named.prefix), now+overdueNameMemory
			}
			return true
		})
	}
	if maps.DeleteFunc(t.lowerOrders, func(_ uint64, named []lowerOrder) bool { return len(named) == 0 }); len(t.lowerOrders) == 0 {
		t.lowerOrders = nil
	}
}
