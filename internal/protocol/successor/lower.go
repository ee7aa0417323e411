package successor

import (
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxLowerCount lower orders are named with a command. Each that is a command names those below it in turn.
	maxLowerCount = 3
	// lowerOrderLifetime is how long a name counts. It outlasts the body of a command and its wait.
	lowerOrderLifetime = time.Minute
	// maxLinkLowerCount limits the names of one link whose headers are missing. Further ones are ignored, so their commands do not wait.
	maxLinkLowerCount = 4096
	// reorderTime is how long a delayed command waits for lower orders that no source has named.
	reorderTime = time.Second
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
	knownTime, isTimeKnown := t.config.GetKnownTime(now)
	isExpired := func(entry *orderset.Entry) bool {
		return isTimeKnown && entry.ExpiresAt != 0 && entry.ExpiresAt <= knownTime
	}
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
		if len(named) < maxLowerCount && !isCovered && !entry.Tombstone && entry.IsReadable() && !isExpired(entry) &&
			(!entry.OneShot || entry.IssuedAt >= orders.WindowStart()) {
			named = append(named, entry)
		}
	}
	return named
}

// addLowerOrders makes a command wait for the orders that l has named with it, unless its wait may have ended.
func (t *Tracker) addLowerOrders(now time.Duration, l *link.Link, commandPrefix uint64, prefixes []uint64) {
	command := t.pending.byPrefix[commandPrefix]
	if command == nil || !command.OneShot || !command.isOwn {
		return
	}
	// The command also waits for the body of a known header, so that must not stay behind a backlog.
	prefixes = slices.DeleteFunc(prefixes, func(prefix uint64) bool {
		header := t.pending.byPrefix[prefix]
		return t.IsHeaderKnown(prefix) && (header == nil || header.Subject != command.Subject || !t.isHeaderOnly(header))
	})
	state := t.links.Add(l)
	if len(prefixes) == 0 || state.hasFalseName || state.lowerCount >= maxLinkLowerCount {
		return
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
	t.config.FetchLowerOrders(now, l, commandPrefix, prefixes)
}

type delayedCommand struct {
	prefix uint64
	endsAt time.Duration
}

// holdDelayedCommand makes a command that an outage has delayed wait for the orders that were delayed with it. Its source
// may be catching up too, newest first, and cannot name an order that it lacks.
func (t *Tracker) holdDelayedCommand(now time.Duration, header *pendingHeader) {
	if prefix := header.ID.Prefix(); header.OneShot && header.isOwn && t.config.IsDelayed(now, prefix) {
		t.delayedCommands = append(t.delayedCommands, delayedCommand{prefix, now + reorderTime})
	}
}

func (t *Tracker) releaseDelayedCommands(now time.Duration) {
	for len(t.delayedCommands) > 0 {
		command := t.delayedCommands[0]
		if now < command.endsAt {
			t.wakeAt(command.endsAt)
			return
		}
		t.delayedCommands = t.delayedCommands[1:]
		if entry, isKnown := t.FindHeader(command.prefix); isKnown {
			t.config.OnSubjectChanged(&entry)
		}
	}
	t.delayedCommands = nil
}

// IsLowerOrderMissing reports whether a source of a command has named a lower order whose header is unknown,
// or may have been unable to name one.
func (t *Tracker) IsLowerOrderMissing(id record.OrderID) bool {
	return slices.ContainsFunc(t.lowerOrders[id.Prefix()], func(named lowerOrder) bool { return !t.IsHeaderKnown(named.prefix) }) ||
		slices.ContainsFunc(t.delayedCommands, func(command delayedCommand) bool { return command.prefix == id.Prefix() })
}

// expireLowerOrders forgets the names whose headers have arrived, or are overdue. A false name delays a command, so its
// link may name no more.
func (t *Tracker) expireLowerOrders(now time.Duration) {
	for commandPrefix, named := range t.lowerOrders {
		t.lowerOrders[commandPrefix] = slices.DeleteFunc(named, func(named lowerOrder) bool {
			isKnown := t.IsHeaderKnown(named.prefix)
			if !isKnown && now < named.expiresAt {
				t.wakeAt(named.expiresAt)
				return false
			}
			named.source.lowerCount--
			named.source.hasFalseName = named.source.hasFalseName || !isKnown
			return true
		})
	}
	if maps.DeleteFunc(t.lowerOrders, func(_ uint64, named []lowerOrder) bool { return len(named) == 0 }); len(t.lowerOrders) == 0 {
		t.lowerOrders = nil
	}
}
