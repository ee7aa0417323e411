package heads

import "marrowbasin.example/quorumcast/internal/protocol/link"

// HasRemoteAllHeads reports whether the last pass of the comparison on l has ended without a head to offer.
func (c *Comparer) HasRemoteAllHeads(l *link.Link) bool {
	comparison := c.comparisons.Get(l)
	return comparison != nil && comparison.request.IsFleet && comparison.isFinished && comparison.offeredCount == 0
}
