package chain

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Anyone who knows the genesis record can make a certificate with an unknown issuer, so few are admitted.
// The limits apply to each direction, so that inbound handshakes cannot keep a stale peer's own dials from the chain.
const (
	maxChainOnlyLinks     = 2
	unknownIssuerInterval = 5 * time.Second
)

// A retired enrollment key can still mint certificates, each of which costs a page to refute.
const (
	maxInboundProvisionalLinks = 64
	// A leaf fetches pages for inboundPageBurst callers at once, and then for one in each inboundPageInterval.
	inboundPageBurst    = 4
	inboundPageInterval = time.Minute
)

// pageWaitTimeout bounds IsPageAwaited. A slow gateway can need minutes for the pages of all its neighbors.
// The waits of successive hops overlap, because the rotation itself awaits no page.
const pageWaitTimeout = 10 * time.Second

var (
	// ErrRevoked means that the administrators have revoked the device's key.
	ErrRevoked = errors.New("device is revoked")
	// ErrNotIssued means that the certificate's enrollment key was retired, and the rotation does not list it.
	ErrNotIssued = errors.New("certificate is not among those that its retired enrollment key issued")

	errIssuedPagePending = errors.New("the page that lists the certificate has not arrived yet")
)

type unknownIssuerLimit struct {
	inboundBudget, outboundBudget, pageBudget wire.Budget
	// A handshake with an unverified certificate can complete until unverifiedUntil. If the chain changes
	// before then, its issuer may be known by the time it does, so signatures are checked until recheckUntil.
	unverifiedUntil, recheckUntil time.Duration
}

func newUnknownIssuerLimit() unknownIssuerLimit {
	budget := wire.NewBudget(1/unknownIssuerInterval.Seconds(), maxChainOnlyLinks)
	return unknownIssuerLimit{inboundBudget: budget, outboundBudget: budget, pageBudget: wire.NewBudget(1/inboundPageInterval.Seconds(), inboundPageBurst)}
}

func (u *unknownIssuerLimit) noteChainChange(now time.Duration) {
	if now < u.unverifiedUntil {
		u.recheckUntil = u.unverifiedUntil
	}
}

// AuthorizeCertificate decides whether a handshake may continue. It admits a few certificates that only
// a longer chain could verify; see IsChainOnly. isInitiator is set if this peer dialed.
func (s *Synchronizer) AuthorizeCertificate(now time.Duration, certificate *record.Certificate, isInitiator bool) error {
	s.now = now
	err := s.checkCertificate(certificate, s.config.VerifySignature, (*pageSet).search)
	chainOnlyCount, provisionalCount := s.countUnverifiedLinks(isInitiator)
	switch {
	case errors.Is(err, errIssuedPagePending):
		if isInitiator || provisionalCount < maxInboundProvisionalLinks && (!s.config.IsLeaf() || s.unknownPeers.pageBudget.Take(now, 1)) {
			return nil
		}
		return err
	case !needsLongerChain(err):
		return err
	}
	budget := &s.unknownPeers.inboundBudget
	if isInitiator {
		budget = &s.unknownPeers.outboundBudget
	}
	if chainOnlyCount >= maxChainOnlyLinks || !budget.Take(now, 1) {
		return err
	}
	s.unknownPeers.unverifiedUntil = now + handshakeLifetime
	return nil
}

func (s *Synchronizer) countUnverifiedLinks(isInitiator bool) (chainOnlyCount, provisionalCount int) {
	for l, state := range s.active.All() {
		switch {
		case l.IsInitiator() != isInitiator:
		case state.isChainOnly:
			chainOnlyCount++
		case state.isProvisional:
			provisionalCount++
		}
	}
	return chainOnlyCount, provisionalCount
}

func needsLongerChain(err error) bool {
	return errors.Is(err, record.ErrUnknownIssuer) || errors.Is(err, record.ErrSerialOutOfRange)
}

// VerifyCertificate checks a certificate that did not come from a handshake, such as one in a receipt.
func (s *Synchronizer) VerifyCertificate(certificate *record.Certificate) error {
	return s.checkCertificate(certificate, s.config.VerifySignature, s.lookUp)
}

// IsExcluded reports whether the administrators have since excluded a certificate that was once valid.
func (s *Synchronizer) IsExcluded(certificate *record.Certificate) bool {
	err := s.checkCertificate(certificate, skipSignature, s.lookUp)
	return errors.Is(err, ErrRevoked) || errors.Is(err, ErrNotIssued) || errors.Is(err, record.ErrSerialOutOfRange)
}

