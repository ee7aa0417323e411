package store

import (
	"cmp"
	"context"
	"time"

	"marrowbasin.example/quorumcast/internal/wait"
)

// Scrub checks every stored record against its checksums, reports damage as a
// read does, and rebuilds damaged index files. Open checks the bodies of the
// last segment only, so run Scrub in the background after Open and then daily.
// It sleeps to keep its reads of records under bytesPerSecond; 0 means no limit.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int) error {
	const minSleep = 50 * time.Millisecond
	var sleep time.Duration
	last := s.LastSequence()
	for entry := range s.Entries(0) {
		if entry.Sequence > last || ctx.Err() != nil {
			break
		}
		result, _ := s.Read(entry.Sequence) // damage is reported through Status and Config.OnDamage
		if bytesPerSecond > 0 {
			sleep += time.Duration(len(result.Envelope)+len(result.Payload)) * time.Second / time.Duration(bytesPerSecond)
		}
		if sleep >= minSleep {
			wait.Sleep(ctx, sleep)
			sleep = 0
		}
	}
	firstErr := s.scrubRetired()
	for index := 0; ctx.Err() == nil; index++ {
		hasNext, err := s.scrubIndex(index)
		if firstErr = cmp.Or(firstErr, err); !hasNext { // One unreadable segment must not keep the later ones unchecked.
			return firstErr
		}
	}
	return ctx.Err()
}

// scrubIndex rebuilds the redundant files of s.segments[segmentIndex] if they are damaged.
func (s *Store) scrubIndex(segmentIndex int) (hasNext bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.lock == nil || segmentIndex >= len(s.segments) {
		return false, nil
	}
	summary := s.segments[segmentIndex]
	if !summary.pruned {
		index, err := s.readSegmentFile(summary.number, indexExtension)
		if err != nil || index.isComplete(summary.dataSize) {
			return true, err
		}
	}
	if err := s.sealSegment(summary.number); err != nil { // The index file is about to be replaced.
		return true, err
	}
	contents, err := s.readSegment(summary)
	if err == nil {
		_, err = s.restoreRedundancy(summary, &contents)
	}
	return true, err
}
