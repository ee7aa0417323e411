package actuator

import "slices"

// deletedName is a name that was deleted, with its last epoch.
type deletedName struct {
	Name  string `json:"name"`
	Epoch uint64 `json:"epoch"`
}

// recordDeletedName keeps the latest MaxCount deletions.
func (s *Set) recordDeletedName(a *actuator) {
	s.deletedNames = slices.DeleteFunc(s.deletedNames, func(deleted deletedName) bool { return deleted.Name == a.name })
	s.deletedNames = append(s.deletedNames[max(0, len(s.deletedNames)+1-MaxCount):], deletedName{a.name, a.Epoch})
	s.journal.changedKeys.add(journalKey{kind: keyDeletedNames})
}

// HasEndedEpoch reports whether a later opening or a deletion of name has ended epoch. Otherwise an epoch that is not the
// present one was lost with a disk. Epochs of different disks have no order, so a name from a backup has ended none.
func (s *Set) HasEndedEpoch(name string, epoch uint64) bool {
	if a, err := s.findActuator(name, 0); err == nil {
		return a.Epoch > epoch && a.LogEpoch == s.config.LogEpoch
	}
	return slices.ContainsFunc(s.deletedNames, func(deleted deletedName) bool {
		return deleted.Name == name && deleted.Epoch >= epoch
	})
}
