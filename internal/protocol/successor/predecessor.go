package successor

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A relay that gets a batch out of order cannot name the commands that it lacks. So a command also waits for the predecessor
// that its author has signed. No link has claimed to hold that order, so offers and comparisons bring it.

// batchSpan exceeds the range of the issue times in one batch.
const batchSpan = 5 * time.Second

// gap is an own command whose signed predecessor was unknown when its header was verified.
type gap struct {
	command           *orderset.Entry
	predecessorPrefix uint64
	// progressAt is the last verification of an own command of its subject that is lower, or may be of its batch.
	progressAt time.Duration
}

// recordCommand follows the verification of an own command. predecessorPrefix is 0 if it has none.
func (t *Tracker) recordCommand(now time.Duration, command *orderset.Entry, predecessorPrefix uint64) {
	gaps := t.gaps[command.Subject]
	for index := range gaps {
		if waiting := gaps[index].command; orderset.CompareRanks(command, waiting) < 0 || command.IssuedAt < waiting.IssuedAt+batchSpan.Milliseconds() {
			gaps[index].progressAt = now
		}
	}
	if predecessorPrefix == 0 || t.IsHeaderKnown(predecessorPrefix) {
		return
	} else if t.gaps == nil {
		t.gaps = map[orderset.Subject][]gap{}
	}
	t.gaps[command.Subject] = append(gaps, gap{command, predecessorPrefix, now})
}

func (t *Tracker) isPredecessorMissing(command *orderset.Entry) bool {
	return slices.ContainsFunc(t.gaps[command.Subject], func(g gap) bool {
		return g.command.ID == command.ID && !t.IsHeaderKnown(g.predecessorPrefix)
	})
}

// getGapProgressTime returns when the lowest gap at or below command last had progress, or wire.Past. The wait of command
// counts from then, since a slow link needs longer than one wait for a batch. Orders that are issued later do not extend it.
func (t *Tracker) getGapProgressTime(command *orderset.Entry) time.Duration {
	progressAt := wire.Never
	for _, g := range t.gaps[command.Subject] {
		if orderset.CompareRanks(g.command, command) <= 0 {
			progressAt = min(progressAt, g.progressAt)
		}
	}
	if progressAt == wire.Never {
		return wire.Past
	}
	return progressAt
}

// closeGaps forgets the gaps that are filled or overdue. It reports each, since the predecessor may not target this device.
func (t *Tracker) closeGaps(now time.Duration) {
	var commands []*orderset.Entry
	for subject, gaps := range t.gaps {
		t.gaps[subject] = slices.DeleteFunc(gaps, func(g gap) bool {
			if expiresAt := g.progressAt + lowerOrderLifetime; now < expiresAt && !t.IsHeaderKnown(g.predecessorPrefix) {
				t.wakeAt(expiresAt)
				return false
			}
			commands = append(commands, g.command)
			return true
		})
		if len(t.gaps[subject]) == 0 {
			delete(t.gaps, subject)
		}
	}
	if len(t.gaps) == 0 {
		t.gaps = nil
	}
	slices.SortFunc(commands, orderset.CompareRanks)
	for _, command := range commands {
		t.config.OnSubjectChanged(command)
	}
}
