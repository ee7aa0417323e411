package successor

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// ListLaterHeaders is orderset.Index.IterateLater for the verified headers whose orders are not held, the latest first.
func (t *Tracker) ListLaterHeaders(now time.Duration, entry *orderset.Entry) (later []*orderset.Entry) {
	for _, header := range t.pending.byPrefix {
		if header.SubjectHash == entry.SubjectHash && t.predictDiscounts(now, header).IsLater(&header.Entry, entry) {
			later = append(later, &header.Entry)
		}
	}
	slices.SortFunc(later, func(a, b *orderset.Entry) int { return b.Precedence().Compare(a.Precedence()) })
	return later
}
