package cell

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxPartialBytes limits the shards of the blocks that are not decoded yet. Above it, the least urgent block loses its shards.
	maxPartialBytes = 512 << 10
	// requestBytes is the size of a typical request. The requests of a cell are spread over the air time of one from each station.
	requestBytes = 40
	// A request is repeated after requestInterval, and after the first quickRequestCount ever more rarely.
	requestInterval    = 1500 * time.Millisecond
	quickRequestCount  = 8
	maxRequestInterval = 30 * time.Second
	// A base that has a backlog for less than minSaturationTime suppresses no request for another block. A stream of
	// small orders would otherwise postpone the repair of a body without end, although the channel has room.
	minSaturationTime = 3 * time.Second
)

// partial is a block that a station has yet to decode.
type partial struct {
	lane
	number uint32
	// shards is nil until one has arrived. The class is then unknown, and counts as classLive.
	shards           [][]byte
	size, shardCount int
	requestAt        time.Duration
	// requestCount counts the requests since its last shard.
	requestCount int
	// wasRequested doubles the further requests for a live block.
	wasRequested bool
}

// receiver tracks the blocks of one base.
type receiver struct {
	nextNumber uint32
	partials   []*partial // by ascending number
	// hasBacklog and hasReplay are those of the last frame.
	hasBacklog, hasReplay bool
	// busySince is the first of the consecutive frames with hasBacklog.
	busySince time.Duration
	// hasLostBlocks means that the base can no longer repair a block.
	hasLostBlocks bool
}

// handleFrame takes a frame that the base has signed. An error means that the base is faulty.
func (s *Station) handleFrame(now time.Duration, f *frame) error {
	if err := s.collectFrame(now, f); err != nil {
		return err
	}
	if !f.isBeacon {
		s.extendTrust(now, sealOverhead+len(f.data))
		return nil
	}
	if s.budget.allowance = f.allowance; f.proofKind == KindNotice {
		return s.handleNotice(now, f.data)
	}
	return s.config.Checkpoints.HandleBroadcast(now, s.signer, f.proofKind, f.data)
}

// collectFrame is the part of handleFrame that tracks and decodes blocks.
func (s *Station) collectFrame(now time.Duration, f *frame) error {
	r := &s.receiver
	if f.nextNumber < r.nextNumber {
		return wire.ErrMalformed
	}
	if !r.hasBacklog || now > s.shardAt+requestInterval+computeAirTime(s.rate, maxPacketSize) {
		r.busySince = now
	}
	r.hasBacklog, r.hasReplay = f.hasBacklog, f.hasReplay
	oldestNumber := f.nextNumber - min(f.nextNumber, maxBlockCount)
	if f.isBeacon {
		oldestNumber = f.number
	}
	for len(r.partials) > 0 && r.partials[0].number < oldestNumber {
		s.dropItemsAwaiting(r.partials[0].number)
		r.partials, r.hasLostBlocks = r.partials[1:], true
	}
	r.hasLostBlocks = r.hasLostBlocks || r.nextNumber < oldestNumber
	for r.nextNumber = max(r.nextNumber, oldestNumber); r.nextNumber < f.nextNumber; r.nextNumber++ {
		r.partials = append(r.partials, &partial{number: r.nextNumber, requestAt: s.drawRequestTime(now)})
	}
	if f.isBeacon {
		return nil
	}
	s.shardAt = now
	if index := slices.IndexFunc(r.partials, func(p *partial) bool { return p.number == f.number }); index >= 0 {
		if isFinished, err := s.addShard(now, r.partials[index], f); err != nil {
			return err
		} else if isFinished {
			r.partials = slices.Delete(r.partials, index, index+1)
		}
	}
	s.suppressRequests(now, f)
	return nil
}

