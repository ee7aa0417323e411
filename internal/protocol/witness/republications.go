package witness

import (
	"bytes"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// republicationsStateName holds the IDs of the orders that were published when the log already had them, and have not spread yet.
// They keep their sequence numbers, so the position in PublicationsStateName cannot cover them.
const republicationsStateName = "republications"

type republications struct {
	ids   []record.OrderID
	saved []byte
}

// AddRepublication is AddPublication for a pruned or damaged order that was published here and stored again.
func (s *Service) AddRepublication(now time.Duration, id record.OrderID) {
	j := s.findJob(record.Hash(id))
	if j == nil {
		j = s.addJob(now, record.Hash(id))
	}
	j.isPublication, j.wasConfirmed, j.holders = true, false, nil
	s.republications.addID(id)
}

func (r *republications) addID(id record.OrderID) {
	if !slices.Contains(r.ids, id) {
		r.ids = append(r.ids, id)
	}
}

func (s *Service) restoreRepublications(now time.Duration, saved []byte) {
	s.republications.saved = saved
	for ; len(saved) >= len(record.OrderID{}); saved = saved[len(record.OrderID{}):] {
		if id := record.OrderID(saved); s.config.OrderSet.IsStored(id) {
			s.AddRepublication(now, id)
			s.findJob(record.Hash(id)).isRestored = true
		}
	}
}

func (s *Service) saveRepublications() {
	r := &s.republications
	r.ids = slices.DeleteFunc(r.ids, func(id record.OrderID) bool { return s.findJob(record.Hash(id)) == nil })
	var encoded []byte
	for _, id := range r.ids {
		encoded = append(encoded, id[:]...)
	}
	if !bytes.Equal(encoded, r.saved) {
		r.saved = encoded
		s.config.SaveState(republicationsStateName, encoded)
	}
}
