package actuator

import (
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// History is what an earlier release has recorded about the orders that a consumer could get.
type History struct {
	// FormerTargets, unless it is nil, are those under which the cursors were reached. The first start fences the change.
	FormerTargets []string
	// UnrecordedBefore, unless it is 0, is the issue time before which an order may have run on a disk that was lost.
	UnrecordedBefore int64
}

// EncodeWithHistory is Encode for an actuator that does not simply adopt the device's groups.
func (s *Snapshot) EncodeWithHistory(history History) []wire.JournalWrite {
	stored := definition{Options: s.Options, Epoch: s.Epoch}
	if history.FormerTargets != nil {
		stored.View = view{Subjects: s.Options.Subjects, Targets: history.FormerTargets}
	}
	if history.UnrecordedBefore != 0 {
		stored.PastViews = []view{{EndedAt: history.UnrecordedBefore}} // It selects no order, so its fence covers each.
	}
	writes, definitionKey := s.Encode(), journalKey{kind: keyDefinition, name: s.Name}.String()
	for index := range writes {
		if writes[index].Key == definitionKey {
			writes[index].Value = stored.encode()
		}
	}
	return writes
}

// EncodeFloorAbove returns the floor that keeps the order of subject with rank, and every lower one, from running after a fence.
func EncodeFloorAbove(subject string, rank record.Rank) wire.JournalWrite {
	hash, floor := hashSubject(subject), record.Rank{Generation: rank.Generation, Version: rank.Version + 1}
	return wire.JournalWrite{Key: journalKey{kind: keyFloor, hash: hash}.String(), Value: appendFloor(nil, hash, floor)}
}
