package successor

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A relay that gets a batch out of order cannot name the commands that it lacks. So a command also waits for the predecessor
// that its author has signed. No link has claimed to hold that order, so offers and comparisons bring it.

// batchSpan exceeds the range of the issue times in one batch.
const batchSpan = 5 * time.Second

// gapKeyPrefix and the ID of a command are the journal key of its gap. The value is the ID prefix of the predecessor.
const gapKeyPrefix = "g/"

// gap is an own command whose signed predecessor was unknown when its header was verified.
type gap struct {
	command           *orderset.Entry
	predecessorPrefix uint64
	// progressAt is the last verification of an own command of its subject that is lower, or may be of its batch.
	progressAt time.Duration
	// outage raises progressAt while no neighbor could supply the predecessor.
	outage outageCheck
}

func (g *gap) getJournalKey() string { return gapKeyPrefix + g.command.ID.String() }

// recordCommand follows the verification of an own command. predecessorPrefix is 0 if it has none.
func (t *Tracker) recordCommand(now time.Duration, command *orderset.Entry, predecessorPrefix uint64) {
	gaps := t.gaps[command.Subject]
	for index := range gaps {
		if waiting := gaps[index].command; orderset.CompareRanks(command, waiting) < 0 || command.IssuedAt < waiting.IssuedAt+batchSpan.Milliseconds() {
			gaps[index].progressAt, gaps[index].outage = now, t.newOutageCheck(now)
		}
	}
	if predecessorPrefix == 0 || t.IsHeaderKnown(predecessorPrefix) {
		return
	}
	added := gap{command, predecessorPrefix, now, t.newOutageCheck(now)}
	t.addGap(added)
	t.config.WriteJournal(nil, wire.JournalWrite{Key: added.getJournalKey(), Value: binary.BigEndian.AppendUint64(nil, predecessorPrefix)})
}

func (t *Tracker) addGap(added gap) {
	if t.gaps == nil {
		t.gaps = map[orderset.Subject][]gap{}
	}
	t.gaps[added.command.Subject] = append(t.gaps[added.command.Subject], added)
}

// restoreGaps must follow restoreHeaders, since only the header of a command may be on disk.
func (t *Tracker) restoreGaps(now time.Duration, journal map[string][]byte) {
	var keys []string
	for key := range journal {
		if strings.HasPrefix(key, gapKeyPrefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		id, _ := hex.DecodeString(strings.TrimPrefix(key, gapKeyPrefix)) // The comparison of the keys detects an invalid ID.
		command, isKnown := t.FindHeader(wire.NewReader(id).Uint64())
		restored := gap{&command, wire.NewReader(journal[key]).Uint64(), now, outageCheck{startedAt: now}}
		if isKnown && restored.getJournalKey() == key {
			t.addGap(restored)
		} else {
			t.config.WriteJournal(nil, wire.JournalWrite{Key: key})
		}
	}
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
		progressAt = wire.Past
	}
	for _, filled := range t.filledGaps {
		if filled.command.Subject == command.Subject && orderset.CompareRanks(filled.command, command) <= 0 {
			progressAt = max(progressAt, filled.progressAt)
		}
	}
	return progressAt
}

// closeGaps forgets the gaps that are filled or overdue. It reports each, since the predecessor may not target this device.
func (t *Tracker) closeGaps(now time.Duration) {
	var closed []gap
	for subject, gaps := range t.gaps {
		t.gaps[subject] = slices.DeleteFunc(gaps, func(g gap) bool {
			if expiresAt := g.progressAt + lowerOrderLifetime; now < expiresAt && !t.IsHeaderKnown(g.predecessorPrefix) {
				t.wakeAt(expiresAt)
				return false
			}
			closed = append(closed, g)
			return true
		})
		if len(t.gaps[subject]) == 0 {
			delete(t.gaps, subject)
		}
	}
	if len(t.gaps) == 0 {
		t.gaps = nil
	}
	slices.SortFunc(closed, func(a, b gap) int { return orderset.CompareRanks(a.command, b.command) })
	for _, g := range closed {
		if t.IsHeaderKnown(g.predecessorPrefix) {
			g.progressAt = now
			t.filledGaps = append(t.filledGaps, g)
		}
		t.config.WriteJournal(nil, wire.JournalWrite{Key: g.getJournalKey()})
		t.config.OnSubjectChanged(g.command)
	}
}

// expireFilledGaps forgets the filled gaps from which no wait counts any more.
func (t *Tracker) expireFilledGaps(now time.Duration) {
	t.filledGaps = slices.DeleteFunc(t.filledGaps, func(g gap) bool { return now >= g.progressAt+decision.LowerOrderTimeout })
	if len(t.filledGaps) == 0 {
		t.filledGaps = nil
	} else {
		t.wakeAt(t.filledGaps[0].progressAt + decision.LowerOrderTimeout)
	}
}
