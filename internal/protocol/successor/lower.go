package successor

import (
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxLowerCount lower orders are named with a command. Each that is a command names those below it in turn.
	maxLowerCount = 3
	// lowerOrderLifetime is how long a name counts. It outlasts the body of a command and its wait.
	lowerOrderLifetime = time.Minute
	// nameReviewInterval is how often an overdue name is checked, since its link may prove to invent orders later.
	nameReviewInterval = time.Second
	// maxExpulsionCount limits Tracker.expulsions. The oldest is forgotten, so that its names count for a minute again.
	maxExpulsionCount = 16
	// maxLinkLowerCount limits the names of one link whose headers are missing. Further ones are ignored, so their commands do not wait.
	maxLinkLowerCount = 4096
	// The reordering window is reorderingRoundTrips round trips to this peer's relays, up to maxReorderingWindow.
	// journal/reordering-window.md has its gain and its cost.
	reorderingRoundTrips = 2
	maxReorderingWindow  = 250 * time.Millisecond
)

// lowerOrder is a source's claim that an order precedes a command, until the header of that order is verified.
type lowerOrder struct {
	prefix  uint64
	source  *linkState
	namedAt time.Duration
	// soleLink is the link of source, or nil once another has named it too.
	soleLink *link.Link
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

// beginReorderingWindow makes a command wait for a lower order that was published at about the same time. No source can name
// that one, since each relay passes on whichever it gets first.
func (t *Tracker) beginReorderingWindow(now time.Duration, command *pendingHeader) {
	var sum, relayCount time.Duration
	for l := range t.config.Endpoint.Links() {
		if l.GetRemoteAccess().IsRelay {
			sum, relayCount = sum+l.RoundTrip(), relayCount+1
		}
	}
	if sum == 0 {
		return
	} else if t.reorderingWindows == nil {
		t.reorderingWindows = map[uint64]time.Duration{}
	}
	t.reorderingWindows[command.ID.Prefix()] = now + min(reorderingRoundTrips*sum/relayCount, maxReorderingWindow)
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
		names := t.lowerOrders[commandPrefix]
		if index := slices.IndexFunc(names, func(named lowerOrder) bool { return named.prefix == prefix }); index < 0 {
			t.lowerOrders[commandPrefix] = append(names, lowerOrder{prefix, state, now, l})
			state.lowerCount++
		} else if names[index].soleLink != l {
			names[index].soleLink = nil
		}
	}
	t.wakeAt(now + decision.LowerOrderTimeout)
	t.config.FetchLowerOrders(now, l, commandPrefix, prefixes)
}

// IsLowerOrderMissing reports whether a source of a command has named a lower order whose header is unknown,
// or the command is in its reordering window.
func (t *Tracker) IsLowerOrderMissing(id record.OrderID) bool {
	_, isInWindow := t.reorderingWindows[id.Prefix()]
	return isInWindow || slices.ContainsFunc(t.lowerOrders[id.Prefix()], func(named lowerOrder) bool { return !t.IsHeaderKnown(named.prefix) })
}

// expulsion records that this peer has closed the link of a device with open or false names, for its useless traffic.
type expulsion struct {
	serial    uint32
	expiresAt time.Duration
}

func (t *Tracker) recordExpulsion(now time.Duration, l *link.Link, reason link.CloseReason) {
	if reason == link.ReasonOverload || reason == link.ReasonBanned {
		t.expulsions = append(t.expulsions[max(len(t.expulsions)+1-maxExpulsionCount, 0):],
			expulsion{l.Certificate().Serial, now + 2*lowerOrderLifetime})
	}
}

// isLikelyInvented reports whether only one device names or claims an order, and has made false offers or been expelled.
func (t *Tracker) isLikelyInvented(now time.Duration, named lowerOrder) bool {
	l := named.soleLink
	if l == nil {
		return false
	}
	hasFalseOffers, hasOtherClaim := t.config.InspectClaim(now, l, named.prefix)
	isExpelled := slices.ContainsFunc(t.expulsions, func(e expulsion) bool {
		return e.serial == l.Certificate().Serial && now < e.expiresAt
	})
	return (hasFalseOffers || isExpelled) && !hasOtherClaim
}

// expireLowerOrders forgets the names whose headers have arrived, or are overdue. A false name delays a command, so its
// link may name no more. One that is likely invented gets only the time that it would have with a command without a body.
func (t *Tracker) expireLowerOrders(now time.Duration) {
	for _, commandPrefix := range slices.Sorted(maps.Keys(t.lowerOrders)) {
		hasFalseName := false
		t.lowerOrders[commandPrefix] = slices.DeleteFunc(t.lowerOrders[commandPrefix], func(named lowerOrder) bool {
			isKnown, expiresAt := t.IsHeaderKnown(named.prefix), named.namedAt+decision.LowerOrderTimeout
			if now >= expiresAt && !t.isLikelyInvented(now, named) {
				expiresAt = min(named.namedAt+lowerOrderLifetime, now+nameReviewInterval)
			}
			if !isKnown && now < expiresAt {
				t.wakeAt(expiresAt)
				return false
			}
			named.source.lowerCount--
			named.source.hasFalseName, hasFalseName = named.source.hasFalseName || !isKnown, hasFalseName || !isKnown
			return true
		})
		if command, isFound := t.FindHeader(commandPrefix); hasFalseName && isFound {
			t.config.OnSubjectChanged(&command)
		}
	}
	if maps.DeleteFunc(t.lowerOrders, func(_ uint64, named []lowerOrder) bool { return len(named) == 0 }); len(t.lowerOrders) == 0 {
		t.lowerOrders = nil
	}
}
