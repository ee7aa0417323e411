package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// maxWatchCount limits the records about which one link awaits an answer. The oldest is dropped first.
const maxWatchCount = maxActiveJobCount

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
	id           record.Hash
	needsForward bool
	sentLevel    storageLevel
	forwarding   *job
}

func decodeStorageMessage(body []byte) (id record.Hash, value byte, err error) {
	reader := wire.NewReader(body)
	copy(id[:], reader.Bytes(len(id)))
	value = reader.Byte()
	return id, value, reader.Finish()
}

// isStored reports whether an order or a record of the chain is on this peer's disk. An order may be pruned or damaged.
func (s *Service) isStored(id record.Hash) bool {
	return s.config.OrderSet.IsDurable(record.OrderID(id)) || s.config.Chain.HoldsRecord(id)
}

func (s *Service) handleStorageRequest(now time.Duration, l *link.Link, body []byte) error {
	id, flags, err := decodeStorageMessage(body)
	if err != nil {
		return err
	}
	c := s.getClient(now, l)
	if index := slices.IndexFunc(c.watches, func(w watch) bool { return w.id == id }); index >= 0 {
		c.watches[index].needsForward = c.watches[index].needsForward || flags&1 != 0
		return nil
	}
	if w := (watch{id: id, needsForward: flags&1 != 0}); !s.answerWatch(now, l, &w) {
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
	case w.forwarding == nil && len(s.confirmations.jobs) < maxActiveJobCount/2: // The rest is for this peer's own records.
		w.forwarding = s.addJob(now, w.id)
		w.forwarding.client, w.forwarding.wasRequested = l, true
	}
	if level > w.sentLevel {
		w.sentLevel = level
		s.send(l, link.Message{Kind: KindStored, Body: append(w.id[:], byte(level))})
	}
	if w.needsForward && level == levelStored {
		return false
	}
	s.stopForwarding(w)
	return true
}

func (s *Service) stopForwarding(w *watch) {
	if w.forwarding != nil {
		s.confirmations.jobs = slices.DeleteFunc(s.confirmations.jobs, func(j *job) bool { return j == w.forwarding })
	}
}
