package orderset

import (
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// SelectOverlapping returns those of others that may share a device with e: first those that cover further targets
// of e, and then the rest. A peer does not know the members of a group, so a group may overlap any target.
// isCovered means that they certainly address every device that e does.
func (e *Entry) SelectOverlapping(others []*Entry) (overlapping []*Entry, isCovered bool) {
	uncovered, hasGroup := e.Targets.List(), e.Targets.hasGroup()
	var possible []*Entry
	for _, other := range others {
		previousCount := len(uncovered)
		uncovered = slices.DeleteFunc(uncovered, func(target string) bool { return other.Targets.Matches([]string{target}) })
		switch {
		case other.Targets.isUniversal() || len(uncovered) == 0 && previousCount > 0:
			return slices.Insert(overlapping, 0, other), true
		case len(uncovered) < previousCount:
			overlapping = append(overlapping, other)
		case e.Targets.isUniversal() || hasGroup || other.Targets.hasGroup():
			possible = append(possible, other)
		}
	}
	return append(overlapping, possible...), false
}

func (t TargetSet) hasGroup() bool {
	return slices.ContainsFunc(t.List(), func(target string) bool { return !record.IsDeviceTarget(target) })
}
