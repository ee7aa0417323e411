package survey

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A forwarder starts with one parent, and takes one more after each failed round, up to maxParentCount.
	maxParentCount = 3
	// maxQueueBytes limits the receipts that wait for one parent. Further ones are dropped, and sent again next round.
	maxQueueBytes = 512 << 10
	// maxSeenCount limits the receipts that a forwarder passes on in one round.
	maxSeenCount = 1 << 17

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
	seen    map[receiptKey]bool
	samples []sample
	// hasArrived is set once a round has shown this device's own receipt. It may be pending again for a refresh.
	hasArrived bool
}

// receiptKey is not the serial number, which a replaced device shares with its successor.
type receiptKey struct {
	keyPrefix uint64
	state     State
}

func newReceiptKey(device *record.Certificate, receipt []byte) receiptKey {
	return receiptKey{binary.BigEndian.Uint64(device.DeviceKey[:]), getState(receipt)}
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
}

func (p *parent) addEntry(entry Entry) {
	if p.queuedBytes < maxQueueBytes {
		p.queue, p.queuedBytes = append(p.queue, entry), p.queuedBytes+entry.getSize()
	}
}

func (f *forwarding) findParent(l *link.Link) int {
	return slices.IndexFunc(f.parents, func(p *parent) bool { return p.link == l })
}

// isBacklogged ignores a slow parent as long as another keeps up.
func (f *forwarding) isBacklogged() bool {
	return len(f.parents) > 0 && !slices.ContainsFunc(f.parents, func(p *parent) bool { return p.queuedBytes < maxQueueBytes/2 })
}

// forwardEntry queues a verified receipt of device for every parent, once in each round.
func (s *Surveyor) forwardEntry(now time.Duration, current *session, device *record.Certificate, entry Entry) {
	key := newReceiptKey(device, entry.Receipt)
	if current.seen[key] || len(current.seen) >= maxSeenCount {
		return
	}
	if current.seen == nil {
		current.seen = map[receiptKey]bool{}
	}
	current.seen[key] = true
	if entry.Serial = device.Serial; entry.Certificate == nil {
		entry.Certificate = device.Encode()
	}
	// A station that lacks the order stays pending, so it says nothing about the route.
	if len(current.samples) < maxSampleCount && (key.state != StateMissing || device == s.config.Certificate) {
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
		receipt := s.signReceipt(current.nonce, current.orderID.Prefix())
		s.forwardEntry(now, current, s.config.Certificate, Entry{Receipt: receipt})
		if !current.hasArrived {
			s.sendDetours(now, current, receipt)
		}
	} else {
		current.hasArrived = true
	}
	for l, state := range current.neighbors.All() {
		if state.answer != nil {
			s.forwardEntry(now, current, l.Certificate(), Entry{Receipt: state.answer})
		}
	}
}

// reviewParents replaces the parents if the round, which came from source, lacks most of what they were given.
func (s *Surveyor) reviewParents(now time.Duration, current *session, source *link.Link) {
	balance := 0
	for _, sent := range current.samples {
		if !current.pending.contains(sent.serial) {
			balance++
		} else if now-sent.queuedAt >= minFeedbackTime {
			balance--
		}
	}
	current.samples = nil
	if len(current.parents) == 0 {
		if operator := s.config.Endpoint.FindLink(current.operator.Serial); operator != nil && s.findOffer(operator, current.nonce) != nil {
			source = operator
		}
		current.parents = []*parent{{link: source}}
	} else if balance < 0 {
		failed := current.parents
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
		if !overlay.IsHub(device.Link) {
			cost += 0.5
		}
		if device.Serial == current.operator.Serial {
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
			break
		}
	}
	s.sendAt = min(s.sendAt, now+batchDelay)
}

func (s *Surveyor) handleCredit(l *link.Link, current *session) {
	if index := current.findParent(l); index >= 0 {
		current.parents[index].awaitsCredit = false
		s.sendBatch(current, current.parents[index])
	}
}

func (s *Surveyor) sendBatches() {
	s.sendAt = wire.Never
	for _, current := range s.sessions {
		for _, p := range current.parents {
			s.sendBatch(current, p)
		}
	}
}

func (s *Surveyor) sendBatch(current *session, p *parent) {
	if p.awaitsCredit || len(p.queue) == 0 {
		return
	}
	remote := p.link.Certificate()
	rate := link.ConvertToBytesPerSecond(min(s.config.Link.UplinkKbit, remote.Link.DownlinkKbit))
	sizeLimit := int(min(max(rate*batchTime.Seconds(), minBatchSize), maxBatchSize))
	body, entryCount := encodeNonce(current.nonce), 0
	for ; len(p.queue) > 0 && len(body) < sizeLimit; p.queue = p.queue[1:] {
		entry := p.queue[0]
		if p.queuedBytes -= entry.getSize(); remote.Serial == current.operator.Serial {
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
		s.sendMessage(p.link, link.Message{Kind: KindReceipts, Body: body})
	}
}
