package witness

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// addInheritedOrders adds to a filled page the orders below bound that this peer's own witnesses listed as unavailable, and
// that it still lacks. Its recovery has not waited for those, and the lost disk of the asking peer may have held them.
// A peer with request.IsNeverRun gets only the commands, which the device that it replaces may have run.
func (s *Service) addInheritedOrders(listing *Listing, request *ListingRequest, bound orderset.Precedence) {
	if s.snapshot == nil || s.IsRecovering() {
		return
	}
	var pageEnd orderset.Precedence
	if !listing.IsLast {
		pageEnd = listing.Entries[len(listing.Entries)-1].Precedence
	}
	maxEntryCount := request.SizeLimit/listedOrderSize + 1
	var inherited []ListedOrder
	for _, a := range s.snapshot.answers {
		for index, count := 0, 0; index < len(a.Entries) && count <= maxEntryCount; index++ {
			listed := &a.Entries[index]
			if !listed.IsUnavailable || listed.IssuedAt < listing.Floor || listed.Compare(request.Below) >= 0 ||
				listed.Compare(bound) >= 0 || listed.Compare(pageEnd) <= 0 || request.IsNeverRun && !listed.OneShot || !s.isInherited(listed) {
				continue
			}
			entry := ListedOrder{Precedence: listed.Precedence, Dating: DatingUnknown, OneShot: listed.OneShot, IsUnavailable: true}
			if !listed.OneShot || request.AcceptsCommandTags {
				entry.SubjectTag = listed.SubjectTag
			}
			inherited, count = append(inherited, entry), count+1
		}
	}
	if len(inherited) == 0 {
		return
	}
	entries := slices.Concat(listing.Entries, inherited)
	slices.SortStableFunc(entries, func(a, b ListedOrder) int { return b.Compare(a.Precedence) })
	listing.Entries = slices.CompactFunc(entries, func(a, b ListedOrder) bool { return a.Precedence == b.Precedence })
	if len(listing.Entries) > maxEntryCount {
		listing.Entries, listing.IsLast = listing.Entries[:maxEntryCount], false
	}
}

// isInherited reports whether this peer passes on listed, which is unavailable at its witness.
func (s *Service) isInherited(listed *ListedOrder) bool {
	if _, isHeld := s.config.OrderSet.FindByPrefix(listed.Prefix); isHeld || listed.Dating == DatingAfter {
		return false
	} else if listed.OneShot {
		return listed.SubjectTag != unknownSubjectTag || !s.isEndMarker(listed) && !s.snapshot.hasSubjectTag(listed.Precedence)
	}
	// A setpoint without a header holds its predecessors, so it must be neither abandoned nor invented by one witness.
	return listed.Generation == s.config.OrderSet.Chain().Generation() && s.snapshot.hasQuorum(s.snapshot.quorum, func(a *answer) bool {
		_, isListed := a.findEntry(listed.Precedence)
		return isListed
	})
}
