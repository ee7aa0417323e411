package checkpoint

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// MayHold reports whether the newest checkpoint of a witness covers key, and names that order or counts more
// orders than this peer holds whole.
func (s *Service) MayHold(key orderset.Key) bool { return s.buildHoldingTest()(key) }

// buildHoldingTest returns MayHold for the present state, at a lower cost for each key.
func (s *Service) buildHoldingTest() func(orderset.Key) bool {
	var prefixes []uint64
	var ranges []orderset.Range
	for _, w := range s.streams {
		c := w.getNewestProof().Checkpoint
		if c == nil {
			continue
		}
		prefixes = append(prefixes, c.Prefixes...)
		if s.config.OrderSet.Index().Summarize(c.getRange()).Count-c.Digest.Count < w.residual.Count {
			ranges = append(ranges, c.getRange())
		}
	}
	return func(key orderset.Key) bool {
		return slices.Contains(prefixes, key.Prefix) ||
			slices.ContainsFunc(ranges, func(r orderset.Range) bool { return r.Contains(key) })
	}
}

// hasLostHeaders reports whether this peer has given up a header since it satisfied c.
func (s *Service) hasLostHeaders(c *Checkpoint, residual Digest) bool {
	return len(s.listMissingPrefixes(c)) > 0 || s.computeSurplus(c).Count < min(residual.Count, 0)
}
