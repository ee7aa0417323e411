package drafting

import (
	"errors"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// ErrOmitted means that an order is not handed to the peer, because it depends on one that is not published.
var ErrOmitted = errors.New("it is omitted, because an unpublished order of its subject may precede or supersede it")

// RankedHeader has the fields of an order that decide its sequence of publication.
type RankedHeader struct {
	record.Header
	Rank record.Rank
}

// NewRankedHeader requires that order is an order.
func NewRankedHeader(order *record.File) *RankedHeader {
	return &RankedHeader{*order.Header(), order.Header().GetRank(record.OrderID(order.ID()))}
}

// CompareSequence is negative if h is published before other, an order of its subject. Setpoints and tombstones go first,
// by descending rank, so that no station acts on what they supersede. Commands follow by ascending rank, since a station
// skips one that a higher command has overtaken. This is a total order, so no set of orders can wait for itself.
func (h *RankedHeader) CompareSequence(other *RankedHeader) int {
	switch {
	case h.OneShot && other.OneShot:
		return h.Rank.Compare(other.Rank)
	case h.OneShot:
		return 1
	case other.OneShot:
		return -1
	}
	return other.Rank.Compare(h.Rank)
}

// Supersedes reports whether h supersedes other at any station that both target.
func (h *RankedHeader) Supersedes(other *RankedHeader) bool {
	return h.Subject == other.Subject && !h.OneShot && h.Rank.IsAbove(other.Rank)
}

// MayOverlap reports whether h and other may target a common station. fleet may be nil.
func (h *RankedHeader) MayOverlap(other *RankedHeader, fleet *roster.Roster) bool {
	return inforce.NewAudience(h.TargetGroups, fleet).MayOverlap(other.TargetGroups)
}

// DependsOn reports whether a station could act wrongly on later if it lacked earlier, which is published before it.
// Only a higher setpoint or tombstone has the same effect without the other order. fleet may be nil.
func DependsOn(later, earlier *record.File, fleet *roster.Roster) bool {
	laterHeader, earlierHeader := later.Header(), earlier.Header()
	if laterHeader == nil || earlierHeader == nil || laterHeader.Subject != earlierHeader.Subject ||
		!inforce.NewAudience(laterHeader.TargetGroups, fleet).MayOverlap(earlierHeader.TargetGroups) {
		return false
	}
	return laterHeader.OneShot || earlierHeader.GetRank(record.OrderID(earlier.ID())).IsAbove(laterHeader.GetRank(record.OrderID(later.ID())))
}

// CheckDependencies returns an ErrOmitted if order depends on an element of unpublished. fleet may be nil.
func CheckDependencies(order *record.File, unpublished []*record.File, fleet *roster.Roster) error {
	if index := slices.IndexFunc(unpublished, func(earlier *record.File) bool { return DependsOn(order, earlier, fleet) }); index >= 0 {
		return fmt.Errorf("%w: %s", ErrOmitted, unpublished[index].ID())
	}
	return nil
}
