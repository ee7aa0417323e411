package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A peer that is online needs the latest rotations, and the few seal pages that list the orders in flight. Live orders wait
// for those and compete with them for the downlink, so their scheduler fetches them. The exchanges of this package
// fetch everything else, and take over after Scheduler.GetAttemptTime has passed scheduledAttemptCount times.
const (
	scheduledAttemptCount = 10
	maxScheduledTime      = 25 * time.Second
	// Each rotation takes a round trip, so an exchange is faster for more than maxScheduledRotationCount.
	maxScheduledRotationCount = 3
	// maxScheduledPageBytes holds the four newest pages of a seal, with 120 orders.
	maxScheduledPageBytes = 4 << 10
	// typicalHeadRotationSize is that of five administrators and a seal of a few pages.
	typicalHeadRotationSize = 1024
)

// Scheduler fetches data that is named by a key, and passes it to Synchronizer.AcceptData.
type Scheduler interface {
	AddChainOffer(now time.Duration, l *link.Link, key uint64, size int)
	GetAttemptTime() time.Duration
	// ListPendingHeaders returns the verified orders that are not yet in Config.Index.
	ListPendingHeaders() []orderset.Entry
}

// SetScheduler enables the scheduled fetch.
func (s *Synchronizer) SetScheduler(scheduler Scheduler) { s.scheduler = scheduler }

// computeDataKey takes the hash of a page, or of the generation that a rotation follows.
func computeDataKey(hash record.Hash) uint64 {
	sum := sha256.Sum256(append([]byte("quorumcast chain data"), hash[:]...))
	return binary.BigEndian.Uint64(sum[:])
}

func (s *Synchronizer) computeScheduledUntil() time.Duration {
	return s.now + min(scheduledAttemptCount*s.scheduler.GetAttemptTime(), maxScheduledTime)
}

// scheduleRotation reports whether the scheduler is fetching the next rotation toward the unproven head of l.
// The scheduler would fetch a large one from several links at once, and no link serves it the largest.
func (s *Synchronizer) scheduleRotation(l *link.Link, state *linkState) bool {
	next := s.getTip().Generation() + 1
	if s.scheduler == nil || s.comparison.isActive || state.isChainOnly || state.isProvisional || state.stepBack > 0 ||
		state.head.isRotationLarge || state.head.Generation < next || state.head.Generation >= next+maxScheduledRotationCount {
		return false
	}
	if state.scheduledGeneration != next {
		state.scheduledGeneration, state.scheduledUntil = next, s.computeScheduledUntil()
		s.scheduleAt(s.now) // The scheduler learns of a new link after this package.
	}
	if s.now >= state.scheduledUntil {
		return false
	}
	s.scheduler.AddChainOffer(s.now, l, computeDataKey(s.getTip().HeadHash()), typicalHeadRotationSize)
	s.scheduleAt(state.scheduledUntil)
	return true
}

// schedulePages reports whether the scheduler is fetching all needed pages of set.
func (s *Synchronizer) schedulePages(set *pageSet) bool {
	byteCount := 0
	for pageIndex, isNeeded := range set.isNeeded {
		if isNeeded {
			byteCount += set.descriptors[pageIndex].EntryCount * len(record.Hash{})
		}
	}
	if s.now >= s.pagesScheduledUntil || set != s.findHeadSeal() || byteCount > maxScheduledPageBytes {
		return false
	}
	for pageIndex, isNeeded := range set.isNeeded {
		if !isNeeded {
			continue
		}
		page := &set.descriptors[pageIndex]
		key := computeDataKey(page.Hash)
		for l, state := range s.links.All() {
			if state.head.Generation == set.generation && !state.isBlocked {
				s.scheduler.AddChainOffer(s.now, l, key, page.EntryCount*len(record.Hash{}))
			}
		}
	}
	s.scheduleAt(s.pagesScheduledUntil)
	return true
}

func (s *Synchronizer) findHeadSeal() *pageSet { return s.findSet(s.chain.Head(), record.SetSeal) }

// findHeadSealPage returns a nil set if key names no page of the head's seal.
func (s *Synchronizer) findHeadSealPage(key uint64) (set *pageSet, pageIndex int) {
	if set = s.findHeadSeal(); set == nil {
		return nil, 0
	}
	for len(set.keys) < len(set.descriptors) {
		set.keys = append(set.keys, computeDataKey(set.descriptors[len(set.keys)].Hash))
	}
	for pageIndex, pageKey := range set.keys {
		if pageKey == key {
			return set, pageIndex
		}
	}
	return nil, 0
}

// FindData returns a recent rotation or a held page of the head's seal, or nil if key names neither.
func (s *Synchronizer) FindData(key uint64) []byte {
	for number := s.chain.Generation(); number > 1 && number+maxScheduledRotationCount > s.chain.Generation(); number-- {
		if computeDataKey(s.chain.At(number-1).Hash) == key {
			return s.chain.At(number).Encode()
		}
	}
	if set, pageIndex := s.findHeadSealPage(key); set != nil {
		return set.pages[pageIndex]
	}
	return nil
}

// AcceptData verifies and applies what the scheduler has fetched from l. It accepts data that is no longer needed,
// and does not retain data.
func (s *Synchronizer) AcceptData(now time.Duration, l *link.Link, key uint64, data []byte) (isAccepted bool, err error) {
	s.now = now
	s.scheduleAt(now)
	if set, pageIndex := s.findHeadSealPage(key); set != nil {
		if err = set.store(pageIndex, data, s.config.Intern); err == nil {
			s.applyPages(set)
		}
	} else if computeDataKey(s.getTip().HeadHash()) == key {
		err = s.acceptRotation(l, data)
	}
	return err == nil, classifyError(s.links.Get(l), err)
}

func (s *Synchronizer) acceptRotation(l *link.Link, encoded []byte) error {
	rotation, err := record.DecodeRotation(s.chain.NetworkID(), encoded)
	if next := s.getTip().Generation() + 1; err == nil && rotation.Number != next {
		err = fmt.Errorf("%w: rotation %d was sent for generation %d", wire.ErrMalformed, rotation.Number, next)
	}
	if err == nil {
		err = s.applyRotation(rotation, s.config.VerifySignature, l.Certificate().Name)
	}
	if err != nil { // An exchange with l takes over.
		s.links.Get(l).scheduledUntil = s.now
		return err
	}
	s.commitAt, s.supplier, s.pagesScheduledUntil = s.now, l, s.computeScheduledUntil()
	return nil
}
