package witness

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// DirectoryStateName names the saved certificates of the witnesses. Without it, a peer learns them again.
	DirectoryStateName = "witnesses"

	directoryVersion = 1
	// maxUnlistedCount limits the remembered addresses that are not configured now. A configured one is never evicted.
	maxUnlistedCount = 16
)

// directory holds the device that is the witness at each address, oldest first.
type directory []rememberedWitness

type rememberedWitness struct {
	address     netip.AddrPort
	certificate *record.Certificate
	// isExcluded is the verdict of the chain at the latest HandleCertificatesChanged.
	isExcluded bool
	// otherDevice, unless it is nil, has answered at address since the witness last did.
	otherDevice *record.Certificate
}

func (d directory) encode() []byte {
	encoded := []byte{directoryVersion}
	for _, w := range d {
		encoded = wire.AppendLengthPrefixed(wire.AppendAddrPort(encoded, w.address), w.certificate.Encode())
	}
	return encoded
}

func decodeDirectory(encoded []byte) (d directory, err error) {
	reader := wire.NewReader(encoded)
	if len(encoded) > 0 && reader.Byte() != directoryVersion {
		reader.Fail()
	}
	for reader.Len() > 0 {
		address := reader.AddrPort()
		certificate, err := record.DecodeCertificate(reader.LengthPrefixed())
		if err != nil {
			return nil, err
		}
		d = append(d, rememberedWitness{address: address, certificate: certificate})
	}
	return d, reader.Finish()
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

// FindWitness returns the remembered witness at address, or nil if there is none that the chain and the pins still allow.
func (s *Service) FindWitness(address netip.AddrPort) *record.Certificate {
	for _, w := range s.directory {
		if w.address == address && !w.isExcluded && s.IsPermitted(w.certificate) {
			return w.certificate
		}
	}
	return nil
}

// AdmitWitness decides whether a device with a valid certificate, which has answered at the address of a witness, is
// that witness, and if so remembers it. This is the only rule for checkpoints, confirmations, registrations and clocks.
func (s *Service) AdmitWitness(address netip.AddrPort, certificate *record.Certificate) bool {
	remembered := s.FindWitness(address)
	s.setOtherDevice(address, nil)
	switch {
	case !s.IsPermitted(certificate), remembered != nil && !s.HasPins() && !IsSameDevice(remembered, certificate):
		s.setOtherDevice(address, certificate)
		return false
	case remembered == nil || !slices.Equal(remembered.Signature, certificate.Signature):
		s.rememberWitness(address, certificate)
	}
	return true
}

func (s *Service) setOtherDevice(address netip.AddrPort, certificate *record.Certificate) {
	for index := range s.directory {
		if s.directory[index].address == address {
			s.directory[index].otherDevice = certificate
		}
	}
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
			conflicts = append(conflicts, Conflict{w.address, w.certificate.Name, w.otherDevice.Name, s.HasPins()})
		}
	}
	return conflicts
}

func (s *Service) rememberWitness(address netip.AddrPort, certificate *record.Certificate) {
	configured := slices.Concat(s.config.Overlay.ListContacts())
	kept, unlistedCount := directory{{address: address, certificate: certificate}}, 0
	for _, w := range slices.Backward(s.directory) {
		isListed := slices.ContainsFunc(configured, func(c overlay.Contact) bool { return c.Address == w.address })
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

// discardStatements removes the clock sample of a device, its answer to the registration and its confirmations.
func (s *Service) discardStatements(now time.Duration, key linkKey) {
	isOther := func(other linkKey) bool { return other != key }
	s.start.clock.RetainSamples(now, isOther)
	s.start.registrar.RetainAnswers(isOther)
	s.wakeAt(now)
	for _, j := range s.confirmations.jobs {
		j.holders = slices.DeleteFunc(j.holders, func(h *holder) bool { return h.key == key })
	}
}