func (s *Station) addShard(now time.Duration, p *partial, f *frame) (isFinished bool, err error) {
	code := selectCode(f.size)
	switch {
	case f.isReplay && !s.catchUp.isReplaying:
		return true, nil
	case p.shards == nil:
		s.receiver.makeRoom(f.size)
		p.shards, p.size = make([][]byte, code.TotalCount()), f.size
	case p.size != f.size:
		return false, wire.ErrMalformed
	}
	if p.lane, p.requestCount = (lane{f.class, f.isReplay}), 0; p.shards[f.index] == nil {
		p.shards[f.index], p.shardCount = f.data, p.shardCount+1
	}
	if p.shardCount < code.DataCount() {
		return false, nil
	}
	decoded, err := code.Decode(p.shards)
	if err != nil {
		return false, err
	}
	items, err := decodeItems(decoded)
	if err == nil {
		s.holdItems(now, items, f)
	}
	return true, err
}

// makeRoom frees shards until a block of size bytes fits.
func (r *receiver) makeRoom(size int) {
	for {
		var victim *partial
		byteCount := size
		for _, p := range r.partials {
			if byteCount += p.size; p.size > 0 && (victim == nil || p.class >= victim.class) {
				victim = p
			}
		}
		if byteCount <= maxPartialBytes {
			return
		}
		victim.shards, victim.size, victim.shardCount = nil, 0, 0
	}
}

// drawRequestTime returns a time at which every shard that was sent before now has arrived.
func (s *Station) drawRequestTime(now time.Duration) time.Duration {
	size := requestBytes
	if s.link == nil {
		size = typicalRequestSize
	}
	spread := time.Duration(s.base.stationCount) * computeAirTime(s.rate, size)
	return now + transitTime + drawDelay(s.config.Random, spread)
}

// suppressRequests postpones the requests for the block of f, and for those that the base would send after it.
// So the repair for one station suppresses the requests of the others, although they do not hear each other.
func (s *Station) suppressRequests(now time.Duration, f *frame) {
	endAt := now + time.Duration(float64(f.remainingCount)*float64(computeAirTime(s.rate, sealOverhead+len(f.data)))/channelShare)
	if f.remainingCount > 0 { // Other traffic may delay those shards.
		endAt += 2 * transitTime
	}
	isSaturated := endAt > s.receiver.busySince+minSaturationTime
	for _, p := range s.receiver.partials {
		switch {
		case p.number == f.number:
			p.requestAt = s.drawRequestTime(endAt)
		case isSaturated && (p.class > f.class || p.class == f.class && p.number > f.number):
			p.requestAt = max(p.requestAt, s.drawRequestTime(endAt))
		}
	}
}

// requestRepairs asks for the most urgent blocks once one of them is due. A base that is silent gets no request.
func (s *Station) requestRepairs(now time.Duration) {
	due := slices.DeleteFunc(slices.Clone(s.receiver.partials), func(p *partial) bool { return !s.isDue(now, p.requestAt) })
	if len(due) == 0 || now > s.heardAt+requestSilence || s.link == nil && !s.isDue(now, s.listening.requestBudget.ReadyAt(now, 1)) {
		return
	}
	slices.SortStableFunc(due, func(a, b *partial) int { return int(a.class) - int(b.class) })
	var repairs []repair
	copyCount := 0
	retryAt := s.drawRequestTime(now + requestInterval)
	for _, p := range due {
		p.requestAt = retryAt + min(requestInterval<<min(max(p.requestCount-quickRequestCount, 0), 8)-requestInterval, maxRequestInterval)
		if s.wakeAt(p.requestAt); len(repairs) == maxRepairCount {
			continue
		}
		if p.class == classLive && p.wasRequested && p.requestCount < quickRequestCount {
			copyCount = 1
		}
		request := repair{number: p.number}
		p.wasRequested = true
		if p.requestCount++; p.shards != nil {
			request.missingCount = selectCode(p.size).DataCount() - p.shardCount
		}
		repairs = append(repairs, request)
	}
	s.counters.RepairRequests++
	if s.link != nil {
		s.link.Send(link.Message{Kind: KindRepair, Body: encodeRepairs(repairs), Unacknowledged: true, Copies: copyCount})
		return
	}
	for count := 0; count <= copyCount && s.listening.requestBudget.Take(now, 1); count++ {
		s.sendRequest(KindRepair, encodeRepairs(repairs))
	}
}
