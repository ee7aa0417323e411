package witness

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/record"
)

// maxUnlistedCount limits the remembered addresses that are not configured now. A configured one is never evicted.
const maxUnlistedCount = 16

// directory holds the device that is the witness at each address, oldest first.
type directory []rememberedWitness

type rememberedWitness struct {
	// address is not valid if enrollment has named the witness for hostName.
	address netip.AddrPort
	// hostName is the configured HOST:PORT that led to address, or "" if that is address itself.
	hostName    string
	certificate *record.Certificate
	// isExcluded is the verdict of the chain at the latest HandleCertificatesChanged.
	isExcluded bool
	// otherDevice, unless it is nil, has answered at otherAddress in place of the witness.
	otherDevice  *record.Certificate
	otherAddress netip.AddrPort
}

func (s *Service) restoreDirectory(encoded []byte) {
	var err error
	if s.directory, err = decodeDirectory(encoded); err != nil {
		s.config.Logger.Warn("saved keys of the witnesses are unreadable; learning them again", "error", err)
	}
}

// IsSameDevice reports whether two certificates have the same keys. Either may be nil.
func IsSameDevice(a, b *record.Certificate) bool {
	return a != nil && b != nil && a.LinkKey == b.LinkKey && a.DeviceKey == b.DeviceKey
}

func (s *Service) isAllowed(w *rememberedWitness) bool {
	return !w.isExcluded && s.IsPermitted(w.certificate)
}

// listExpected returns the entries whose devices are the only witnesses at address. If it returns none, the next device
// to answer there becomes one. A host name that has changed its addresses still stands for its earlier devices, until
// one of them is excluded.
func (s *Service) listExpected(address netip.AddrPort) (expected []*rememberedWitness) {
	hostNames := s.config.Entries.HostNames
	hostName, hasMoved, hasVacancy := hostNames[address], false, false
	for index := range s.directory {
		switch w := &s.directory[index]; {
		case w.address == address && s.isAllowed(w):
			return []*rememberedWitness{w}
		case hostName == "" || w.hostName != hostName:
		case s.isAllowed(w):
			expected, hasMoved = append(expected, w), hasMoved || hostNames[w.address] != hostName
		default:
			hasVacancy = true
		}
	}
	if !hasMoved || hasVacancy {
		return nil
	}
	return expected
}

// FindWitness returns the remembered witness at address, or nil unless the chain and the pins allow exactly one.
func (s *Service) FindWitness(address netip.AddrPort) *record.Certificate {
	expected := s.listExpected(address)
	isOther := func(w *rememberedWitness) bool { return !IsSameDevice(w.certificate, expected[0].certificate) }
	if len(expected) == 0 || slices.ContainsFunc(expected, isOther) {
		return nil
	}
	return expected[len(expected)-1].certificate
}

// AdmitWitness decides whether a device with a valid certificate, which has answered at the address of a witness, is
// that witness, and if so remembers it. This is the only rule for checkpoints, confirmations, registrations and clocks.
func (s *Service) AdmitWitness(address netip.AddrPort, certificate *record.Certificate) bool {
	expected := s.listExpected(address)
	isDevice := func(w *rememberedWitness) bool { return IsSameDevice(w.certificate, certificate) }
	isAdmitted := s.IsPermitted(certificate) && (s.HasPins() || len(expected) == 0 || slices.ContainsFunc(expected, isDevice))
	isSaved := false
	for index := range s.directory {
		w := &s.directory[index]
		if !isAdmitted && (w.address == address || len(expected) > 0 && w == expected[0]) {
			w.otherDevice, w.otherAddress = certificate, address
		} else if w.otherAddress == address {
			w.otherDevice = nil
		}
		isSaved = isSaved || w.address == address && !w.isExcluded && w.hostName == s.config.Entries.HostNames[address] &&
			slices.Equal(w.certificate.Signature, certificate.Signature)
	}
	if isAdmitted && !isSaved {
		s.rememberWitness(address, certificate)
	}
	return isAdmitted
}

// Conflict names two devices that have answered at the address of one witness. Only the operator knows which is right.
type Conflict struct {
	Address                   netip.AddrPort
	RememberedName, OtherName string
	// IsPinned means that the pins name only the remembered device, so its revocation does not admit the other.
	IsPinned bool
}

func (s *Service) listConflicts() (conflicts []Conflict) {
	for _, w := range s.directory {
		isPreferred := s.IsPermitted(w.certificate) && (s.HasPins() || !w.isExcluded)
		if w.otherDevice != nil && isPreferred && !s.config.Chain.IsRevoked(w.otherDevice.DeviceKey) {
			conflicts = append(conflicts, Conflict{w.otherAddress, w.certificate.Name, w.otherDevice.Name, s.HasPins()})
		}
	}
	return conflicts
}

