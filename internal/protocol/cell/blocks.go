package cell

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxRetainedBytes limits the blocks that can be repaired.
	maxRetainedBytes = 1 << 20

	// The first shards of a block reach all its stations with the probability firstSuccess. A further shard for all costs
	// more than a request and a repair for the few. A repair reaches those that have asked with repairSuccess,
	// and one of a live block that has had a repair with urgentSuccess.
	firstSuccess  = 0.6
	repairSuccess = 0.9
	urgentSuccess = 0.98
	// The assumed loss rate moves by lossStep so that repairedShare of the blocks need a repair.
	initialLossRate, minLossRate, maxLossRate = 0.2, 0.01, 0.35
	lossStep                                  = 0.02
	repairedShare                             = 0.35
	// A live block that has been sent maxRepairFactor times over yields to the new ones, so that one station cannot starve them.
	maxRepairFactor = 6
	// A pending block of classBacklog gets backlogTurn between two live blocks. Short live blocks would otherwise fill the channel.
	backlogTurn = 2500 * time.Millisecond
	// The repairs for one station may take repairBurst of air time at once, and then repairShare. Further ones need an idle channel.
	repairBurst = 10 * time.Second
	repairShare = 0.25
)

// block is an erasure-coded list of items.
type block struct {
	lane
	number  uint32
	encoded []byte
	// orderIDs lists the orders that a station can complete from it.
	orderIDs []record.OrderID
	// supersededPrefixes has those with a successor that the block does not name. Unless it is empty, the block is outdated.
	supersededPrefixes []uint64
	// shards is nil unless pendingCount is positive.
	shards                              [][]byte
	firstCount, pendingCount, sentCount int
	// requestCount counts the requests since its last shard. isAnnounced means that its next shard goes ahead of all classes.
	requestCount             int
	isAnnounced, wasRepaired bool
	createdAt, sentAt        time.Duration
}

// blockStore holds the latest blocks of a base.
type blockStore struct {
	retained   []*block // by ascending number, without gaps
	byteCount  int
	nextNumber uint32
	// isNextReserved means that frames already count the block with nextNumber.
	isNextReserved bool
	// noticed is the block whose notice is the next frame, or nil.
	noticed  *block
	lossRate float64
	// liveSentAt is the last shard of the first transmission of a live block.
	liveSentAt time.Duration
}

func (s *blockStore) getOldestNumber() uint32 { return s.nextNumber - uint32(len(s.retained)) }

// getAnnouncedNumber returns frame.nextNumber.
func (s *blockStore) getAnnouncedNumber() uint32 {
	if s.isNextReserved {
		return s.nextNumber + 1
	}
	return s.nextNumber
}

// selectBlock returns the block whose shard is next, or nil.
func (s *blockStore) selectBlock() (best *block) {
	for _, candidate := range s.retained {
		if candidate.pendingCount > 0 && candidate.isAnnounced {
			return candidate
		} else if candidate.pendingCount > 0 && (best == nil || candidate.class < best.class) {
			best = candidate
		}
	}
	return best
}

// computeShardCount returns the least number of shards of which each of stationCount stations gets neededCount with the
// probability success, if they lose packets independently.
func computeShardCount(neededCount, stationCount int, lossRate, success float64) (shardCount int) {
	// lacking[index] is the probability that a station has exactly index shards.
	lacking := make([]float64, neededCount)
	lacking[0] = 1
	for probability := 0.0; probability < success; shardCount++ {
		complete := 1.0
		for index := neededCount - 1; index >= 0; index-- {
			if lacking[index] *= lossRate; index > 0 {
				lacking[index] += lacking[index-1] * (1 - lossRate)
			}
			complete -= lacking[index]
		}
		probability = 1
		for range max(stationCount, 1) {
			probability *= complete
		}
	}
	return shardCount
}

func (b *Base) addBlock(now time.Duration, l lane, items []*item) {
	b.wakeAt(now)
	s := &b.blocks
	for len(items) > 0 {
		added := &block{lane: l, number: s.nextNumber, createdAt: now, sentAt: now}
		for count := 0; len(items) > 0 && count < maxBlockItemCount; items, count = items[1:], count+1 {
			extended := appendItem(added.encoded, items[0])
			if len(extended) > maxBlockSize && count > 0 {
				break
			}
			if added.encoded = extended; items[0].kind == itemOrder {
				added.orderIDs = append(added.orderIDs, items[0].id)
			}
		}
		stationCount := b.stationCount
		if l.isReplay {
			stationCount = min(stationCount, b.queue.replayerCount)
		} else {
			s.lossRate = max(s.lossRate-lossStep*repairedShare, minLossRate)
		}
		if b.hasListeners() { // The other holders collect it while they await their answers.
			stationCount = max(stationCount, len(b.keyHolders))
		}
		added.firstCount = computeShardCount(selectCode(len(added.encoded)).DataCount(), stationCount, s.lossRate, firstSuccess)
		added.pendingCount, s.isNextReserved = added.firstCount, false
		s.retained, s.nextNumber, s.byteCount = append(s.retained, added), s.nextNumber+1, s.byteCount+len(added.encoded)
	}
	for len(s.retained) >= maxBlockCount || s.byteCount > maxRetainedBytes { // A reserved block counts too.
		s.byteCount -= len(s.retained[0].encoded)
		s.retained[0], s.retained = nil, s.retained[1:]
	}
}