// checkCertificate applies every rule, cheapest first.
func (s *Synchronizer) checkCertificate(certificate *record.Certificate, verify record.SignatureVerifier, search setSearch) error {
	if s.IsRevoked(certificate.DeviceKey) {
		return fmt.Errorf("%w: %q, key %s", ErrRevoked, certificate.Name, certificate.DeviceKey)
	}
	if err := s.chain.VerifyCertificate(certificate, verify); err != nil {
		return err
	}
	set := s.findRetirementSet(certificate.Issuer)
	if set == nil {
		return nil
	}
	switch search(set, certificate.SetEntry(s.chain.NetworkID())) {
	case entryAbsent:
		return fmt.Errorf("%w: %q, serial %d", ErrNotIssued, certificate.Name, certificate.Serial)
	case entryPending:
		return errIssuedPagePending
	}
	return nil
}

// admitLink repeats the checks of the handshake, since the chain may have changed, and closes l if they fail.
func (s *Synchronizer) admitLink(l *link.Link, state *linkState) bool {
	verify := skipSignature
	if s.now < s.unknownPeers.recheckUntil {
		verify = s.config.VerifySignature
	}
	switch err := s.checkCertificate(l.Certificate(), verify, s.lookUp); {
	case err == nil:
	case errors.Is(err, errIssuedPagePending):
		state.isProvisional = true
	case needsLongerChain(err) && state.head.Generation > s.chain.Generation():
		state.isChainOnly = true
	default:
		s.links.Delete(l)
		s.active.Delete(l)
		l.Close(link.ReasonRevoked)
	}
	return l.IsOpen()
}

// recheckCertificates closes the links whose certificates are no longer valid. A link that was open
// before its issuer was retired keeps supplying orders until the page arrives; see IsPageAwaited.
func (s *Synchronizer) recheckCertificates() {
	s.scheduleReportRefresh()
	s.activateAllLinks()
	for l, state := range s.links.All() {
		if state.isChainOnly {
			continue
		}
		switch err := s.checkCertificate(l.Certificate(), skipSignature, s.lookUp); {
		case errors.Is(err, errIssuedPagePending):
			if !state.isProvisional && state.pageTimeoutAt == 0 {
				s.beginPageWait(state)
			}
		case err == nil && state.pageTimeoutAt != 0:
			state.pageTimeoutAt = 0
			s.updatePageWait(l, state)
		case err == nil && state.isProvisional && l.IsOpen():
			state.isProvisional = false
			state.noteClaim(s.now)
			s.config.OnVerified(s.now, l)
		case err != nil:
			s.config.Logger.Info("closing the link of an invalid certificate", "device", l.Certificate().Name, "error", err)
			s.sendRevocation(l)
			l.Close(link.ReasonRevoked)
		}
	}
	if s.config.OnCertificatesChanged != nil {
		s.config.OnCertificatesChanged(s.now)
	}
}

func (s *Synchronizer) hasJustReturned() bool {
	return s.now < s.comparison.linkedAt+2*maxComparisonTimeout
}

// updateCurrency sets hasCurrentChain once the witnesses have confirmed the adopted head, and no link claims another.
func (s *Synchronizer) updateCurrency() {
	c := &s.comparison
	if c.isActive || !c.isConfirmed {
		s.hasCurrentChain = false
		return
	}
	if s.hasCurrentChain || !s.hasJustReturned() || s.staged != nil {
		return
	}
	for _, state := range s.active.All() {
		if !state.head.isIn(s.chain) {
			return
		}
	}
	s.hasCurrentChain = !slices.ContainsFunc(s.config.GetWitnessContact(c.startedAt).Links, func(l *link.Link) bool {
		state := s.links.Get(l)
		return state != nil && state.headStatedAt < c.startedAt
	})
}

// beginPageWait sets no timeout at a peer that has just returned, if the retirement may be older than its links.
func (s *Synchronizer) beginPageWait(state *linkState) {
	state.awaitsPage, state.pageTimeoutAt = true, wire.Never
	if s.hasCurrentChain || !s.hasJustReturned() {
		state.pageTimeoutAt = s.now + pageWaitTimeout
		s.scheduleAt(state.pageTimeoutAt)
	}
}

func (s *Synchronizer) updatePageWait(l *link.Link, state *linkState) {
	if state.awaitsPage && (state.pageTimeoutAt == 0 || s.isDue(state.pageTimeoutAt)) {
		state.awaitsPage = false
		s.config.OnPageWaitEnded(s.now, l)
	}
}

// IsPageAwaited reports whether the issuer of l's certificate was retired while l was open, and the page that must list
// it is missing, up to a timeout. l may then supply orders, but must get none. Config.OnPageWaitEnded follows, or l is closed.
func (s *Synchronizer) IsPageAwaited(l *link.Link) bool {
	state := s.links.Get(l)
	return state != nil && state.awaitsPage
}
