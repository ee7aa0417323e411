package chain

import "marrowbasin.example/quorumcast/record"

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

// IsBackdated reports whether the order precedes the seal of its generation, and arrived after that rotation.
func (s *Synchronizer) IsBackdated(id record.OrderID) bool { return s.upgrade.backdated.Contains(id) }
