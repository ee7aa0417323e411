package chain

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Limits on publishing amendments in one generation. A rotation starts an empty set.
const (
	maxAmendmentCount  = 512
	maxRevocationBytes = 192 << 10
	// maxSupplementBytes holds 17,000 adopted orders, which are 56 days of ordinary traffic.
	maxSupplementBytes = 576 << 10
	// A peer keeps receivedLimitFactor times as much from its links, since each side of a partition may reach the limits.
	receivedLimitFactor = 2
)

// errAmendmentLimit means that the generation has as many revocations and supplements as a peer keeps.
var errAmendmentLimit = errors.New("too many revocations and supplements in one generation")

type heldAmendment struct {
	*record.SignedAmendment
	prefix uint64 // of its ID
}

type amendmentSet struct {
	// current holds the verified amendments of the chain's head. digest is the sum of their prefixes.
	current []heldAmendment
	digest  uint64
	// revocationDigest is the part of digest that the revocations contribute, truncated.
	revocationDigest uint32
	// incoming holds the amendments that were published with the rotation that is being saved.
	incoming []*record.SignedAmendment
	revoked  revokedSet
}

func getPrefix(amendment *record.SignedAmendment) uint64 {
	return record.OrderID(amendment.ID()).Prefix()
}

func (a *amendmentSet) containsID(id record.Hash) bool {
	prefix := record.OrderID(id).Prefix()
	return slices.ContainsFunc(a.current, func(held heldAmendment) bool { return held.prefix == prefix })
}

func (a *amendmentSet) add(amendment *record.SignedAmendment) {
	held := heldAmendment{amendment, getPrefix(amendment)}
	a.current, a.digest = append(a.current, held), a.digest+held.prefix
	if !isSupplement(amendment) {
		a.revocationDigest += uint32(held.prefix)
	}
}

func isSupplement(amendment *record.SignedAmendment) bool { return len(amendment.AdoptedOrders) > 0 }

func (a *amendmentSet) checkCapacity(amendment *record.SignedAmendment, limitFactor int) error {
	byteCount := len(amendment.Encode())
	for _, held := range a.current {
		if isSupplement(held.SignedAmendment) == isSupplement(amendment) {
			byteCount += len(held.Encode())
		}
	}
	byteLimit := maxRevocationBytes
	if isSupplement(amendment) {
		byteLimit = maxSupplementBytes
	}
	if len(a.current) >= limitFactor*maxAmendmentCount || byteCount > limitFactor*byteLimit {
		return fmt.Errorf("%w: %d records and %d bytes, limits %d and %d; publish a rotation, which carries them over",
			errAmendmentLimit, len(a.current)+1, byteCount, limitFactor*maxAmendmentCount, limitFactor*byteLimit)
	}
	return nil
}

func (a *amendmentSet) listAdoptedOrders() (ids []record.OrderID) {
	for _, held := range a.current {
		ids = append(ids, held.AdoptedOrders...)
	}
	return ids
}

func (a *amendmentSet) adopts(id record.OrderID) bool {
	return slices.ContainsFunc(a.current, func(held heldAmendment) bool { return containsOrder(held.AdoptedOrders, id) })
}

func containsOrder(sorted []record.OrderID, id record.OrderID) bool {
	_, found := slices.BinarySearchFunc(sorted, id, func(a, b record.OrderID) int { return slices.Compare(a[:], b[:]) })
	return found
}

// HasAdoptedOrders reports whether the current generation has a supplement, or its rotation has AdoptedOrders.
func (s *Synchronizer) HasAdoptedOrders() bool {
	rotation := s.chain.Head().Rotation
	return rotation != nil && len(rotation.AdoptedOrders) > 0 ||
		slices.ContainsFunc(s.amendments.current, func(held heldAmendment) bool { return isSupplement(held.SignedAmendment) })
}

// IsAdopted reports whether a current supplement or the AdoptedOrders of a rotation lists the order.
func (s *Synchronizer) IsAdopted(id record.OrderID) bool {
	return s.chain.IsAdopted(id) || s.amendments.adopts(id)
}

