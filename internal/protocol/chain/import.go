package chain

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Import is what a neighbor would supply of the chain. A peer cannot rebuild a rotation's file, since it releases old pages.
type Import struct {
	Chain *record.Chain
	// Pages has the pages of any rotations. One to which none commits is ignored.
	Pages []record.Page
	// Amendments has the encoded revocations and supplements of the head of Chain.
	Amendments [][]byte
}

// Import accepts imported from a local user, or changes nothing. It is durable and in force once IsSaved reports true.
func (s *Synchronizer) Import(now time.Duration, imported *Import) error {
	s.now = now
	switch tip, err := s.getTip(), s.CheckConfirmed(now); {
	case err != nil:
		return err
	case s.saving != nil:
		return ErrChainInDoubt
	case imported.Chain.Generation() < tip.Generation() && tip.Contains(imported.Chain.Generation(), imported.Chain.HeadHash()):
		return fmt.Errorf("the bundle is stale: it ends at generation %d, and this peer has %d; pack a new one", imported.Chain.Generation(), tip.Generation())
	case !imported.Chain.Contains(tip.Generation(), tip.HeadHash()):
		return fmt.Errorf("the bundle is of another network or branch: %w", s.examineBranch(now, imported.Chain))
	}
	if err := imported.checkCounts(); err != nil {
		return err
	}
	verified := new(amendmentSet)
	for _, encoded := range imported.Amendments {
		amendment, err := record.DecodeAmendment(s.chain.NetworkID(), encoded)
		if err != nil {
			return err
		} else if verified.containsID(amendment.ID()) {
			continue
		} else if err := verified.checkCapacity(amendment, receivedLimitFactor); err != nil {
			return err
		} else if err := imported.Chain.VerifyAmendment(amendment, s.config.VerifySignature); err != nil {
			return err
		}
		verified.add(amendment)
	}
	defer s.update(now)
	s.importPages(imported)
	isLonger := imported.Chain.Generation() > s.chain.Generation()
	for _, held := range verified.current {
		if isLonger { // As in publishRotation, they reach the disk before the chain.
			s.amendments.incoming = append(s.amendments.incoming, held.SignedAmendment)
			s.saveAmendments()
		} else if _, err := s.acceptAmendment(held.Encode(), false); err != nil {
			return err
		}
	}
	if isLonger {
		s.saveChain(imported.Chain)
	}
	return nil
}

// checkCounts bounds the work of an import, during which the peer does nothing else.
func (i *Import) checkCounts() error {
	maxPageCount := record.MaxPageCount // A source may hold those of a rotation that it has not saved yet.
	for _, generation := range i.Chain.ListGenerations()[1:] {
		for _, set := range generation.Rotation.ListSets() {
			maxPageCount += len(set)
		}
	}
	if maxCount := receivedLimitFactor * maxAmendmentCount; len(i.Pages) > maxPageCount || len(i.Amendments) > maxCount {
		return fmt.Errorf("the bundle has %d pages and %d revocations and supplements, limits %d and %d; pack a new one", len(i.Pages), len(i.Amendments), maxPageCount, maxCount)
	}
	return nil
}

// examineBranch raises the fork alarm for the first rotation of other that contradicts the tip. It always returns an error.
func (s *Synchronizer) examineBranch(now time.Duration, other *record.Chain) error {
	tip := s.getTip()
	index := slices.IndexFunc(other.ListGenerations(), func(generation *record.Generation) bool { return !tip.Contains(generation.Number, generation.Hash) })
	if index <= 0 {
		return fmt.Errorf("its chain lacks this peer's generation %d, %s", tip.Generation(), tip.HeadHash())
	}
	rotation, err := record.DecodeRotation(tip.NetworkID(), other.ListGenerations()[index].Encode())
	if err != nil {
		return err
	}
	defer s.update(now)
	return s.examineFork(rotation, s.config.VerifySignature, "")
}

func (s *Synchronizer) importPages(imported *Import) {
	pages := map[record.Hash]record.Page{}
	for _, page := range imported.Pages {
		pages[sha256.Sum256(page)] = page
	}
	for _, generation := range imported.Chain.ListGenerations()[1:] {
		for index, descriptors := range generation.Rotation.ListSets() {
			set, isChanged := s.findSet(generation, index), false
			for pageIndex, descriptor := range descriptors {
				if page := pages[descriptor.Hash]; page != nil {
					if set == nil {
						set = s.addSet(generation, index)
					}
					set.neededUntil = s.now + oldSealTimeout // The orders follow, and a head may be older than the window.
					isChanged = set.pages[pageIndex] == nil && set.store(pageIndex, page, s.config.Intern) == nil || isChanged
				}
			}
			if !isChanged {
				continue
			} else if s.saveSet(set); generation.Number <= s.chain.Generation() {
				s.applyPages(set)
			}
		}
	}
}
