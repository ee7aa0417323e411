package chain

import (
	"errors"
	"fmt"
	"slices"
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

// ErrStrandsOrders means that a rotation omits orders that this peer holds, so peers that lack them would refuse them.
var ErrStrandsOrders = errors.New("the rotation would strand orders")

// ErrOmitsRevocations means that a rotation omits revoked devices, so peers that missed their revocation would admit them.
var ErrOmitsRevocations = errors.New("the rotation would drop revocations")

// RotationOptions decides the fate of the held orders that a published rotation omits.
type RotationOptions struct {
	// Supplements holds supplements and revocations of the incoming generation, which take effect together with the rotation.
	Supplements []*record.File
	// AbandonsOrders accepts the rotation although Supplements do not adopt all those orders.
	AbandonsOrders bool
}

// Publish accepts a rotation, revocation or supplement from a local user. options applies only to a rotation.
// The record is durable and in force once IsSaved reports true.
func (s *Synchronizer) Publish(now time.Duration, file *record.File, options RotationOptions) (isDuplicate bool, err error) {
	s.now = now
	if err := s.CheckConfirmed(now); err != nil {
		return false, err
	}
	encoded, err := s.chain.VerifyFile(file, s.config.VerifySignature)
	if errors.Is(err, record.ErrUnknownGeneration) && file.Type() == record.TypeSupplement {
		return false, fmt.Errorf("%w; publish it in one command with its rotation", err)
	} else if err != nil {
		return false, err
	}
	defer s.update(now)
	switch rotation := file.Rotation(); {
	case rotation == nil:
		return s.acceptAmendment(encoded, true)
	case rotation.Number > s.chain.Generation():
		return false, s.publishRotation(file, encoded, options)
	}
	err = s.republishRotation(file, encoded, options.Supplements)
	return err == nil, err
}

// HoldsRecord reports whether the rotation with all its pages, the revocation or the supplement with id is on disk.
func (s *Synchronizer) HoldsRecord(id record.Hash) bool {
	if s.amendments.containsID(id) {
		return !s.saver.isPending(amendmentStateName)
	}
	isRotation := func(generation *record.Generation) bool { return generation.Hash == id }
	return slices.ContainsFunc(s.chain.ListGenerations()[1:], isRotation) && !s.IsChainUnsaved() && !slices.ContainsFunc(s.sets, func(set *pageSet) bool {
		// No peer fetches the seal pages before its retention window.
		lacksPages := set.hasNeededPage() || set.index != record.SetSeal && !set.isComplete()
		return set.hash == id && (lacksPages || s.isSetUnsaved(set))
	})
}

// CountPageBytes returns the size of the pages in use of the rotation with id, or 0 for another record.
func (s *Synchronizer) CountPageBytes(id record.Hash) (byteCount int) {
	for _, set := range s.sets {
		if set.hash == id {
			byteCount += set.descriptors.Count() * len(record.Hash{})
		}
	}
	return byteCount
}

// publishRotation queues the pages and supplements before the chain, because no other peer may be able to supply them.
func (s *Synchronizer) publishRotation(file *record.File, encoded []byte, options RotationOptions) error {
	extended, err := s.chain.Extend(s.config.Intern(encoded), skipSignature)
	if err != nil {
		return err
	}
	supplements, err := s.verifySupplements(extended, options.Supplements)
	if err != nil {
		return err
	}
	if omitted := s.listOmittedRevocations(file, supplements); len(omitted) > 0 {
		return fmt.Errorf("%w: it omits %d revoked device keys, such as %s, so peers that are offline would admit them; "+
			"revoke them again with 'quorumcast revocation create --rotation' and publish both in one command",
			ErrOmitsRevocations, len(omitted), omitted[0])
	}
	if omitted := s.listOmittedAdoptions(file, extended, supplements); len(omitted) > 0 && !options.AbandonsOrders {
		return fmt.Errorf("%w: it omits %d that a supplement has adopted, such as %s; "+
			"adopt their files again with 'quorumcast supplement create --rotation' and publish both in one command, or add --abandon-orders",
			ErrStrandsOrders, len(omitted), omitted[0])
	}
	if stranded := slices.DeleteFunc(s.ListStrandedOrders(file), supplements.adopts); len(stranded) > 0 {
		if !options.AbandonsOrders {
			return fmt.Errorf("%w: it omits %d that this peer holds, such as %s, so peers that lack them would refuse them; "+
				"draft their adoption with 'quorumcast supplement create --rotation' and publish both in one command, or add --abandon-orders",
				ErrStrandsOrders, len(stranded), stranded[0])
		}
		s.config.Logger.Warn("the published rotation abandons orders", "order_count", len(stranded), "newest_order_id", stranded[0])
	}
	if err := s.storePublishedPages(extended.Head(), file); err != nil {
		return err
	}
	for _, held := range supplements.current {
		s.amendments.incoming = append(s.amendments.incoming, held.SignedAmendment)
		s.saveAmendments()
	}
	s.saveChain(extended)
	return nil
}

// listOmittedRevocations returns the revoked keys that neither the rotation in file nor incoming names.
func (s *Synchronizer) listOmittedRevocations(file *record.File, incoming *amendmentSet) (keys []record.DeviceKey) {
	for _, key := range listPageValues(s.amendments.revoked.keys) {
		if !containsValue(file.Pages()[record.SetRevokedDevices], key) && incoming.findRevocation(key) == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// listOmittedAdoptions returns the adopted orders that are not in this peer's retention window, and that neither the
// rotation in file, which ends extended, nor incoming lists. It accepts the omissions of a rotation whose list is full.
func (s *Synchronizer) listOmittedAdoptions(file *record.File, extended *record.Chain, incoming *amendmentSet) []record.OrderID {
	if len(file.Rotation().AdoptedOrders) == record.MaxListLength {
		return nil
	}
	return slices.DeleteFunc(s.amendments.listAdoptedOrders(), func(id record.OrderID) bool {
		entry, isHeld := s.config.Index.Find(id)
		return isHeld && entry.IssuedAt >= s.getWindowStart() ||
			extended.IsAdopted(id) || incoming.adopts(id) || containsValue(file.Pages()[record.SetSeal], id)
	})
}

func containsValue(pages []record.Page, value [32]byte) bool {
	return slices.ContainsFunc(pages, func(page record.Page) bool { return page.Contains(value) })
}

func (s *Synchronizer) verifySupplements(chain *record.Chain, files []*record.File) (*amendmentSet, error) {
	supplements := new(amendmentSet)
	for _, file := range files {
		if file.Type() != record.TypeSupplement && file.Type() != record.TypeRevocation || file.Generation() != chain.Generation() {
			return nil, fmt.Errorf("record %s is a %s of generation %d, expected a supplement or revocation of generation %d", file.ID(), file.Type(), file.Generation(), chain.Generation())
		}
		encoded, err := chain.VerifyFile(file, s.config.VerifySignature)
		if err != nil {
			return nil, err
		}
		supplement, err := record.DecodeAmendment(chain.NetworkID(), encoded)
		if err == nil {
			err = supplements.checkCapacity(supplement, 1)
		}
		if err != nil {
			return nil, err
		}
		if !supplements.containsID(file.ID()) {
			supplements.add(supplement)
		}
	}
	return supplements, nil
}

// republishRotation restores the pages of a rotation that the chain has, or raises the fork alarm for another.
func (s *Synchronizer) republishRotation(file *record.File, encoded []byte, supplements []*record.File) error {
	rotation, err := record.DecodeRotation(file.NetworkID(), encoded)
	if err != nil {
		return err
	}
	if err := s.applyRotation(rotation, skipSignature, ""); err != nil {
		return err
	}
	verified, err := s.verifySupplements(s.chain, supplements)
	if err != nil {
		return err
	}
	for _, held := range verified.current {
		if _, err := s.acceptAmendment(held.Encode(), true); err != nil {
			return err
		}
	}
	return s.storePublishedPages(s.chain.At(rotation.Number), file)
}

func (s *Synchronizer) storePublishedPages(generation *record.Generation, file *record.File) error {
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
				return err
			}
		}
		if generation.Number <= s.chain.Generation() {
			s.applyPages(set)
		} else {
			s.saveSet(set)
		}
	}
	return nil
}
