package heads

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// An order that a seal omits is no head, and no peer accepts it any more. But a lost disk may have run it, so a witness lists it
// for a fence, and the station verifies only its header. No issue time excludes it, since a setpoint can run before that.

// includesUnsealed reports whether s is the scope of a fence.
func (s Scope) includesUnsealed() bool { return s.Before != 0 && !s.IsBeforeOnly }

func (c *Comparer) isUnsealed(scope Scope, head *Head) bool {
	return scope.includesUnsealed() && c.config.Chain.IsUnlisted(head.toEntry())
}

// verifyUnsealed reports whether the header of head is verified, and otherwise requests it.
func (c *Comparer) verifyUnsealed(now time.Duration, l *link.Link, head *Head) bool {
	entry, isKnown := c.config.Successors.FindHeader(head.Rank.ID.Prefix())
	if !isKnown {
		c.config.Successors.RequestHeader(now, l, head.Rank.ID.Prefix())
	} else if c.config.Chain.IsUnlisted(&entry) && entry.Targets.Matches(c.config.Targets) {
		c.config.OnUnsealed(now, &entry)
	}
	return isKnown
}
