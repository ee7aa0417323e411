package chain

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// revokedSet holds every revoked key that this peer has learned of. On one branch it only grows, so a revocation
// that a rotation failed to carry over stays in force here, and goes into the next rotation.
type revokedSet struct {
	keys record.Page
	// generations holds, for each of keys, the generation whose signatures proved it to this peer.
	generations []uint32
}

// add returns r with keys, none of which is in r.
func (r revokedSet) add(keys [][32]byte, generation uint32, intern func([]byte) []byte) revokedSet {
	merged := revokedSet{keys: intern(record.NewPage(append(keys, listPageValues(r.keys)...)))}
	earlierIndex := 0
	for _, key := range listPageValues(merged.keys) {
		if earlierIndex < r.keys.Len() && r.keys.At(earlierIndex) == key {
			merged.generations = append(merged.generations, r.generations[earlierIndex])
			earlierIndex++
		} else {
			merged.generations = append(merged.generations, generation)
		}
	}
	return merged
}

// selectBefore returns the keys of the generations that precede a fork at generation.
func (r revokedSet) selectBefore(generation uint32) (selected revokedSet) {
	for index, key := range listPageValues(r.keys) {
		if r.generations[index] < generation {
			selected.keys, selected.generations = append(selected.keys, key[:]...), append(selected.generations, r.generations[index])
		}
	}
	return selected
}

// generationsTag starts the field of the saved state that holds revokedSet.generations. No amendment starts with it.
const generationsTag = "\x00generations"

func (r revokedSet) encodeGenerations() []byte {
	encoded := []byte(generationsTag)
	for _, generation := range r.generations {
		encoded = binary.AppendUvarint(encoded, uint64(generation))
	}
	return encoded
}

// loadRevokedSet follows the loading of the current amendments. A state without encodedGenerations leaves
// the generations 0 until inferRevocationGenerations.
func (s *Synchronizer) loadRevokedSet(keys record.Page, encodedGenerations []byte) {
	revoked, reader := revokedSet{keys: keys}, wire.NewReader(encodedGenerations)
	for range keys.Len() {
		generation := uint32(0)
		if reader.Len() > 0 {
			generation = uint32(reader.Count(record.MaxGeneration))
		}
		revoked.generations = append(revoked.generations, generation)
	}
	// A crash may have come between the save of a rotation and that of the keys of the revocations that came with it.
	s.amendments.revoked = revoked.add(slices.DeleteFunc(listRevokedKeys(s.amendments.current), keys.Contains), s.chain.Generation(), s.config.Intern)
}

// inferRevocationGenerations follows the loading of the pages. A key without a saved generation gets the latest that can
// have revoked it, so that no revocation by a false head survives a pin.
func (s *Synchronizer) inferRevocationGenerations() {
	revoked := &s.amendments.revoked
	for index, generation := range revoked.generations {
		switch {
		case generation != 0:
		case s.isUncommitted(revoked.keys.At(index)):
			revoked.generations[index] = max(1, s.chain.Generation()-1)
		default:
			revoked.generations[index] = s.chain.Generation()
		}
	}
}

// IsRevoked reports whether this peer knows that the administrators have revoked key.
func (s *Synchronizer) IsRevoked(key record.DeviceKey) bool {
	return s.amendments.revoked.keys.Contains(key)
}

// ListRevokedKeys returns the keys for which IsRevoked is true, in ascending order.
func (s *Synchronizer) ListRevokedKeys() [][32]byte { return listPageValues(s.amendments.revoked.keys) }

// revokeDevices adds keys to the revoked set and closes their links.
func (s *Synchronizer) revokeDevices(keys [][32]byte) {
	keys = slices.DeleteFunc(keys, s.amendments.revoked.keys.Contains)
	if len(keys) == 0 {
		return
	}
	s.amendments.revoked = s.amendments.revoked.add(keys, s.chain.Generation(), s.config.Intern)
	s.saveAmendments()
	s.recheckCertificates()
}

// applyRevocations puts the revocations among amendments into force.
func (s *Synchronizer) applyRevocations(amendments []heldAmendment) {
	s.revokeDevices(listRevokedKeys(amendments))
}

func listRevokedKeys(amendments []heldAmendment) (keys [][32]byte) {
	for _, held := range amendments {
		for _, key := range held.RevokedDevices {
			keys = append(keys, key)
		}
	}
	return keys
}

// findRevocation returns a current amendment that names key, or nil.
func (a *amendmentSet) findRevocation(key record.DeviceKey) *record.SignedAmendment {
	for _, held := range a.current {
		if slices.Contains(held.RevokedDevices, key) {
			return held.SignedAmendment
		}
	}
	return nil
}

// sendRevocation gives l the signed revocation of its own device, if one of the current generation names it.
// The link is about to close, so a revocation that is lost or exceeds one packet does not arrive.
func (s *Synchronizer) sendRevocation(l *link.Link) {
	if revocation := s.amendments.findRevocation(l.Certificate().DeviceKey); revocation != nil {
		l.Send(link.Message{Kind: KindAmendment, Priority: link.PriorityControl, Body: revocation.Encode()})
	}
}

// noteClaim follows a change of the link's head, or of the chain that it is compared with.
func (state *linkState) noteClaim(now time.Duration) {
	state.needsAmendments, state.awaitsRevocations, state.claimedAt = true, true, now
}

// hasOtherRevocations reports whether the link's head claims revocations that this peer may lack.
func (s *Synchronizer) hasOtherRevocations(state *linkState) bool {
	if state.head.Generation != s.chain.Generation() {
		return false
	}
	committed, digest := s.findSet(s.chain.Head(), record.SetRevokedDevices), state.head.RevocationDigest
	return committed != nil && committed.hasNeededPage() || s.hasOtherAmendments(state) && digest != 0 && digest != s.amendments.revocationDigest
}

// updateRevocationWait keeps linkState.awaitsRevocations set until the link's revocations are in force, because this
// peer would pass the link's orders on to a revoked device. The claim is unproven, so the wait has a timeout.
func (s *Synchronizer) updateRevocationWait(l *link.Link, state *linkState) {
	if !state.awaitsRevocations {
		return
	}
	expiresAt := max(state.claimedAt, s.heldAt) + comparisonTimeout + s.estimateResponseTime(l, 0)
	state.awaitsRevocations = s.hasOtherRevocations(state) && !s.isDue(expiresAt)
}

// CheckConfirmed returns ErrChainInDoubt while a record that is published here may turn out to be superseded, or
// may reach a device whose revocation a witness, or the supplier of the newest rotation, has announced.
func (s *Synchronizer) CheckConfirmed(now time.Duration) error {
	awaitsRevocations := func(l *link.Link) bool { return s.links.Get(l) != nil && s.links.Get(l).awaitsRevocations }
	switch {
	case s.forks.isUndecided():
		return s.forks.alarm.toError()
	case s.IsDeliveryHeld(), now < s.heldAt+comparisonTimeout &&
		(s.supplier != nil && awaitsRevocations(s.supplier) || slices.ContainsFunc(s.config.GetWitnessContact(now).Links, awaitsRevocations)):
		return ErrChainInDoubt
	}
	return nil
}
