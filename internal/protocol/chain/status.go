package chain

import (
	"errors"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// Status describes the chain that a peer really holds.
type Status struct {
	Generation uint32
	HeadHash   record.Hash
	// IsComparing is true while delivery waits for the heads of neighbors, or for a new chain to be saved.
	IsComparing bool
	// Fork is the fork alarm, or nil.
	Fork *Fork
	// MissingPageCount pages are being fetched.
	MissingPageCount int
	// UnsealedOrders are held here but missed their seal, so other peers refuse them until a supplement
	// adopts them. The newest record.MaxListLength are listed.
	UnsealedOrders []record.OrderID
	// Reports describe unsealed orders that other devices hold.
	Reports []Report
	// RevokedDevices and AdoptedOrders are what the next rotation must carry over.
	RevokedDevices []record.DeviceKey
	AdoptedOrders  []record.OrderID
	// UncommittedRevocationCount devices were revoked in an earlier generation, but the rotation omitted
	// them. They stay revoked here; peers that missed the revocation need a new one.
	UncommittedRevocationCount int
	// ReadmittedDevices were revoked on a branch that a pin has left, and are not known to be revoked on this one.
	ReadmittedDevices []record.DeviceKey
	// CertificateError says why other peers refuse this device, or is nil.
	CertificateError error
	// SaveError is the failure of the latest state write, or nil.
	SaveError error
}

// unsealedCache is valid until the chain, a seal or the supplements change: the order set admits no new unsealed order.
type unsealedCache struct {
	isValid bool
	// ids are inside the retention window, and expired precede it.
	ids     []record.OrderID
	expired []orderset.Entry
}

func (s *Synchronizer) invalidateUnsealedOrders() {
	s.unsealed = unsealedCache{}
	s.scheduleReportRefresh()
}

// Status returns the current status.
func (s *Synchronizer) Status() Status {
	status := Status{
		Generation: s.GetSavedChain().Generation(), HeadHash: s.GetSavedChain().HeadHash(), IsComparing: s.IsDeliveryHeld() && !s.forks.isUndecided(),
		UnsealedOrders: s.listNewestUnsealedOrders(record.MaxListLength), Reports: s.listReports(), AdoptedOrders: s.amendments.listAdoptedOrders(), SaveError: s.saver.failure,
	}
	status.ReadmittedDevices = s.listReadmittedDevices()
	if s.forks.alarm != nil {
		status.Fork = new(*s.forks.alarm)
	}
	for _, set := range s.sets {
		isPrefetching := s.isPrefetching(set)
		for pageIndex, isNeeded := range set.isNeeded {
			if isNeeded || isPrefetching && set.pages[pageIndex] == nil {
				status.MissingPageCount++
			}
		}
	}
	for _, key := range listPageValues(s.amendments.revoked.keys) {
		if status.RevokedDevices = append(status.RevokedDevices, key); s.isUncommitted(key) {
			status.UncommittedRevocationCount++
		}
	}
	if err := s.checkCertificate(s.config.Certificate, skipSignature, s.lookUp); !errors.Is(err, errIssuedPagePending) {
		status.CertificateError = err
	}
	return status
}

// HasForkAlarm reports whether Status.Fork is set.
func (s *Synchronizer) HasForkAlarm() bool { return s.forks.alarm != nil }

// HasUnsealedOrders reports whether Status.UnsealedOrders is not empty.
func (s *Synchronizer) HasUnsealedOrders() bool { return len(s.ListUnsealedOrders()) > 0 }

// GetRemoteGeneration returns the generation that l claims to use, or 0 if its head is not in this peer's chain.
func (s *Synchronizer) GetRemoteGeneration(l *link.Link) uint32 {
	if state := s.links.Get(l); state != nil && state.head.isIn(s.chain) {
		return state.head.Generation
	}
	return 0
}

// GetRemoteSavedGeneration is GetRemoteGeneration without the rotations that l has failed to save. It is a lower bound.
func (s *Synchronizer) GetRemoteSavedGeneration(l *link.Link) uint32 {
	generation := s.GetRemoteGeneration(l)
	if generation == 0 {
		return 0
	}
	if unsavedCount := uint32(s.links.Get(l).head.unsavedCount); unsavedCount < min(generation, maxUnsavedCount) {
		return generation - unsavedCount
	}
	return 1
}

func (s *Synchronizer) isUncommitted(key record.DeviceKey) bool {
	if set := s.findSet(s.chain.Head(), record.SetRevokedDevices); set != nil && set.search(record.SetEntry{Value: key}) != entryAbsent {
		return false
	}
	return s.amendments.findRevocation(key) == nil
}

func (s *Synchronizer) listNewestUnsealedOrders(maxCount int) []record.OrderID {
	ids := s.ListUnsealedOrders()
	return ids[:min(len(ids), maxCount)]
}

// ListUnsealedOrders returns the held orders that missed their seal, newest first: those in the retention window, and
// older ones that would be heads which this peer keeps. The caller must not modify them.
func (s *Synchronizer) ListUnsealedOrders() []record.OrderID {
	if s.chain.Generation() > 1 && !s.unsealed.isValid {
		s.unsealed = s.findUnsealedOrders()
	}
	ids := slices.Clip(s.unsealed.ids)
	for _, entry := range s.unsealed.expired {
		if s.config.Index.IsHead(&entry, s.getKeptScope(), orderset.AnyTime, s.GetValidity) {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

func (s *Synchronizer) findUnsealedOrders() unsealedCache {
	cache, windowStart := unsealedCache{isValid: true}, s.getWindowStart()
	for entry := range s.config.Index.Descending(orderset.Range{From: orderset.Key{IssuedAt: windowStart}, To: orderset.MaxKey}) {
		if s.IsUnlisted(entry) {
			cache.ids = append(cache.ids, entry.ID)
		}
	}
	for _, entry := range slices.Backward(s.config.Index.ListHeads(s.getKeptScope(), orderset.AnyTime, nil)) {
		if entry.IssuedAt < windowStart && s.GetValidity(entry) == orderset.Invalid {
			cache.expired = append(cache.expired, *entry)
		}
	}
	return cache
}

func (s *Synchronizer) getKeptScope() orderset.Scope {
	if s.getScope != nil {
		return s.getScope()
	}
	return orderset.Scope{Targets: s.config.Certificate.ListTargets(), IsAll: s.config.Certificate.Operator}
}

// SetKeptScope supplies the scope of the heads that the peer keeps. The default depends only on its certificate.
func (s *Synchronizer) SetKeptScope(getScope func() orderset.Scope) { s.getScope = getScope }
