package store

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// unknownOwner differs from every Config.Owner.
const unknownOwner = "unknown"

// discardPrunedSegments returns segments without the pruned ones that reach into the retention window, and plans their
// removal. They were pruned for another device's consumers, and a peer fetches no order again whose ID it holds.
func (s *Store) discardPrunedSegments(segments []segment) ([]segment, error) {
	var newestIssuedAt, newestDeliveredAt int64
	segmentIssuedAt := map[uint32]int64{}
	for _, summary := range segments {
		contents, err := s.readSegment(summary)
		if err != nil {
			return nil, err
		}
		for _, header := range contents.records {
			segmentIssuedAt[summary.number] = max(segmentIssuedAt[summary.number], header.issuedAt)
			newestIssuedAt, newestDeliveredAt = max(newestIssuedAt, header.issuedAt), max(newestDeliveredAt, header.deliveredAt)
		}
	}
	windowStart := orderset.ComputeWindowStart(min(newestIssuedAt, newestDeliveredAt)) // An order may be postdated.
	return slices.DeleteFunc(segments, func(summary segment) bool {
		isDiscarded := summary.pruned && segmentIssuedAt[summary.number] >= windowStart
		if isDiscarded && !s.config.ReadOnly {
			for _, extension := range []string{dataExtension, indexExtension, prunedExtension} { // The last one marks it as pruned.
				path := s.buildSegmentPath(summary.number, extension)
				s.epochWrites = append(s.epochWrites, func() error { return removeFile(s.config.FileSystem, path) })
			}
		}
		return isDiscarded
	}), nil
}