// fillVacancy makes certificate replace one excluded device of a host name, unless it already is a witness of that name.
func (s *Service) fillVacancy(hostName string, certificate *record.Certificate) {
	var replaced *record.Certificate
	for _, w := range s.directory {
		if w.hostName == hostName && !s.isAllowed(&w) {
			replaced = w.certificate
		} else if w.hostName == hostName && IsSameDevice(w.certificate, certificate) {
			return
		}
	}
	for index, w := range s.directory {
		if w.hostName == hostName && !w.address.IsValid() && IsSameDevice(w.certificate, replaced) {
			s.directory[index] = rememberedWitness{hostName: hostName, certificate: certificate}
		}
	}
	s.directory = slices.DeleteFunc(s.directory, func(w rememberedWitness) bool {
		return w.hostName == hostName && !s.isAllowed(&w) && IsSameDevice(w.certificate, replaced)
	})
}

func (s *Service) rememberWitness(address netip.AddrPort, certificate *record.Certificate) {
	configured, hostName := slices.Concat(s.config.Overlay.ListContacts()), s.config.Entries.HostNames[address]
	if hostName != "" {
		s.fillVacancy(hostName, certificate)
	}
	kept, unlistedCount := directory{{address: address, hostName: hostName, certificate: certificate}}, 0
	for _, w := range slices.Backward(s.directory) {
		isListed := !w.address.IsValid() || slices.ContainsFunc(configured, func(c overlay.Contact) bool { return c.Address == w.address })
		if !isListed {
			unlistedCount++
		}
		if w.address != address && (isListed || unlistedCount <= maxUnlistedCount) {
			kept = append(kept, w)
		} else if w.address == address && !IsSameDevice(w.certificate, certificate) {
			s.config.Logger.Warn("another device has replaced a witness", "address", address, "old_device", w.certificate.Name, "device", certificate.Name)
		}
	}
	slices.Reverse(kept)
	s.directory = kept
	s.config.SaveState(DirectoryStateName, kept.encode())
}

// findWitnessLink returns the link to the witness of a configured address, or nil. A witness that has moved is still one,
// unless another device answers at its address and no pin decides between them.
func (s *Service) findWitnessLink(c overlay.Contact) *link.Link {
	remembered := s.FindWitness(c.Address)
	if c.Link != nil && (c.Link.Address() == c.Address || remembered == nil || s.HasPins()) && s.AdmitWitness(c.Address, c.Link.Certificate()) {
		return c.Link
	}
	if remembered != nil && !slices.ContainsFunc(s.listConflicts(), func(conflict Conflict) bool { return conflict.Address == c.Address && !conflict.IsPinned }) {
		l := s.config.Endpoint.FindLink(remembered.Serial)
		if l != nil && l.IsOpen() && IsSameDevice(l.Certificate(), remembered) && !s.config.Chain.IsChainOnly(l) {
			return l
		}
	}
	return nil
}

// HandleCertificatesChanged discards what the witnesses that the chain now excludes have said.
func (s *Service) HandleCertificatesChanged(now time.Duration) {
	s.server.starts.HandleCertificatesChanged()
	for index := range s.directory {
		w := &s.directory[index]
		if w.isExcluded = s.config.Chain.IsExcluded(w.certificate); w.isExcluded {
			s.discardStatements(now, w.certificate.LinkKey)
		}
	}
	for _, w := range s.contacts.list {
		if w.certificate != nil && s.config.Chain.IsExcluded(w.certificate) {
			s.discardStatements(now, w.key)
			address := w.Address
			*w = *newContact()
			w.Address = address
		}
	}
	s.Wake(now)
}

// discardStatements removes the clock sample of a device, its answers to the registration and to the fence, and its confirmations.
func (s *Service) discardStatements(now time.Duration, key linkKey) {
	isOther := func(other linkKey) bool { return other != key }
	s.start.clock.RetainSamples(now, isOther)
	witnesses := s.describeWitnesses(nil)
	s.start.registrar.DiscardWitness(key, fence.CountMajority(witnesses.OmitRevoked().Count))
	s.start.tracker.DiscardWitness(now, key, witnesses)
	s.wakeAt(now)
	for _, j := range s.confirmations.jobs {
		j.holders = slices.DeleteFunc(j.holders, func(h *holder) bool { return h.key == key })
	}
}
