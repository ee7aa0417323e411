package broadcast

import (
	"math/rand/v2"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// fetch is the receiving side of a transfer.
type fetch struct {
	held     ShardSet
	sources  []*source
	stalled  bool
	deadline time.Duration // of a slow peer's promise

	// shardOrder is a permutation of the shard indexes. Grants to whole sources
	// take shards from its start and standing grants from its end, so that they overlap as late as possible.
	shardOrder                  []uint8
	wholeCursor, standingCursor int
}

func newFetch(shardCount int) *fetch {
	f := &fetch{shardOrder: make([]uint8, shardCount)}
	for index := range f.shardOrder {
		f.shardOrder[index] = uint8(index)
	}
	return f
}

// shuffleShards makes a relay collect other shards than its neighbors do, so that they can exchange them.
// A leaf keeps the natural order, which needs the least decoding and the shortest proofs.
func (f *fetch) shuffleShards(random *rand.Rand) {
	random.Shuffle(len(f.shardOrder), func(i, j int) { f.shardOrder[i], f.shardOrder[j] = f.shardOrder[j], f.shardOrder[i] })
}

func (f *fetch) findSource(n *neighbor) *source {
	for _, s := range f.sources {
		if s.neighbor == n {
			return s
		}
	}
	return nil
}

// reserveShards adds the next count missing shards to the set of s.
func (f *fetch) reserveShards(s *source, count int) {
	shardCount := len(f.shardOrder)
	for step := 0; step < shardCount && count > 0; step++ {
		var index int
		if s.whole {
			index, f.wholeCursor = int(f.shardOrder[f.wholeCursor]), (f.wholeCursor+1)%shardCount
		} else {
			f.standingCursor = (f.standingCursor + shardCount - 1) % shardCount
			index = int(f.shardOrder[f.standingCursor])
		}
		if !f.held.contains(index) {
			s.shards.Add(index)
			count--
		}
	}
}

// source is a neighbor that has offered a body. All counts are cumulative, in pieces.
type source struct {
	neighbor   *neighbor
	whole      bool
	isPresumed bool     // whole is a guess, not an offer
	shards     ShardSet // every shard ever granted
	arrived    ShardSet // every shard that it has delivered
	weight     float64  // the last result of getWeight

	grantedCount int
	arrivedCount int
	settledCount int // arrived, or known to be lost
	expiredCount int // granted so long ago that the fetch no longer counts on them
	passedCount  int // grants since its last piece that it has passed over for later ones
	expiries     []expiry
}

// expiry bounds the time that a whole source has to settle grantedCount pieces.
type expiry struct {
	grantedCount int
	// firstPieceAt is when its first piece is due, and lastPieceAt its last.
	grantedAt, firstPieceAt, lastPieceAt time.Duration
}

func (s *source) getOutstandingCount() int { return s.grantedCount - s.settledCount }
func (s *source) getOverdueCount() int     { return max(0, s.expiredCount-s.settledCount) }

// getAwaitedCount returns the pieces that the fetch counts on. It never counts on a source that is still receiving.
func (s *source) getAwaitedCount() int {
	if !s.whole {
		return 0
	}
	return s.getOutstandingCount() - s.getOverdueCount()
}

// recordArrival settles a piece. Packets of a link arrive in order, so its unreliable predecessors are lost.
func (s *source) recordArrival(sequence int, reliable bool) {
	if reliable {
		sequence = s.settledCount
	}
	s.arrivedCount, s.passedCount = s.arrivedCount+1, 0
	s.settlePieces(sequence + 1)
}

// settlePieces notes that the first count pieces have arrived or are lost.
func (s *source) settlePieces(count int) {
	s.settledCount = min(max(s.settledCount, count), s.grantedCount)
	for len(s.expiries) > 0 && s.expiries[0].grantedCount <= s.settledCount {
		s.expiries = s.expiries[1:]
		// The sequence number is only the sender's claim. An honest one delivers over half of what it settles.
		s.neighbor.updateReliability(min(1, 2*float64(s.arrivedCount)/float64(s.settledCount)))
	}
}

// findGrantTime returns when the piece with the given sequence number was granted, or 0 if that grant has expired.
func (s *source) findGrantTime(sequence int) time.Duration {
	for _, next := range s.expiries {
		if sequence >= s.expiredCount && sequence < next.grantedCount {
			return next.grantedAt
		}
	}
	return 0
}

// settleGrantsBefore gives up the pieces that were granted before a piece of another order that has arrived.
func (s *source) settleGrantsBefore(grantedAt time.Duration) {
	for ; len(s.expiries) > 0 && s.expiries[0].grantedAt < grantedAt; s.expiries = s.expiries[1:] {
		s.settledCount, s.passedCount = s.expiries[0].grantedCount, s.passedCount+1
	}
}

// expireGrants stops counting on late pieces, and returns the time of the next expiry. Once the downlink has fallen
// idle, at idleAt, pieces that are due cannot be waiting in its queue, so there is no reason to wait for the last.
func (s *source) expireGrants(now, idleAt time.Duration) time.Duration {
	for ; len(s.expiries) > 0; s.expiries = s.expiries[1:] {
		next := s.expiries[0]
		if deadline := min(next.lastPieceAt, max(next.firstPieceAt, idleAt)); now < deadline {
			return deadline
		}
		s.neighbor.updateReliability(max(0, float64(s.settledCount-s.expiredCount)) / float64(next.grantedCount-s.expiredCount))
		s.expiredCount = next.grantedCount
	}
	return wire.Never
}

func (n *neighbor) updateReliability(sample float64) { n.reliability += 0.3 * (sample - n.reliability) }

// isReliable is false after about three requests or grants in a row that n did not serve.
func (n *neighbor) isReliable() bool { return n.reliability > 0.35 }

// getWeight estimates the rate at which n serves.
func (n *neighbor) getWeight() float64 {
	if !n.link.IsOpen() || !n.link.IsResponsive() {
		return 1e-3
	}
	weight := n.class.UplinkKbit * (0.01 + n.reliability*n.reliability)
	if n.class.Metered {
		weight /= 100
	}
	return weight
}

// getWeight also spreads grants over equal sources, so that the failure of one leaves the downlink busy.
func (s *source) getWeight() float64 {
	return s.neighbor.getWeight() / (float64(1+s.getOverdueCount()) + float64(s.getAwaitedCount())/10)
}
