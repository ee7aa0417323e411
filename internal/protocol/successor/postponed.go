package successor

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// maxPostponedNameCount limits Tracker.postponedNames, and maxLinkPostponedNameCount the share of one link.
const maxPostponedNameCount, maxLinkPostponedNameCount = 256, 64

// postponedName has the lower orders that source has named with an envelope which cannot be verified yet, as before its rotation arrives.
type postponedName struct {
	source        *link.Link
	commandPrefix uint64
	prefixes      []uint64
	expiresAt     time.Duration
	// isApplied means that the command waits for prefixes, which have yet to be fetched.
	isApplied bool
}

func (t *Tracker) postponeName(now time.Duration, l *link.Link, commandPrefix uint64, prefixes []uint64) {
	t.removePostponedName(l, commandPrefix)
	t.postponedNames = slices.DeleteFunc(t.postponedNames, func(name postponedName) bool { return now >= name.expiresAt })
	linkCount := 0
	for _, name := range t.postponedNames {
		if name.source == l {
			linkCount++
		}
	}
	if linkCount < maxLinkPostponedNameCount && len(t.postponedNames) < maxPostponedNameCount {
		t.postponedNames = append(t.postponedNames, postponedName{l, commandPrefix, slices.Clone(prefixes), now + lowerOrderLifetime, false})
	}
}

func (t *Tracker) removePostponedName(l *link.Link, commandPrefix uint64) {
	t.postponedNames = slices.DeleteFunc(t.postponedNames, func(name postponedName) bool {
		return name.source == l && name.commandPrefix == commandPrefix
	})
}

// applyPostponedNames makes a command wait as soon as its header is verified. That happens within a call of the transfer,
// so the next HandleTimer fetches the lower orders.
func (t *Tracker) applyPostponedNames(now time.Duration, commandPrefix uint64) {
	for index := range t.postponedNames {
		if name := &t.postponedNames[index]; name.commandPrefix == commandPrefix && now < name.expiresAt && name.source.IsOpen() {
			name.prefixes, name.isApplied = t.awaitLowerOrders(now, name.source, commandPrefix, name.prefixes), true
		}
	}
}

// fetchPostponedNames also forgets the names that are no longer needed.
func (t *Tracker) fetchPostponedNames(now time.Duration) {
	names := t.postponedNames
	t.postponedNames = nil
	for _, name := range names {
		switch {
		case !name.source.IsOpen():
		case name.isApplied && len(name.prefixes) > 0:
			t.config.FetchLowerOrders(now, name.source, name.commandPrefix, name.prefixes)
		case now < name.expiresAt && !t.IsHeaderKnown(name.commandPrefix):
			t.postponedNames = append(t.postponedNames, name)
		}
	}
}
