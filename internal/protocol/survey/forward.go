package survey

import (
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A forwarder starts with one parent, and takes one more after each failed round, up to maxParentCount.
	maxParentCount = 3
	// maxQueueBytes limits the receipts that wait for one parent. Further ones are dropped, and sent again next round.
	maxQueueBytes = 512 << 10
	// In one round, a forwarder passes on the receipts of maxSeenCount devices, and maxRevisionCount of each.
	maxSeenCount     = 1 << 17
	maxRevisionCount = 4

	// A batch takes batchTime on its link, within these bounds. It waits batchDelay for more receipts.
	minBatchSize = 512
	maxBatchSize = 24 << 10
	batchTime    = 200 * time.Millisecond
	batchDelay   = 100 * time.Millisecond

	// The parents are judged by up to maxSampleCount receipts that were queued at least minFeedbackTime before a round.
	maxSampleCount  = 16
	minFeedbackTime = 2 * time.Second
)

// forwarding is the state of a session's route toward the operator.
type forwarding struct {
	parents []*parent
	// seen holds the receipts that were queued in this round. It ends loops, and the replay of valid receipts.
	// Its key is the prefix of the device key, not the serial number, which a replaced device shares with its successor.
	seen    map[[8]byte]seenReceipts
	samples []sample
	// hasLostReceipts is set once a round has lacked most of what the parents were given.
	hasLostReceipts bool
}

type seenReceipts struct {
	latest revision
	count  uint8
}

// isNew reports whether an unverified receipt of device would be passed on.
func (f *forwarding) isNew(device *record.Certificate, receipt []byte) bool {
	seen, isKnown := f.seen[[8]byte(device.DeviceKey[:])]
	if !isKnown {
		return len(f.seen) < maxSeenCount
	}
	return seen.count < maxRevisionCount && getRevision(receipt).supersedes(seen.latest)
}

type sample struct {
	serial   uint32
	queuedAt time.Duration
}

type parent struct {
	link         *link.Link
	queue        []Entry
	queuedBytes  int
	awaitsCredit bool
	// sentAt is the time of the latest batch.
	sentAt time.Duration
}

func (p *parent) addEntry(entry Entry) {
	if p.queuedBytes < maxQueueBytes {
		p.queue, p.queuedBytes = append(p.queue, entry), p.queuedBytes+entry.getSize()
	}
}

func (f *forwarding) findParent(l *link.Link) int {
	return slices.IndexFunc(f.parents, func(p *parent) bool { return p.link == l })
}

func (v *session) isOperator(l *link.Link) bool {
	return l.Certificate().DeviceKey == v.operator.DeviceKey
}

// isBacklogged ignores a slow parent as long as another keeps up.
func (f *forwarding) isBacklogged() bool {
	return len(f.parents) > 0 && !slices.ContainsFunc(f.parents, func(p *parent) bool { return p.queuedBytes < maxQueueBytes/2 })
}

// forwardReceipt queues a verified receipt of device for every parent, once in each round.
func (s *Surveyor) forwardReceipt(now time.Duration, current *session, device *record.Certificate, receipt *Receipt) {
	if !current.isNew(device, receipt.Encoded) {
		return
	}
	if current.seen == nil {
		current.seen = map[[8]byte]seenReceipts{}
	}
	key := [8]byte(device.DeviceKey[:])
	current.seen[key] = seenReceipts{receipt.revision, current.seen[key].count + 1}
	entry := Entry{Serial: device.Serial, Certificate: device.Encode(), Receipt: receipt.Encoded}
	// A station whose states will change is soon pending again, so it says nothing about the route.
	if len(current.samples) < maxSampleCount && (receipt.Results.isSettled() || device == s.config.Certificate) {
		current.samples = append(current.samples, sample{device.Serial, now})
	}
	for _, p := range current.parents {
		p.addEntry(entry)
	}
	s.sendAt = min(s.sendAt, now+batchDelay)
}

// forwardHeldReceipts sends this device's receipt and those of its neighbors, as far as they are still pending.
func (s *Surveyor) forwardHeldReceipts(now time.Duration, current *session) {
	if current.pending.contains(s.config.Certificate.Serial) {
		receipt := s.signReceipt(now, current.nonce, current.orders.prefixes)
		s.forwardReceipt(now, current, s.config.Certificate, receipt)
		if current.feedbackTime == 0 {
			s.sendDetours(now, current, receipt.Encoded)
		}
	} else if current.feedbackTime == 0 && current.number > 0 {
		current.feedbackTime = now - current.startedAt
	}
	for l, state := range current.neighbors.All() {
		if state.answer != nil && current.pending.contains(l.Certificate().Serial) {
			state.isAnswerEarly = false
			s.forwardReceipt(now, current, l.Certificate(), state.answer)
		}
	}
}

