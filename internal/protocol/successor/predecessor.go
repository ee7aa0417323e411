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
	gaps, outage := t.gaps[command.Subject], t.newOutageCheck(now)
	for index := range gaps {
		if waiting := gaps[index].command; orderset.CompareRanks(command, waiting) < 0 || command.IssuedAt < waiting.IssuedAt+batchSpan.Milliseconds() {
			gaps[index].progressAt, gaps[index].outage, t.progress = now, outage, nil
		}
	}
	if predecessorPrefix == 0 || t.IsHeaderKnown(predecessorPrefix) {
		return
	}
	added := gap{command, predecessorPrefix, now, outage}
	t.addGap(added)
	t.config.WriteJournal(nil, wire.JournalWrite{Key: added.getJournalKey(), Value: binary.BigEndian.AppendUint64(nil, predecessorPrefix)})
}

func (t *Tracker) addGap(added gap) {
	if t.gaps == nil {
		t.gaps = map[orderset.Subject][]gap{}
	}
	t.gaps[added.command.Subject], t.progress = append(t.gaps[added.command.Subject], added), nil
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

// closeGaps forgets the gaps that are filled or overdue. It reports each, since the predecessor may not target this device.
func (t *Tracker) closeGaps(now time.Duration) {
	var closed []gap
	for subject, gaps := range t.gaps {
		t.gaps[subject] = slices.DeleteFunc(gaps, func(g gap) bool {
			if expiresAt := g.progressAt + lowerOrderLifetime; now < expiresAt && !t.IsHeaderKnown(g.predecessorPrefix) {
				t.wakeAt(expiresAt)
				return false
			}
			closed, t.progress = append(closed, g), nil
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
			t.filledGaps, t.progress = append(t.filledGaps, g), nil
		}
		t.config.WriteJournal(nil, wire.JournalWrite{Key: g.getJournalKey()})
		t.config.OnSubjectChanged(g.command)
	}
}

// expireFilledGaps forgets the filled gaps from which no wait counts any more.
func (t *Tracker) expireFilledGaps(now time.Duration) {
	t.filledGaps = slices.DeleteFunc(t.filledGaps, func(g gap) bool { return now >= g.progressAt+decision.LowerOrderTimeout })
	if t.progress = nil; len(t.filledGaps) == 0 {
		t.filledGaps = nil
	} else {
		t.wakeAt(t.filledGaps[0].progressAt + decision.LowerOrderTimeout)
	}
}
