package delivery

import (
	"bytes"
	"cmp"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// everyGroup stands for an order without target groups. No group has this name.
const everyGroup = ""

// Summary holds the newest issue time and the latest order of each subject and target, for a prefix of a log.
type Summary struct {
	lastSequence    uint64
	newestIssuedAt  int64
	latestSequences map[subjectKey]uint64
	discounts       orderset.Discounts
	// subjects also has the abandoned entries.
	subjects map[string]subjectIndex
}

// subjectIndex lists the entries of one subject.
type subjectIndex struct {
	sequences  []uint64
	hasCommand bool
}

func (s *Summary) indexEntry(entry store.Entry) {
	if s.subjects == nil {
		s.subjects = map[string]subjectIndex{}
	}
	index := s.subjects[entry.Subject]
	s.subjects[entry.Subject] = subjectIndex{append(index.sequences, entry.Sequence), index.hasCommand || entry.OneShot}
}

type subjectKey struct{ subject, group string }

// NewSummary summarizes entries, which have the sequence numbers 1 to len(entries), for devices with any targets.
// The result is immutable, so every log that starts with these entries can share it as Config.History.
func NewSummary(entries []store.Entry) *Summary {
	summary := new(Summary)
	getEntry := func(sequence uint64) (store.Entry, bool) { return entries[sequence-1], true }
	for _, entry := range entries {
		summary.indexEntry(entry)
		summary.addEntry(entry, getEntry, func(string) bool { return true })
	}
	return summary
}

func (s *Summary) addEntry(entry store.Entry, getEntry func(uint64) (store.Entry, bool), isTarget func(group string) bool) {
	s.lastSequence, s.newestIssuedAt = entry.Sequence, max(s.newestIssuedAt, s.getEffectiveTime(entry))
	if entry.OneShot || entry.State == store.StateLost {
		return
	}
	groups := entry.TargetGroups
	if len(groups) == 0 {
		groups = []string{everyGroup}
	}
	for _, group := range groups {
		if group != everyGroup && !isTarget(group) {
			continue
		}
		key := subjectKey{entry.Subject, group}
		if sequence, exists := s.latestSequences[key]; exists {
			if latest, _ := getEntry(sequence); s.compareEntries(latest, entry) > 0 {
				continue
			}
		} else if s.latestSequences == nil {
			s.latestSequences = map[subjectKey]uint64{}
		}
		s.latestSequences[key] = entry.Sequence
	}
}

// getEffectiveTime is orderset.Entry.GetEffectiveTime.
func (s *Summary) getEffectiveTime(entry store.Entry) int64 {
	return entry.IssuedAt - s.discounts[entry.ID]
}

// compareEntries orders entries by generation, issue time and ID. Apart from postdated orders, every
// peer does that alike whatever the order of arrival.
func (s *Summary) compareEntries(a, b store.Entry) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(s.getEffectiveTime(a), s.getEffectiveTime(b)),
		cmp.Compare(a.IssuedAt, b.IssuedAt), bytes.Compare(a.ID[:], b.ID[:]))
}
