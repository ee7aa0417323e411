package chain

import (
	"encoding/binary"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// maxAbandonedBranches limits the branches whose orders are remembered. The oldest is forgotten first.
const maxAbandonedBranches = 8

// abandonedBranch lists the orders that the peer held from a branch when an operator pinned another.
type abandonedBranch struct {
	// generation and hash identify the branch's first rotation. The list is saved before the pinned chain, and
	// applies only while the chain in use lacks that rotation.
	generation uint32
	hash       record.Hash
	orders     []record.OrderID
}

// abandonBranch saves the held orders of the generations that pinned does not share with the chain in use.
func (s *Synchronizer) abandonBranch(pinned *record.Chain) {
	generations := s.chain.ListGenerations()
	first := generations[slices.IndexFunc(generations, func(g *record.Generation) bool { return !pinned.Contains(g.Number, g.Hash) })]
	branch := abandonedBranch{generation: first.Number, hash: first.Hash}
	for entry := range s.config.Index.Descending(orderset.Range{To: orderset.MaxKey}) {
		if entry.Generation >= first.Number {
			branch.orders = append(branch.orders, entry.ID)
		}
	}
	s.abandoned = append(s.abandoned[max(0, len(s.abandoned)+1-maxAbandonedBranches):], branch)
	s.saver.add(save{name: abandonedStateName, encode: s.encodeAbandonedBranches})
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

func (s *Synchronizer) encodeAbandonedBranches() (encoded []byte) {
	for _, branch := range s.abandoned {
		encoded = append(binary.BigEndian.AppendUint32(encoded, branch.generation), branch.hash[:]...)
		encoded = binary.AppendUvarint(encoded, uint64(len(branch.orders)))
		for _, id := range branch.orders {
			encoded = append(encoded, id[:]...)
		}
	}
	return encoded
}

func (s *Synchronizer) loadAbandonedBranches() {
	for reader := wire.NewReader(s.config.State[abandonedStateName]); reader.Len() > 0; {
		branch := abandonedBranch{generation: reader.Uint32()}
		copy(branch.hash[:], reader.Bytes(len(branch.hash)))
		branch.orders = make([]record.OrderID, reader.Count(reader.Len()/len(record.OrderID{})))
		for index := range branch.orders {
			copy(branch.orders[index][:], reader.Bytes(len(record.OrderID{})))
		}
		s.abandoned = append(s.abandoned, branch)
	}
}
