package checkpoint

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// directory tracks the list of witnesses.
type directory struct {
	// isFresh is false if the addresses, or the links to them, may have changed.
	isFresh bool
	// usesNeighbors means that no witness is configured.
	usesNeighbors bool
	// isListed means that this peer's own address is in its list, so it is a witness of the same peers as the others.
	isListed bool
	// generation is that of the chain against which the certificates in use were verified.
	generation uint32
}

// identity is the device at the address of a witness.
type identity struct {
	// certificate is nil until a device has answered there, in this run or an earlier one.
	certificate *record.Certificate
	// applicant is another valid certificate that came from the address.
	applicant *record.Certificate
	// isDoubted means that the latest answer was not signed by either.
	isDoubted bool
}

// HandleContactsChanged must follow a change of the configured addresses.
func (s *Service) HandleContactsChanged(now time.Duration) {
	s.directory.isFresh = false
	s.wakeAt(now)
}

// handleContactChange follows the opening or the end of a link, which may lead to a witness.
func (s *Service) handleContactChange(now time.Duration, l *link.Link) {
	isAffected := func(w *stream) bool {
		return w.Link == l || w.Address == l.Address() || w.certificate == nil || witness.IsSameDevice(w.certificate, l.Certificate())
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
		hasNewLink := contact.Link != nil && contact.Link != w.Link
		// Without an anchor, the witness's proofs are of no use, and its introductions may have gone out while it was down.
		wasMissed := !w.isAnchored && w.failureCount >= introductionCount
		if w.Contact = contact; (isNew || hasNewLink) && (s.polling.rounds.count > 0 || wasMissed) {
			s.scheduleHintedQuery(now, w, 0)
		}
	}
}

// HandleChainChanged stops trusting the witnesses that the chain no longer authorizes.
func (s *Service) HandleChainChanged(now time.Duration) {
	generation := s.config.Chain.Chain().Generation()
	for _, w := range s.streams {
		isInvalid := func(c *record.Certificate) bool {
			return c != nil && (s.config.Chain.IsExcluded(c) || generation != s.directory.generation && !s.isAcceptable(c))
		}
		if isInvalid(w.applicant) {
			w.applicant = nil
		}
		if isInvalid(w.certificate) {
			w.certificate, s.feed.isOutdated = nil, true
			w.forgetResidual()
			w.dropAnchor()
			s.scheduleHintedQuery(now, w, MaxCurrentAge/2) // Its replacement may be running already.
		}
	}
	if s.latest.signer != nil && s.config.Chain.IsExcluded(s.latest.signer) {
		s.latest = evidence{issuedAt: wire.Past}
		for _, w := range s.streams {
			if issuedAt := min(w.getIssueTime(w.satisfied), now); issuedAt > s.latest.issuedAt {
				s.latest = evidence{signer: w.certificate, issuedAt: issuedAt, anchoredAt: w.anchoredAt}
			}
		}
	}
	s.directory.generation = generation
	s.HandleContactsChanged(now)
}

func (s *Service) isAcceptable(certificate *record.Certificate) bool {
	return certificate.DeviceKey != s.config.Certificate.DeviceKey && s.config.Witnesses.IsPermitted(certificate) &&
		s.config.Chain.VerifyCertificate(certificate) == nil
}

// confirmIdentity follows a fresh answer that signer has signed, and reports whether signer is the witness of w.
// l is nil for a signal.
func (s *Service) confirmIdentity(now time.Duration, w *stream, l *link.Link, signer *record.Certificate) bool {
	hasMoved := l != nil && l.Address() != w.Address && signer == w.certificate
	if !s.directory.usesNeighbors && !hasMoved && !s.config.Witnesses.AdmitWitness(w.Address, signer) {
		w.dropAnchor()
		s.HandleContactsChanged(now)
		return false
	}
	if signer != w.certificate {
		w.dropAnchor()
		s.feed.isOutdated = true
	}
	w.identity = identity{certificate: signer}
	return true
}

// loadCertificate returns the remembered certificate of an address if it is known to be acceptable, or else nil.
func (s *Service) loadCertificate(address netip.AddrPort) *record.Certificate {
	if certificate := s.config.Witnesses.FindWitness(address); certificate != nil && s.isAcceptable(certificate) {
		return certificate
	}
	return nil
}