// scheduleRepairs ignores a request that has crossed the last shards of its block.
func (b *Base) scheduleRepairs(now time.Duration, budget *wire.Budget, repairs []repair) {
	s := &b.blocks
	b.counters.RepairRequests++
	for _, r := range repairs {
		index := r.number - s.getOldestNumber()
		isOverBudget := budget.Available(now) <= 0
		if index >= uint32(len(s.retained)) || isOverBudget && b.hasBacklog() {
			continue
		}
		requested := s.retained[index]
		if requested.pendingCount == 0 && now < requested.sentAt+transitTime+computeAirTime(b.rate, maxPacketSize) {
			continue
		}
		if requested.class == classLive && (now > requested.createdAt+liveDuration || requested.sentCount > maxRepairFactor*requested.firstCount) {
			requested.class = classBacklog
		}
		if !requested.wasRepaired && !requested.isReplay && requested.pendingCount == 0 && now < requested.createdAt+liveDuration {
			requested.wasRepaired, s.lossRate = true, min(s.lossRate+lossStep, maxLossRate)
		}
		code := selectCode(len(requested.encoded))
		dataCount := code.DataCount()
		missingCount := min(r.missingCount, dataCount)
		if missingCount == 0 && requested.class == classLive {
			missingCount = dataCount
		} else if missingCount == 0 { // One shard tells the station the block's class, and whether it needs the block.
			missingCount, requested.isAnnounced = 1, now > requested.sentAt+beaconInterval/2
		}
		requested.requestCount = min(requested.requestCount+1, b.stationCount)
		success := repairSuccess
		if requested.class == classLive && requested.sentCount > requested.firstCount {
			success = urgentSuccess
		}
		addedCount := max(computeShardCount(missingCount, requested.requestCount, s.lossRate, success)-requested.pendingCount, 0)
		if requested.pendingCount += addedCount; !isOverBudget {
			budget.Charge(now, float64(addedCount)*computeAirTime(b.rate, sealOverhead+code.ShardLength()).Seconds())
		}
	}
	b.wakeAt(now)
}

// sendNextShard makes a new block only when no shard of its class is pending, so that blocks grow with the load.
func (b *Base) sendNextShard(now time.Duration) {
	limit := classCount
	if next := b.blocks.selectBlock(); next != nil {
		if limit = next.class; limit == classBacklog && now < b.blocks.liveSentAt+backlogTurn {
			limit = classLive
		}
	}
	b.buildBlock(now, limit)
	next := b.blocks.selectBlock()
	if next == nil {
		return
	}
	isOutdated := next.isNextShardOutdated()
	if isOutdated && (!b.numberSuccessors(now) || next.number < b.blocks.getOldestNumber()) { // The new blocks may displace it.
		return
	}
	if next.shards == nil {
		var err error
		if next.shards, err = selectCode(len(next.encoded)).Encode(next.encoded); err != nil {
			b.config.Logger.Error("block cannot be encoded", "size", len(next.encoded), "error", err)
			next.pendingCount = 0
			return
		}
	}
	if next.class == classLive && next.sentCount < next.firstCount {
		b.blocks.liveSentAt = now
	}
	index := next.sentCount % len(next.shards)
	next.pendingCount, next.sentCount, next.sentAt = next.pendingCount-1, next.sentCount+1, now
	b.sendFrame(now, &frame{
		number: next.number, class: next.class, isReplay: next.isReplay, isOutdated: isOutdated,
		size: len(next.encoded), index: index, remainingCount: min(next.pendingCount, 255), data: next.shards[index],
	})
	if next.isAnnounced = false; next.pendingCount == 0 {
		if next.shards, next.requestCount = nil, 0; isOutdated {
			b.scheduleNotice(next)
		}
	}
	if !b.hasBacklog() {
		b.beaconAt = min(b.beaconAt, b.freeAt+tailBeaconDelay)
	}
}
