package chain

import (
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// ListSealPages returns the seal pages that this peer holds, for an audit.
// CheckSealed adds those that it can rebuild from the index.
func (s *Synchronizer) ListSealPages() []record.Page { return s.listHeldPages(true) }

// ListDevicePages returns the pages of retirements and of revoked devices that this peer holds.
func (s *Synchronizer) ListDevicePages() []record.Page { return s.listHeldPages(false) }

func (s *Synchronizer) listHeldPages(isSeal bool) (pages []record.Page) {
	for _, set := range s.sets {
		for _, page := range set.pages {
			if (set.index == record.SetSeal) == isSeal && page != nil {
				pages = append(pages, page)
			}
		}
	}
	return pages
}

// ListAmendments returns the revocations and supplements of the current generation, for an audit.
func (s *Synchronizer) ListAmendments() (amendments []*record.SignedAmendment) {
	for _, held := range s.amendments.current {
		amendments = append(amendments, held.SignedAmendment)
	}
	return amendments
}

// AssessForAudit describes an order in the log of an earlier generation. isSealed means that this peer has found it listed.
// isBackdated means that its age does not explain its absence from the seal, which lists the heads of any age.
func (s *Synchronizer) AssessForAudit(id record.OrderID) (isSealed, isBackdated bool) {
	entry, isKnown := s.config.Index.Find(id)
	if !isKnown || entry.Generation >= s.chain.Generation() {
		return false, false
	}
	validity, windowStart := s.GetValidity(&entry), s.computeSealWindowStart(entry.Generation+1)
	isBackdated = validity == orderset.Invalid && s.config.Index.IsHead(&entry, orderset.AllTargets, windowStart, s.GetValidity)
	return validity == orderset.Valid && !s.IsUnlisted(&entry), isBackdated || s.upgrade.backdated.Contains(id)
}
