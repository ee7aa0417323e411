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

// A peer that is online needs one rotation, and the few seal pages that list the orders in flight. Live orders wait
// for those and compete with them for the downlink, so their scheduler fetches them. The exchanges of this package
// fetch everything else, and take over after Scheduler.GetAttemptTime has passed scheduledAttemptCount times.
const (
	scheduledAttemptCount = 10
	maxScheduledTime      = 25 * time.Second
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

// computeDataKey hashes again, since a neighbor could otherwise claim a head whose key is an order's ID prefix.
func computeDataKey(hash []byte) uint64 {
	sum := sha256.Sum256(append([]byte("quorumcast chain data"), hash[:headHashSize]...))
	return binary.BigEndian.Uint64(sum[:])
}

func (s *Synchronizer) computeScheduledUntil() time.Duration {
	return s.now + min(scheduledAttemptCount*s.scheduler.GetAttemptTime(), maxScheduledTime)
}

// scheduleRotation reports whether the scheduler is fetching the unproven head of l, of which only the last rotation
// is missing.
func (s *Synchronizer) scheduleRotation(l *link.Link, state *linkState) bool {
	if s.scheduler == nil || s.comparison.isActive || state.isChainOnly || state.isProvisional ||
		state.head.Generation != s.getTip().Generation()+1 {
		return false
	}
	if state.scheduledGeneration != state.head.Generation {
		state.scheduledGeneration, state.scheduledUntil = state.head.Generation, s.computeScheduledUntil()
		s.scheduleAt(s.now) // The scheduler learns of a new link after this package.
	}
	if s.now >= state.scheduledUntil {
		return false
	}
	s.scheduler.AddChainOffer(s.now, l, computeDataKey(state.head.HashPrefix[:]), typicalHeadRotationSize)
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
		key := computeDataKey(page.Hash[:])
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
		set.keys = append(set.keys, computeDataKey(set.descriptors[len(set.keys)].Hash[:]))
	}
	for pageIndex, pageKey := range set.keys {
		if pageKey == key {
			return set, pageIndex
		}
	}
	return nil, 0
}

// FindData returns the head's rotation or a held page of its seal, or nil if key names neither.
func (s *Synchronizer) FindData(key uint64) []byte {
	if head := s.chain.Head(); head.Number > 1 && computeDataKey(head.Hash[:]) == key {
		return head.Encode()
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
	} else if s.isClaimedHead(key) {
		err = s.acceptRotation(l, key, data)
	}
	return err == nil, classifyError(s.links.Get(l), err)
}

func (s *Synchronizer) isClaimedHead(key uint64) bool {
	for _, state := range s.links.All() {
		if computeDataKey(state.head.HashPrefix[:]) == key {
			return true
		}
	}
	return false
}

func (s *Synchronizer) acceptRotation(l *link.Link, key uint64, encoded []byte) error {
	rotation, err := record.DecodeRotation(s.chain.NetworkID(), encoded)
	if err == nil {
		if hash := rotation.Hash(); computeDataKey(hash[:]) != key {
			return fmt.Errorf("%w: rotation %s was sent with the key %016x", wire.ErrMalformed, hash, key)
		}
		err = s.applyRotation(rotation, s.config.VerifySignature, l.Certificate().Name)
	}
	switch {
	case err != nil: // An exchange finds where the branches diverge.
		s.links.Get(l).scheduledUntil = s.now
	case s.staged != nil && s.staged.HeadHash() == rotation.Hash():
		s.commitAt, s.supplier = s.now, l
		s.pagesScheduledUntil = s.computeScheduledUntil()
	}
	return err
}