func listPageValues(page record.Page) [][32]byte {
	values := make([][32]byte, page.Len())
	for i := range values {
		values[i] = page.At(i)
	}
	return values
}

// acceptAmendment verifies an amendment of the current generation and puts it into force.
func (s *Synchronizer) acceptAmendment(encoded []byte, isPublished bool) (isDuplicate bool, err error) {
	amendment, err := record.DecodeAmendment(s.chain.NetworkID(), encoded)
	if err != nil {
		return false, err
	}
	if s.amendments.containsID(amendment.ID()) {
		return true, nil
	}
	verify, limitFactor := s.config.VerifySignature, receivedLimitFactor
	if isPublished { // Publish has checked the signatures.
		verify, limitFactor = skipSignature, 1
	}
	capacityErr := s.amendments.checkCapacity(amendment, limitFactor)
	isNew := func(key record.DeviceKey) bool { return !s.IsRevoked(key) }
	if capacityErr != nil && (isPublished || !slices.ContainsFunc(amendment.RevokedDevices, isNew)) {
		return false, capacityErr
	}
	if err := s.chain.VerifyAmendment(amendment, verify); err != nil {
		return false, err
	}
	if capacityErr != nil { // The keys are revoked here without their record, which Status reports.
		s.applyRevocations([]heldAmendment{{SignedAmendment: amendment}})
		return false, capacityErr
	}
	if amendment, err = record.DecodeAmendment(s.chain.NetworkID(), s.config.Intern(encoded)); err != nil {
		return false, err
	}
	s.amendments.add(amendment)
	s.saveAmendments()
	s.config.Logger.Info("amendment accepted", "id", amendment.ID(),
		"revoked_count", len(amendment.RevokedDevices), "adopted_count", len(amendment.AdoptedOrders))
	s.applyRevocations(s.amendments.current[len(s.amendments.current)-1:])
	s.announceHead()
	if len(amendment.AdoptedOrders) > 0 {
		s.noteSealChange()
	}
	return false, nil
}

// endAmendments starts the set of a new generation. forkGeneration is the first of an abandoned branch, or 0.
func (s *Synchronizer) endAmendments(forkGeneration uint32) {
	a := &s.amendments
	if len(a.current)+len(a.incoming) == 0 && forkGeneration == 0 {
		return
	}
	incoming := a.incoming
	if *a = (amendmentSet{revoked: a.revoked}); forkGeneration != 0 {
		a.revoked = a.revoked.selectBefore(forkGeneration)
	}
	for _, amendment := range incoming {
		a.add(amendment)
	}
	s.saveAmendments()
}

func (s *Synchronizer) saveAmendments() {
	s.saver.add(save{name: amendmentStateName, encode: func() []byte {
		a := s.amendments
		if s.isLeavingBranch() {
			a = amendmentSet{revoked: a.revoked.selectBefore(s.findForkGeneration())}
		}
		encoded := wire.AppendLengthPrefixed(wire.AppendLengthPrefixed(nil, a.revoked.keys), a.revoked.encodeGenerations())
		for _, held := range a.current {
			encoded = wire.AppendLengthPrefixed(encoded, held.Encode())
		}
		for _, amendment := range a.incoming {
			encoded = wire.AppendLengthPrefixed(encoded, amendment.Encode())
		}
		return encoded
	}})
}

// loadAmendments removes amendments of another generation, which a crash during a rotation leaves behind.
func (s *Synchronizer) loadAmendments() {
	reader := wire.NewReader(s.config.State[amendmentStateName])
	revokedKeys := reader.LengthPrefixed()
	var encodedGenerations []byte
	for reader.Len() > 0 {
		field, isGenerations := bytes.CutPrefix(reader.LengthPrefixed(), []byte(generationsTag))
		if isGenerations {
			encodedGenerations = field
		} else if amendment, err := record.DecodeAmendment(s.chain.NetworkID(), field); err == nil && s.chain.VerifyAmendment(amendment, skipSignature) == nil {
			s.amendments.add(amendment)
		} else {
			s.saveAmendments()
		}
	}
	s.loadRevokedSet(revokedKeys, encodedGenerations)
}
