package store

import (
	"cmp"
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// overrideIndex holds, by subject, the latest setpoint of each set of targets.
type overrideIndex map[string][]setpoint

type setpoint struct {
	*metadata
	targets []string
}

func compareSetpoints(a, b *metadata) int {
	return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.issuedAt, b.issuedAt), cmp.Compare(a.id.Prefix(), b.id.Prefix()))
}

// buildOverrideIndex omits the orders from before windowStart. It copies the entries.
func (s *Store) buildOverrideIndex(windowStart int64) overrideIndex {
	latest := map[string]*metadata{}
	for sequence := s.LastSequence(); sequence > 0; sequence-- {
		entry, _ := s.getMetadata(sequence)
		isSetpoint := entry.state != StateLost && entry.flags&flagOneShot == 0 && entry.issuedAt >= windowStart
		if other := latest[entry.labels]; isSetpoint && (other == nil || compareSetpoints(&entry, other) > 0) {
			latest[entry.labels] = new(entry)
		}
	}
	index := overrideIndex{}
	for labels, entry := range latest {
		subject, targets := decodeLabels(labels)
		index[subject] = append(index[subject], setpoint{entry, targets})
	}
	return index
}

// addOverrides extends keptIDs, which are in segment number, by its orders that supersede an order for only some
// devices, if that order stays readable. A relay among those devices takes it only with the successor's signed header.
func (s *Store) addOverrides(index overrideIndex, number uint32, keptIDs []record.OrderID) []record.OrderID {
	isKept := map[record.OrderID]bool{}
	for _, id := range keptIDs {
		isKept[id] = true
	}
	for _, setpoints := range index {
		var remaining []setpoint
		slices.SortFunc(setpoints, func(a, b setpoint) int { return compareSetpoints(a.metadata, b.metadata) })
		for _, later := range setpoints {
			remaining = slices.DeleteFunc(remaining, later.covers)
			current, _ := s.getMetadata(s.findSequence(later.id))
			switch isDue := current.segment == number && !isKept[later.id]; {
			case current.state == StatePruned || isDue && len(remaining) == 0:
				continue
			case isDue:
				keptIDs = append(keptIDs, later.id)
			}
			if len(later.targets) != 1 || !record.IsDeviceTarget(later.targets[0]) { // No other device needs an order for one device.
				remaining = append(remaining, later)
			}
		}
	}
	return keptIDs
}

// covers reports whether p has every target of earlier.
func (p setpoint) covers(earlier setpoint) bool {
	return p.targets == nil || earlier.targets != nil && !slices.ContainsFunc(earlier.targets, func(target string) bool { return !slices.Contains(p.targets, target) })
}
