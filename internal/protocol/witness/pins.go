package witness

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/record"
)

// HasPins reports whether the operator has named the devices that may be witnesses.
func (s *Service) HasPins() bool { return len(s.config.Pins) > 0 }

// IsPermitted reports whether the pins, if there are any, let a device be a witness.
func (s *Service) IsPermitted(certificate *record.Certificate) bool {
	return !s.HasPins() || slices.Contains(s.config.Pins, certificate.ComputeFingerprint())
}

// countRemotePins returns the number of pinned devices other than this one.
func (s *Service) countRemotePins() (count int) {
	for index, pin := range s.config.Pins {
		if pin != s.config.Fingerprint && !slices.Contains(s.config.Pins[:index], pin) {
			count++
		}
	}
	return count
}

// ListContacts returns the addresses of the witnesses, and whether neighbors stand in for them.
func (s *Service) ListContacts() (current []overlay.Contact, usesNeighbors bool) {
	current, entries := s.listCurrentContacts()
	return current, len(entries) == 0
}

// CountWitnesses returns the number of distinct witnesses, including those whose host names have no address.
func (s *Service) CountWitnesses() int { return s.contacts.count() }
