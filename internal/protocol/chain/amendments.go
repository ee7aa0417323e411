package chain

import (
	"errors"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Limits on the amendments of one generation. A rotation starts an empty set.
const (
	maxAmendmentCount  = 512
	maxRevocationBytes = 192 << 10
	// maxSupplementBytes holds 17,000 adopted orders, which are 56 days of ordinary traffic.
	maxSupplementBytes = 576 << 10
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
	// incoming holds the supplements that were published with the rotation that is being saved.
	incoming []*record.SignedAmendment
	// revoked holds every revoked key that this peer has learned of, in any generation. It only grows, so a
	// revocation that a rotation failed to carry over stays in force here, and goes into the next rotation.
	revoked record.Page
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
}

func isSupplement(amendment *record.SignedAmendment) bool { return len(amendment.AdoptedOrders) > 0 }

func (a *amendmentSet) checkCapacity(amendment *record.SignedAmendment) error {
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
	if len(a.current) == maxAmendmentCount || byteCount > byteLimit {
		return fmt.Errorf("%w: %d records and %d bytes, limits %d and %d; publish a rotation, which carries them over",
			errAmendmentLimit, len(a.current)+1, byteCount, maxAmendmentCount, byteLimit)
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

// isAdopted reports whether a current supplement or the AdoptedOrders of a rotation lists the order.
func (s *Synchronizer) isAdopted(id record.OrderID) bool {
	return s.chain.IsAdopted(id) || s.amendments.adopts(id)
}

func listPageValues(page record.Page) [][32]byte {
	values := make([][32]byte, page.Len())
	for i := range values {
		values[i] = page.At(i)
	}
	return values
}

// revokeDevices adds keys to the revoked set and closes their links.
func (s *Synchronizer) revokeDevices(keys [][32]byte) {
	keys = slices.DeleteFunc(keys, s.amendments.revoked.Contains)
	if len(keys) == 0 {
		return
	}
	s.amendments.revoked = s.config.Intern(record.NewPage(append(keys, listPageValues(s.amendments.revoked)...)))
	s.saveAmendments()
	s.recheckCertificates()
}

// acceptAmendment verifies an amendment of the current generation and puts it into force.
func (s *Synchronizer) acceptAmendment(encoded []byte, verify record.SignatureVerifier) (isDuplicate bool, err error) {
	amendment, err := record.DecodeAmendment(s.chain.NetworkID(), encoded)
	if err != nil {
		return false, err
	}
	if s.amendments.containsID(amendment.ID()) {
		return true, nil
	}
	if err := s.amendments.checkCapacity(amendment); err != nil {
		return false, err
	}
	if err := s.chain.VerifyAmendment(amendment, verify); err != nil {
		return false, err
	}
	if amendment, err = record.DecodeAmendment(s.chain.NetworkID(), s.config.Intern(encoded)); err != nil {
		return false, err
	}
	s.amendments.add(amendment)
	s.saveAmendments()
	s.config.Logger.Info("amendment accepted", "id", amendment.ID(),
		"revoked_count", len(amendment.RevokedDevices), "adopted_count", len(amendment.AdoptedOrders))
	keys := make([][32]byte, len(amendment.RevokedDevices))
	for i, key := range amendment.RevokedDevices {
		keys[i] = key
	}
	s.revokeDevices(keys)
	s.announceHead()
	if len(amendment.AdoptedOrders) > 0 {
		s.noteSealChange()
	}
	return false, nil
}

// sendRevocation gives l the signed revocation of its own device, if one of the current generation names it.
// The link is about to close, so a revocation that is lost or exceeds one packet does not arrive.
func (s *Synchronizer) sendRevocation(l *link.Link) {
	for _, held := range s.amendments.current {
		if slices.Contains(held.RevokedDevices, l.Certificate().DeviceKey) {
			l.Send(link.Message{Kind: KindAmendment, Priority: link.PriorityControl, Body: held.Encode()})
			return
		}
	}
}

// endAmendments starts the set of a new generation. Revocations of an abandoned branch are void.
func (s *Synchronizer) endAmendments(isOtherBranch bool) {
	if len(s.amendments.current)+len(s.amendments.incoming) == 0 && !isOtherBranch {
		return
	}
	s.amendments.current, s.amendments.digest = nil, 0
	if isOtherBranch {
		s.amendments.revoked = nil
	}
	for _, supplement := range s.amendments.incoming {
		s.amendments.add(supplement)
	}
	s.amendments.incoming = nil
	s.saveAmendments()
}

func (s *Synchronizer) saveAmendments() {
	s.saver.add(save{name: amendmentStateName, encode: func() []byte {
		if s.isLeavingBranch() {
			return nil
		}
		encoded := wire.AppendLengthPrefixed(nil, s.amendments.revoked)
		for _, held := range s.amendments.current {
			encoded = wire.AppendLengthPrefixed(encoded, held.Encode())
		}
		for _, supplement := range s.amendments.incoming {
			encoded = wire.AppendLengthPrefixed(encoded, supplement.Encode())
		}
		return encoded
	}})
}

// loadAmendments removes amendments of another generation, which a crash during a rotation leaves behind.
func (s *Synchronizer) loadAmendments() {
	reader := wire.NewReader(s.config.State[amendmentStateName])
	s.amendments.revoked = reader.LengthPrefixed()
	for reader.Len() > 0 {
		amendment, err := record.DecodeAmendment(s.chain.NetworkID(), reader.LengthPrefixed())
		if err == nil && s.chain.VerifyAmendment(amendment, skipSignature) == nil {
			s.amendments.add(amendment)
		} else {
			s.saveAmendments()
		}
	}
}

// IsRevoked reports whether this peer knows that the administrators have revoked key.
func (s *Synchronizer) IsRevoked(key record.DeviceKey) bool {
	return s.amendments.revoked.Contains(key)
}
