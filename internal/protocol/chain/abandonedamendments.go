package chain

import (
	"encoding/binary"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// abandonedAmendments holds what a pin has voided of one generation. It applies again if the chain regains that generation.
type abandonedAmendments struct {
	generation  uint32
	hash        record.Hash
	revokedKeys record.Page
	// encoded is a sequence of length-prefixed amendments. It is empty unless the generation was the head.
	encoded []byte
}

// abandonAmendments saves the revocations and supplements of the branch that is being left.
func (s *Synchronizer) abandonAmendments() {
	for number := s.findForkGeneration(); number <= s.chain.Generation(); number++ {
		entry := abandonedAmendments{generation: number, hash: s.chain.At(number).Hash}
		for index, key := range listPageValues(s.amendments.revoked.keys) {
			if s.amendments.revoked.generations[index] == number {
				entry.revokedKeys = append(entry.revokedKeys, key[:]...)
			}
		}
		if number == s.chain.Generation() {
			for _, held := range s.amendments.current {
				entry.encoded = wire.AppendLengthPrefixed(entry.encoded, held.Encode())
			}
		}
		s.abandonedAmendments = slices.DeleteFunc(s.abandonedAmendments, func(earlier abandonedAmendments) bool { return earlier.hash == entry.hash })
		s.abandonedAmendments = append(s.abandonedAmendments, entry)
	}
	s.saver.add(save{name: abandonedAmendmentsStateName, encode: func() (encoded []byte) {
		for _, entry := range s.abandonedAmendments {
			encoded = append(binary.BigEndian.AppendUint32(encoded, entry.generation), entry.hash[:]...)
			encoded = wire.AppendLengthPrefixed(wire.AppendLengthPrefixed(encoded, entry.revokedKeys), entry.encoded)
		}
		return encoded
	}})
}

func (s *Synchronizer) loadAbandonedAmendments() {
	for reader := wire.NewReader(s.config.State[abandonedAmendmentsStateName]); reader.Len() > 0; {
		entry := abandonedAmendments{generation: reader.Uint32()}
		copy(entry.hash[:], reader.Bytes(len(entry.hash)))
		entry.revokedKeys, entry.encoded = reader.LengthPrefixed(), reader.LengthPrefixed()
		s.abandonedAmendments = append(s.abandonedAmendments, entry)
	}
}

// restoreAmendments follows each start and each change of the chain. It is idempotent, so it needs no write of its own.
func (s *Synchronizer) restoreAmendments() {
	a := &s.amendments
	for _, entry := range s.abandonedAmendments {
		if !s.chain.Contains(entry.generation, entry.hash) {
			continue
		}
		a.revoked = a.revoked.add(slices.DeleteFunc(listPageValues(entry.revokedKeys), a.revoked.keys.Contains), entry.generation, s.config.Intern)
		for reader := wire.NewReader(entry.encoded); entry.generation == s.chain.Generation() && reader.Len() > 0; {
			if amendment, err := record.DecodeAmendment(s.chain.NetworkID(), reader.LengthPrefixed()); err == nil && !a.containsID(amendment.ID()) {
				a.add(amendment)
			}
		}
	}
}

func (s *Synchronizer) listReadmittedDevices() (devices []record.DeviceKey) {
	var keys [][32]byte
	for _, entry := range s.abandonedAmendments {
		keys = append(keys, slices.DeleteFunc(listPageValues(entry.revokedKeys), s.amendments.revoked.keys.Contains)...)
	}
	for _, key := range listPageValues(record.NewPage(keys)) {
		devices = append(devices, key)
	}
	return devices
}
