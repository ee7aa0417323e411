package simulator

import (
	"errors"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

// consumerStorage is a node's disk as a delivery.Storage, during one process.
type consumerStorage struct {
	node *node
	// writes holds those that are in progress, in order.
	writes []consumerWrite
}

type consumerWrite struct {
	peer.StateWrite
	syncedAt time.Duration
}

// newStoreEntry returns the entry of an order that was delivered when it was issued.
func newStoreEntry(order *record.VerifiedOrder, sequence uint64) store.Entry {
	header := order.Header()
	return store.Entry{
		Sequence: sequence, ID: order.ID(), Generation: header.Generation, PayloadSize: uint32(header.PayloadSize), IssuedAt: header.IssuedAt,
		ExpiresAt: header.ExpiresAt, DeliveredAt: header.IssuedAt, Subject: header.Subject, TargetGroups: header.TargetGroups, OneShot: header.OneShot,
	}
}

func (s *consumerStorage) LastSequence() uint64 {
	return uint64(s.node.disk.historyCount + len(s.node.disk.log))
}

func (s *consumerStorage) findOrderIndex(sequence uint64) int {
	if position := int(sequence) - 1 - s.node.disk.historyCount; position >= 0 {
		return int(s.node.disk.log[position].orderIndex)
	}
	return int(sequence) - 1
}

func (s *consumerStorage) GetEntry(sequence uint64) (store.Entry, bool) {
	if sequence == 0 || sequence > s.LastSequence() {
		return store.Entry{}, false
	}
	d := &s.node.disk
	entry := newStoreEntry(d.simulation.workload.Orders[s.findOrderIndex(sequence)].Verified, sequence)
	if position := int(sequence) - 1 - d.historyCount; position >= 0 {
		entry.DeliveredAt = d.log[position].deliveredAt
	} else {
		entry.Recovered = d.isReplaced
	}
	return entry, true
}

func (s *consumerStorage) FindEntry(id record.OrderID) (store.Entry, bool) {
	orderIndex, _, found := s.node.simulation.checker.FindOrder(id)
	if !found {
		return store.Entry{}, false
	}
	return s.GetEntry(uint64(s.node.disk.findSequence(orderIndex)))
}

func (s *consumerStorage) Read(sequence uint64) (store.Record, error) {
	return store.Record{Payload: s.node.simulation.workload.Orders[s.findOrderIndex(sequence)].Payload}, nil
}

func (s *consumerStorage) WriteState(name string, data []byte) error {
	s.queueWrite(peer.StateWrite{Name: name, Data: data}, stateSyncCount)
	return nil
}

func (s *consumerStorage) IsRenumbered(uint64) bool { return false }

// SyncMarker queues a write without a name, which only takes time.
func (s *consumerStorage) SyncMarker() error {
	s.queueWrite(peer.StateWrite{}, 1)
	return nil
}

func (s *consumerStorage) queueWrite(write peer.StateWrite, syncCount time.Duration) {
	start := s.node.now
	if len(s.writes) > 0 {
		start = s.writes[len(s.writes)-1].syncedAt
	}
	s.writes = append(s.writes, consumerWrite{write, start + syncCount*scenario.ConvertMilliseconds(s.node.group.FsyncMilliseconds)})
}

// commitWrites completes the writes that are synced by a time.
func (s *consumerStorage) commitWrites(at time.Duration) {
	for ; len(s.writes) > 0 && s.writes[0].syncedAt <= at; s.writes = s.writes[1:] {
		if s.writes[0].Name != "" {
			s.node.disk.replaceState(s.node.now, s.writes[0].StateWrite)
		}
		s.node.cpu.countOrderSync()
	}
}

// Only the API of a daemon uses the remaining methods.

func (*consumerStorage) RemoveState(string) error             { return errors.ErrUnsupported }
func (*consumerStorage) ResolveCursor(string) (uint64, error) { return 0, errors.ErrUnsupported }
func (*consumerStorage) Changed() <-chan struct{}             { return nil }
