package chain

import (
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// IsCarriedOver reports whether file is a valid revocation or supplement of an earlier generation whose whole effect
// is in force, so that publishing it again changes nothing.
func (s *Synchronizer) IsCarriedOver(file *record.File) bool {
	amendment := file.Amendment()
	if amendment == nil || file.Generation() >= s.chain.Generation() {
		return false
	}
	isStranded := func(id record.OrderID) bool {
		entry, isHeld := s.config.Index.Find(id)
		return !s.IsAdopted(id) && (!isHeld || !s.IsSealed(entry))
	}
	_, err := s.chain.VerifyFile(file, s.config.VerifySignature)
	return err == nil && !slices.ContainsFunc(amendment.RevokedDevices, s.isUncommitted) && !slices.ContainsFunc(amendment.AdoptedOrders, isStranded)
}
