package checkpoint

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
	stateVersion = 1
	// replacementDelay is how long only another device must answer at a witness's address to replace the remembered one.
	replacementDelay = 10 * time.Minute
)

// directory tracks the list of witnesses.
type directory struct {
	// isFresh is false if the addresses, or the links to them, may have changed.
	isFresh bool
	// usesNeighbors means that no witness is configured.
	usesNeighbors bool
	// isListed means that this peer's own address is in its list, so it is a witness of the same peers as the others.
	isListed bool
	// saved holds the remembered certificates, at most MaxWitnessCount, oldest first.
	saved []savedCertificate
	// generation is that of the chain against which the certificates in use were verified.
	generation uint32
}

type savedCertificate struct {
	address netip.AddrPort
	encoded []byte
}

// identity is the device at the address of a witness.
type identity struct {
	// certificate is nil until a device has answered there, in this run or an earlier one.
	certificate *record.Certificate
	// applicant is another valid certificate that came from the address, first at appliedAt.
	applicant *record.Certificate
	appliedAt time.Duration
	// isDoubted means that the latest answer was not signed by either.
	isDoubted bool
}

func isSameDevice(a, b *record.Certificate) bool {
	return a != nil && b != nil && a.LinkKey == b.LinkKey && a.DeviceKey == b.DeviceKey
}

// HandleContactsChanged must follow a change of the configured addresses.
func (s *Service) HandleContactsChanged(now time.Duration) {
	s.directory.isFresh = false
	s.wakeAt(now)
}

// handleContactChange follows the opening or the end of a link, which may lead to a witness.
func (s *Service) handleContactChange(now time.Duration, l *link.Link) {
	isAffected := func(w *stream) bool {
		return w.Link == l || w.Address == l.Address() || w.certificate == nil || isSameDevice(w.certificate, l.Certificate())
	}
	if s.directory.usesNeighbors || slices.ContainsFunc(s.streams, isAffected) {
		s.HandleContactsChanged(now)
	}
}

// refreshStreams keeps one stream for each address of a witness, in a random order.
func (s *Service) refreshStreams(now time.Duration) {
	d := &s.directory
	if d.isFresh {
		return
	}
	var contacts []overlay.Contact
	contacts, d.usesNeighbors = s.config.Witnesses.ListContacts()
	bootstrap, _ := s.config.Overlay.ListContacts()
	d.isFresh, d.isListed = true, slices.ContainsFunc(bootstrap, func(c overlay.Contact) bool { return c.IsOwn })
	s.streams = slices.DeleteFunc(s.streams, func(w *stream) bool {
		return !slices.ContainsFunc(contacts, func(c overlay.Contact) bool { return c.Address == w.Address })
	})
	for _, contact := range contacts {
		index := slices.IndexFunc(s.streams, func(w *stream) bool { return w.Address == contact.Address })
		isNew := index < 0
		if isNew && len(s.streams) == MaxWitnessCount {
			continue
		} else if isNew {
			index = s.config.Random.IntN(len(s.streams) + 1)
			s.streams = slices.Insert(s.streams, index, newStream())
			s.streams[index].certificate = s.loadCertificate(contact.Address)
		}
		w := s.streams[index]
		if contact.Link == nil && w.certificate != nil { // A witness that has moved is still one.
			if l := s.config.Endpoint.FindLink(w.certificate.Serial); l != nil && isSameDevice(l.Certificate(), w.certificate) {
				contact.Link = l
			}
		}
		hasNewLink := contact.Link != nil && contact.Link != w.Link
		if w.Contact = contact; (isNew || hasNewLink) && s.polling.rounds.count > 0 {
			s.scheduleHintedQuery(now, w, 0)
		}
	}
}

// HandleChainChanged stops trusting the witnesses that the chain no longer authorizes.
func (s *Service) HandleChainChanged(now time.Duration) {
	generation := s.config.Chain.Chain().Generation()
	for _, w := range s.streams {
		w.applicant = nil
		if c := w.certificate; c != nil &&
			(s.config.Chain.IsRevoked(c.DeviceKey) || generation != s.directory.generation && !s.isAcceptable(c)) {
			w.certificate = nil
			w.dropAnchor()
		}
	}
	s.directory.generation = generation
	s.wakeAt(now)
}

func (s *Service) isAcceptable(certificate *record.Certificate) bool {
	return certificate.DeviceKey != s.config.Certificate.DeviceKey && s.config.Witnesses.IsPermitted(certificate) &&
		s.config.Chain.VerifyCertificate(certificate) == nil
}

// setApplicant records a valid certificate that is not the remembered one.
func (w *stream) setApplicant(now time.Duration, certificate *record.Certificate) {
	if !isSameDevice(w.applicant, certificate) {
		w.applicant, w.appliedAt = certificate, now
	}
}

// confirmIdentity follows a fresh answer that signer has signed, and reports whether signer is now the witness of w.
func (s *Service) confirmIdentity(now time.Duration, w *stream, signer *record.Certificate) bool {
	if signer != w.certificate {
		if old := w.certificate; old != nil && !s.directory.usesNeighbors && !s.config.Witnesses.HasPins() {
			if now < w.appliedAt+replacementDelay {
				return false
			}
			s.config.Logger.Warn("another device has replaced a witness",
				"address", w.Address, "old_device", old.Name, "device", signer.Name)
		}
		w.dropAnchor()
		s.saveCertificate(w.Address, signer)
		s.feed.isOutdated = true
	}
	w.identity = identity{certificate: signer}
	return true
}

// loadCertificate returns the remembered certificate of an address if it is still acceptable, or else nil.
func (s *Service) loadCertificate(address netip.AddrPort) *record.Certificate {
	for _, saved := range s.directory.saved {
		if saved.address == address {
			if certificate, err := record.DecodeCertificate(saved.encoded); err == nil && s.isAcceptable(certificate) {
				return certificate
			}
		}
	}
	return nil
}

func (s *Service) saveCertificate(address netip.AddrPort, certificate *record.Certificate) {
	d := &s.directory
	if d.usesNeighbors {
		return
	}
	d.saved = slices.DeleteFunc(d.saved, func(saved savedCertificate) bool { return saved.address == address })
	d.saved = append(d.saved[max(0, len(d.saved)+1-MaxWitnessCount):], savedCertificate{address, certificate.Encode()})
	encoded := []byte{stateVersion}
	for _, saved := range d.saved {
		encoded = wire.AppendLengthPrefixed(wire.AppendAddrPort(encoded, saved.address), saved.encoded)
	}
	s.config.SaveState(encoded)
}

func (s *Service) restoreCertificates(encoded []byte) {
	var err error
	if s.directory.saved, err = decodeCertificates(encoded); err != nil {
		s.config.Logger.Warn("saved keys of the witnesses are unreadable; learning them again", "error", err)
	}
	s.directory.generation = s.config.Chain.Chain().Generation()
}

func decodeCertificates(encoded []byte) (saved []savedCertificate, err error) {
	reader := wire.NewReader(encoded)
	if len(encoded) > 0 && reader.Byte() != stateVersion {
		reader.Fail()
	}
	for reader.Len() > 0 && len(saved) < MaxWitnessCount {
		saved = append(saved, savedCertificate{reader.AddrPort(), reader.LengthPrefixed()})
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return saved, nil
}
