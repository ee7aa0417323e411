package drafting

import (
	"errors"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/record"
)

// ErrOmitted means that an order is not handed to the peer, because it depends on one that is not published.
var ErrOmitted = errors.New("it is omitted, because an unpublished order of its subject may precede or supersede it")

// DependsOn reports whether a station could act wrongly on later if it lacked earlier, which is published before it.
// Only a higher setpoint or tombstone has the same effect without the other order.
func DependsOn(later, earlier *record.File) bool {
	laterHeader, earlierHeader := later.Header(), earlier.Header()
	if laterHeader == nil || earlierHeader == nil || laterHeader.Subject != earlierHeader.Subject ||
		!inforce.NewAudience(laterHeader.TargetGroups, nil).MayOverlap(earlierHeader.TargetGroups) {
		return false
	}
	return laterHeader.OneShot || earlierHeader.GetRank(record.OrderID(earlier.ID())).IsAbove(laterHeader.GetRank(record.OrderID(later.ID())))
}

// CheckDependencies returns an ErrOmitted if order depends on an element of unpublished.
func CheckDependencies(order *record.File, unpublished []*record.File) error {
	if index := slices.IndexFunc(unpublished, func(earlier *record.File) bool { return DependsOn(order, earlier) }); index >= 0 {
		return fmt.Errorf("%w: %s", ErrOmitted, unpublished[index].ID())
	}
	return nil
}
