package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Limits on the amendments of one generation. All of them fit a link's control queue, and a rotation
// starts an empty set.
const (
	maxAmendmentCount = 512
	maxAmendmentBytes = 192 << 10
)

// ErrAmendmentLimit means that the generation has as many revocations and supplements as a peer keeps.
var ErrAmendmentLimit = errors.New("too many revocations and supplements in one generation")

type heldAmendment struct {
	*record.SignedAmendment
	prefix uint64 // of its ID
}

type amendmentSet struct {
	// current holds the verified amendments of the chain's head. digest is the sum of their prefixes.
	current []heldAmendment
	digest  uint64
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

func (a *amendmentSet) checkCapacity(amendment *record.SignedAmendment) error {
	byteCount := len(amendment.Encode())
	for _, held := range a.current {
		byteCount += len(held.Encode())
	}
	if len(a.current) == maxAmendmentCount || byteCount > maxAmendmentBytes {
		return fmt.Errorf("%w: %d records and %d bytes, limits %d and %d; publish a rotation, which carries them over",
			ErrAmendmentLimit, len(a.current)+1, byteCount, maxAmendmentCount, maxAmendmentBytes)
	}
	return nil
}

func (a *amendmentSet) listAdoptedOrders() (ids []record.OrderID) {
	for _, held := range a.current {
		ids = append(ids, held.AdoptedOrders...)
	}
	return ids
}

// isAdopted reports whether a supplement of any generation has adopted the order.
func (s *Synchronizer) isAdopted(id record.OrderID) bool {
	return s.chain.IsAdopted(id) || slices.ContainsFunc(s.amendments.current, func(held heldAmendment) bool {
		_, found := slices.BinarySearchFunc(held.AdoptedOrders, id, func(a, b record.OrderID) int { return slices.Compare(a[:], b[:]) })
		return found
	})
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

// endAmendments starts the empty set of a new generation. Revocations of an abandoned branch are void.
func (s *Synchronizer) endAmendments(isOtherBranch bool) {
	if len(s.amendments.current) == 0 && !isOtherBranch {
		return
	}
	s.amendments.current, s.amendments.digest = nil, 0
	if isOtherBranch {
		s.amendments.revoked = nil
	}
	s.saveAmendments()
}

// requestAmendments asks a link once for each head that it announces, if that has amendments that this peer
// may lack. It waits while the chain is in doubt, since removed keys could have signed them.
func (s *Synchronizer) requestAmendments(l *link.Link, state *linkState) {
	if !state.needsAmendments || state.isBlocked || s.IsDeliveryHeld() {
		return
	}
	state.needsAmendments = false
	if state.head.Generation != s.chain.Generation() || state.head.AmendmentCount == 0 || state.head.AmendmentDigest == s.amendments.digest {
		return
	}
	var body []byte
	for _, held := range s.amendments.current {
		body = binary.BigEndian.AppendUint64(body, held.prefix)
	}
	l.Send(link.Message{Kind: KindAmendmentRequest, Priority: link.PriorityControl, Body: body})
}

// IsAwaitingAmendments reports whether a link claims more amendments than this peer holds. They are requested
// only once delivery is no longer held. The claim is unproven, so it counts only for maxComparisonDuration from then.
func (s *Synchronizer) IsAwaitingAmendments(now time.Duration) bool {
	if now >= s.heldAt+maxComparisonDuration {
		return false
	}
	for _, state := range s.links.All() {
		if !state.isBlocked && state.head.Generation == s.chain.Generation() && state.head.AmendmentCount > len(s.amendments.current) {
			return true
		}
	}
	return false
}

func (s *Synchronizer) serveAmendments(l *link.Link, state *linkState, body []byte) error {
	if len(body)%8 != 0 || len(body) > 8*maxAmendmentCount {
		return fmt.Errorf("%w: amendment request of %d bytes", wire.ErrMalformed, len(body))
	}
	var known []uint64
	for prefix := range slices.Chunk(body, 8) {
		known = append(known, binary.BigEndian.Uint64(prefix))
	}
	for _, held := range s.amendments.current {
		if !slices.Contains(known, held.prefix) && state.servingBudget.Take(s.now, float64(len(held.Encode()))) {
			l.Send(link.Message{Kind: KindAmendment, Priority: link.PriorityControl, Body: held.Encode()})
		}
	}
	return nil
}

func (s *Synchronizer) handleAmendment(state *linkState, body []byte) error {
	if state.isBlocked || s.IsDeliveryHeld() {
		state.needsAmendments = true
		return nil
	}
	_, err := s.acceptAmendment(body, s.config.VerifySignature)
	return err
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
		return encoded
	}})
}

// loadAmendments skips amendments of an earlier generation, which a crash during a rotation leaves behind.
func (s *Synchronizer) loadAmendments() {
	reader := wire.NewReader(s.config.State[amendmentStateName])
	s.amendments.revoked = reader.LengthPrefixed()
	for reader.Len() > 0 {
		amendment, err := record.DecodeAmendment(s.chain.NetworkID(), reader.LengthPrefixed())
		if err == nil && s.chain.VerifyAmendment(amendment, skipSignature) == nil {
			s.amendments.add(amendment)
		}
	}
}
