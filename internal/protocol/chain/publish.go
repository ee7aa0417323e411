package chain

import (
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// ErrChainInDoubt means that the peer is still comparing or saving its chain. The caller retries.
var ErrChainInDoubt = errors.New("the peer has not confirmed its chain yet")

// IsTemporary reports whether a record that was refused with err may be accepted once this peer has
// fetched more of the chain.
func IsTemporary(err error) bool {
	return errors.Is(err, record.ErrUnknownGeneration) || errors.Is(err, orderset.ErrSealPending) || errors.Is(err, ErrChainInDoubt)
}

// Publish accepts a rotation, revocation or supplement from a local user. The record is durable and in
// force once IsSaved reports true.
func (s *Synchronizer) Publish(now time.Duration, file *record.File) (isDuplicate bool, err error) {
	s.now = now
	if s.forks.isUndecided() {
		return false, s.forks.alarm.toError()
	}
	if s.IsDeliveryHeld() {
		return false, ErrChainInDoubt
	}
	encoded, err := s.chain.VerifyFile(file, s.config.VerifySignature)
	if err != nil {
		return false, err
	}
	defer s.update(now)
	if file.Rotation() != nil {
		return s.publishRotation(file, encoded)
	}
	adoptedCount := len(s.amendments.listAdoptedOrders()) + len(file.Amendment().AdoptedOrders)
	if amendment, err := record.DecodeAmendment(file.NetworkID(), encoded); err == nil && !s.amendments.containsID(amendment.ID()) && adoptedCount > record.MaxListLength {
		return false, fmt.Errorf("%w: %d adopted orders, limit %d; publish a rotation, which carries them over", ErrAmendmentLimit, adoptedCount, record.MaxListLength)
	}
	return s.acceptAmendment(encoded, skipSignature)
}

// HoldsRecord reports whether the rotation with its seal pages, the revocation or the supplement with id is on disk.
func (s *Synchronizer) HoldsRecord(id record.Hash) bool {
	if s.amendments.containsID(id) {
		return !s.saver.isPending(amendmentStateName)
	}
	for _, generation := range s.chain.ListGenerations()[1:] {
		if generation.Hash == id {
			seal := s.findSet(generation, record.SetSeal) // nil if it is empty or precedes the retention window
			return seal == nil || !seal.hasNeededPage() && !s.saver.isPending(seal.getStateName())
		}
	}
	return false
}

// publishRotation queues the pages before the chain, because no other peer may be able to supply them.
// Publishing a known rotation again restores its pages.
func (s *Synchronizer) publishRotation(file *record.File, encoded []byte) (isDuplicate bool, err error) {
	rotation, err := record.DecodeRotation(file.NetworkID(), encoded)
	if err != nil {
		return false, err
	}
	if err := s.applyRotation(rotation, skipSignature, ""); err != nil {
		return false, err
	}
	isDuplicate, s.commitAt = s.staged == nil, s.now
	generation := s.getTip().At(rotation.Number)
	for index, pages := range file.Pages() {
		if len(pages) == 0 {
			continue
		}
		set := s.findSet(generation, index)
		if set == nil {
			set = s.addSet(generation, index)
		}
		for pageIndex, page := range pages {
			if err := set.store(pageIndex, page, s.config.Intern); err != nil {
				return false, err
			}
		}
		if set.isDurable = true; isDuplicate {
			s.applyPages(set)
		} else {
			s.saveSet(set)
		}
	}
	return isDuplicate, nil
}
