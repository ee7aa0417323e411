package chain

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// abandonedBranch lists the orders that the peer held from a branch when an operator pinned another.
type abandonedBranch struct {
	// generation and hash identify the branch's first rotation. The list is saved before the pinned chain, and
	// applies only while the chain in use lacks that rotation.
	generation uint32
	hash       record.Hash
	orders     []record.OrderID
}

// abandonBranch saves the held orders that only the chain in use authorizes, and not the one that is being saved.
func (s *Synchronizer) abandonBranch() {
	first := s.chain.At(s.findForkGeneration())
	for entry := range s.config.Index.Descending(orderset.Range{To: orderset.MaxKey}) {
		if entry.Generation >= first.Number {
			s.unexaminedOrders = append(s.unexaminedOrders, entry.ID)
		}
	}
	s.abandoned = append(s.abandoned, abandonedBranch{generation: first.Number, hash: first.Hash})
	s.saveAbandonedBranches()
	s.examineNextOrder()
}

// examineNextOrder checks the signatures of unexaminedOrders against the pinned chain, one read at a time. Both
// branches may have the same keys. No state is written before it has finished.
func (s *Synchronizer) examineNextOrder() {
	if len(s.unexaminedOrders) == 0 {
		s.scheduleAt(s.now)
		return
	}
	s.config.ReadOrder(s.now, s.unexaminedOrders[0], func(now time.Duration, result orderset.ReadResult) {
		envelope, err := record.DecodeEnvelope(s.chain.NetworkID(), result.Envelope)
		if err == nil {
			_, err = s.saving.VerifyEnvelope(envelope, s.config.VerifySignature)
		}
		if branch := &s.abandoned[len(s.abandoned)-1]; err != nil {
			branch.orders = append(branch.orders, result.ID)
		}
		s.now, s.unexaminedOrders = now, s.unexaminedOrders[1:]
		s.examineNextOrder()
	})
}

// HandleOrderAccepted takes an order off the abandoned ones, since the chain in use has authorized the same header.
func (s *Synchronizer) HandleOrderAccepted(now time.Duration, id record.OrderID) {
	for index, branch := range s.abandoned {
		if position := slices.Index(branch.orders, id); position >= 0 && !s.chain.Contains(branch.generation, branch.hash) {
			s.abandoned[index].orders = slices.Delete(branch.orders, position, position+1)
			s.saveAbandonedBranches()
			s.scheduleAt(now)
		}
	}
}

func (s *Synchronizer) saveAbandonedBranches() {
	s.saver.add(save{name: AbandonedStateName, encode: s.encodeAbandonedBranches, onSaved: s.noteSealChange})
}

// ListAbandonedOrders returns the orders that were accepted on branches that the peer has left. Their signers are
// not in the chain, so they must neither supersede other orders nor move the retention window.
func (s *Synchronizer) ListAbandonedOrders() (ids []record.OrderID) {
	for _, branch := range s.abandoned {
		if !s.chain.Contains(branch.generation, branch.hash) {
			ids = append(ids, branch.orders...)
		}
	}
	return ids
}

// HasSavedPin reports whether states record a pin.
func HasSavedPin(states map[string][]byte) bool {
	reader := wire.NewReader(states[forkStateName])
	return reader.Uint32() > 0
}

// DecodeSavedChain returns the chain in states, whose signatures were checked before it was saved.
func DecodeSavedChain(states map[string][]byte) (*record.Chain, error) {
	return record.DecodeChain(states[chainStateName], skipSignature)
}

// EncodeAbandonedOrders returns the state AbandonedStateName for orders of an unknown branch, which is in no chain.
func EncodeAbandonedOrders(ids []record.OrderID) []byte {
	return encodeBranches([]abandonedBranch{{generation: 1, orders: ids}})
}

func (s *Synchronizer) encodeAbandonedBranches() []byte { return encodeBranches(s.abandoned) }

func encodeBranches(branches []abandonedBranch) (encoded []byte) {
	for _, branch := range branches {
		encoded = append(binary.BigEndian.AppendUint32(encoded, branch.generation), branch.hash[:]...)
		encoded = binary.AppendUvarint(encoded, uint64(len(branch.orders)))
		for _, id := range branch.orders {
			encoded = append(encoded, id[:]...)
		}
	}
	return encoded
}

func (s *Synchronizer) loadAbandonedBranches() {
	for reader := wire.NewReader(s.config.State[AbandonedStateName]); reader.Len() > 0; {
		branch := abandonedBranch{generation: reader.Uint32()}
		copy(branch.hash[:], reader.Bytes(len(branch.hash)))
		branch.orders = make([]record.OrderID, reader.Count(reader.Len()/len(record.OrderID{})))
		for index := range branch.orders {
			copy(branch.orders[index][:], reader.Bytes(len(record.OrderID{})))
		}
		s.abandoned = append(s.abandoned, branch)
	}
}
