package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// maxWatchCount limits the records about which one link awaits an answer. The oldest is dropped first.
const maxWatchCount = maxActiveJobCount

// One answer names up to maxNamedSuccessorCount of the latest maxExaminedSuccessorCount orders of a subject,
// and of the earlier ones that share a target with the order.
const maxNamedSuccessorCount, maxExaminedSuccessorCount = 4, 64

// storageLevel is what a peer says about a record.
type storageLevel uint8

const (
	levelNone      storageLevel = iota
	levelStored                 // it has the record on disk
	levelAlone                  // and knows no peer other than the one that asked
	levelForwarded              // and a peer other than the one that asked has confirmed the record to it
)

// watch is a request of KindStorageRequest that is not fully answered.
type watch struct {
	id                            record.Hash
	needsForward, needsSuccessors bool
	sentLevel                     storageLevel
	forwarding                    *job
}

func readStorageMessage(reader *wire.Reader) (id record.Hash, value byte) {
	copy(id[:], reader.Bytes(len(id)))
	return id, reader.Byte()
}

// appendSuccessors appends the ID prefixes of held orders that may outrank id at one of its targets, those that certainly do first.
func (s *Service) appendSuccessors(encoded []byte, id record.Hash) []byte {
	index := s.config.OrderSet.Index()
	entry, isOrder := index.Find(record.OrderID(id))
	if !isOrder {
		return encoded
	}
	var candidates []*orderset.Entry
	targets := entry.Targets.List()
	isServable := func(later *orderset.Entry) bool { return later.IsReadable() && s.config.Chain.IsSealed(*later) }
	for _, later := range index.ListHighest(&entry, isServable) {
		if len(candidates) >= maxExaminedSuccessorCount && !later.Targets.Matches(targets) {
			continue
		}
		if candidates = append(candidates, later); later.Covers(&entry) {
			break
		}
	}
	successors, _ := entry.SelectOverlapping(candidates)
	for _, successor := range successors[:min(len(successors), maxNamedSuccessorCount)] {
		encoded = binary.BigEndian.AppendUint64(encoded, successor.ID.Prefix())
	}
	return encoded
}

// isStored reports whether an order or a record of the chain is on this peer's disk. An order may be pruned or damaged.
func (s *Service) isStored(id record.Hash) bool {
	return s.config.OrderSet.IsDurable(record.OrderID(id)) || s.config.Chain.HoldsRecord(id)
}

func (s *Service) handleStorageRequest(now time.Duration, l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	id, flags := readStorageMessage(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	if s.config.OnStorageRequested != nil {
		s.config.OnStorageRequested(now, l, record.OrderID(id))
	}
	c := s.getClient(now, l)
	if index := slices.IndexFunc(c.watches, func(w watch) bool { return w.id == id }); index >= 0 {
		c.watches[index].needsForward = c.watches[index].needsForward || flags&1 != 0
		c.watches[index].sentLevel = levelNone // The client no longer relies on an earlier answer.
		if s.answerWatch(now, l, &c.watches[index]) {
			c.watches = slices.Delete(c.watches, index, index+1)
		}
		return nil
	}
	if w := (watch{id: id, needsForward: flags&1 != 0, needsSuccessors: flags&2 != 0}); !s.answerWatch(now, l, &w) {
		if len(c.watches) == maxWatchCount {
			s.stopForwarding(&c.watches[0])
			c.watches = c.watches[1:]
		}
		c.watches = append(c.watches, w)
	}
	return nil
}

func (s *Service) answerWatches(now time.Duration) {
	for l, c := range s.clients.All() {
		watches := c.watches
		c.watches = c.watches[:0]
		for _, w := range watches {
			if !s.answerWatch(now, l, &w) {
				c.watches = append(c.watches, w)
			}
		}
		if len(c.watches) == 0 && now >= c.askedAt+clientTimeout {
			s.clients.Delete(l)
		}
	}
}

// answerWatch sends what is new about w, and reports whether that completes the answer.
func (s *Service) answerWatch(now time.Duration, l *link.Link, w *watch) bool {
	if entry, _ := s.config.OrderSet.Index().Find(record.OrderID(w.id)); !s.isStored(w.id) || !entry.IsReadable() {
		return false
	}
	level := levelStored
	switch {
	case !w.needsForward:
	case w.forwarding != nil && s.summarizeJob(w.forwarding).IsConfirmed:
		level = levelForwarded
	case !s.knowsOtherPeer(l):
		level = levelAlone
	case w.forwarding == nil && s.confirmations.forwardingCount < maxForwardingJobCount:
		s.confirmations.forwardingCount++
		w.forwarding = s.addJob(now, w.id)
		w.forwarding.client, w.forwarding.wasRequested = l, true
	}
	if level > w.sentLevel {
		w.sentLevel = level
		body := slices.Concat(w.id[:], []byte{byte(level)})
		if w.needsSuccessors {
			body = s.appendSuccessors(body, w.id)
		}
		s.send(l, link.Message{Kind: KindStored, Body: body})
	}
	if w.needsForward && level == levelStored {
		return false
	}
	s.stopForwarding(w)
	return true
}

func (s *Service) stopForwarding(w *watch) {
	if w.forwarding != nil {
		s.removeJobs(func(j *job) bool { return j == w.forwarding })
		s.wakeAt(wire.Past) // Another watch may be waiting for a job.
	}
}