// reviewParents replaces the parents if the round, which came from source, lacks most of what they were given.
func (s *Surveyor) reviewParents(now time.Duration, current *session, source *link.Link) {
	arrivedCount, lostCount := 0, 0
	for _, sent := range current.samples {
		if !current.pending.contains(sent.serial) {
			arrivedCount++
		} else if now-sent.queuedAt >= minFeedbackTime {
			lostCount++
		}
	}
	if arrivedCount+lostCount > 0 { // Otherwise the round came too soon to judge them.
		current.samples = nil
	}
	if len(current.parents) == 0 {
		if operator := s.config.Endpoint.FindLink(current.operator.Serial); operator != nil && current.isOperator(operator) && s.findOffer(operator, current.nonce) != nil {
			source = operator
		}
		current.parents = []*parent{{link: source}}
	} else if lostCount > arrivedCount {
		failed := current.parents
		current.hasLostReceipts = true
		for _, p := range failed {
			current.neighbors.Add(p.link).failureCount++
		}
		current.parents = nil
		s.addParents(now, current, min(len(failed)+1, maxParentCount), failed)
	}
}

// addParents chooses among the links that have offered the survey: first those that have failed least, then those whose
// own receipt has arrived, then hubs. A new parent inherits the queue of the first of previous.
func (s *Surveyor) addParents(now time.Duration, current *session, count int, previous []*parent) {
	type candidate struct {
		link *link.Link
		cost float64
	}
	var candidates []candidate
	for l := range s.listNeighbors() {
		if current.collection != nil || s.findOffer(l, current.nonce) == nil || current.findParent(l) >= 0 {
			continue
		}
		device := l.Certificate()
		cost := 2*float64(current.neighbors.Add(l).failureCount) + s.config.Random.Float64()
		if current.pending.contains(device.Serial) {
			cost += 3
		}
		if !l.GetRemoteAccess().IsHub {
			cost += 0.5
		}
		if current.isOperator(l) {
			cost = -1
		}
		candidates = append(candidates, candidate{l, cost})
	}
	sort.SliceStable(candidates, func(a, b int) bool { return candidates[a].cost < candidates[b].cost })
	for _, chosen := range candidates[:min(count, len(candidates))] {
		next := &parent{link: chosen.link}
		if len(previous) > 0 {
			next.queue, next.queuedBytes = slices.Clone(previous[0].queue), previous[0].queuedBytes
		}
		current.parents = append(current.parents, next)
		if chosen.cost < 0 { // The operator needs no alternative.
			// It discards a batch that precedes its credit, and one from each neighbor in each round can fill a slow downlink.
			if index := slices.IndexFunc(previous, func(p *parent) bool { return p.link == next.link }); index >= 0 && now-previous[index].sentAt < maxRoundInterval {
				next.awaitsCredit, next.sentAt = previous[index].awaitsCredit, previous[index].sentAt
			}
			break
		}
	}
	s.sendAt = min(s.sendAt, now+batchDelay)
}

func (s *Surveyor) handleCredit(now time.Duration, l *link.Link, current *session) {
	if index := current.findParent(l); index >= 0 {
		current.parents[index].awaitsCredit = false
		s.sendBatch(now, current, current.parents[index])
	}
}

func (s *Surveyor) sendBatches(now time.Duration) {
	s.sendAt = wire.Never
	for _, current := range s.sessions {
		for _, p := range current.parents {
			s.sendBatch(now, current, p)
		}
	}
}

func (s *Surveyor) sendBatch(now time.Duration, current *session, p *parent) {
	if p.awaitsCredit || len(p.queue) == 0 {
		return
	}
	rate := float64(min(s.getAccess().Uplink, p.link.GetRemoteAccess().Downlink))
	sizeLimit := int(min(max(rate*batchTime.Seconds(), minBatchSize), maxBatchSize))
	body, entryCount := encodeNonce(current.nonce), 0
	for ; len(p.queue) > 0 && len(body) < sizeLimit; p.queue = p.queue[1:] {
		entry := p.queue[0]
		if p.queuedBytes -= entry.getSize(); current.isOperator(p.link) {
			entry.Certificate = nil
		}
		if current.pending.contains(entry.Serial) {
			body, entryCount = entry.Append(body), entryCount+1
		}
	}
	if len(p.queue) == 0 {
		p.queue = nil
	}
	if p.awaitsCredit = entryCount > 0; p.awaitsCredit {
		p.sentAt = now
		s.sendMessage(p.link, link.Message{Kind: KindReceipts, Body: body})
	}
}
