package surveys

import (
	"encoding/hex"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

// ListStates is Store.ListStates, with the revoked keys in the last page. A revocation changes no saved state.
func (s *Scheduler) ListStates(cursor uint64) (client.StationStateList, error) {
	listed, err := s.Store.ListStates(cursor)
	if err == nil && len(listed.States) == 0 {
		listed.RevokedKeyPrefixes = s.listRevokedPrefixes()
	}
	return listed, err
}

// ListRecords is Store.ListRecords, with the revoked keys in the last page.
func (s *Scheduler) ListRecords(cursor uint64) (client.StationRecordList, error) {
	listed, err := s.Store.ListRecords(cursor)
	if err == nil && len(listed.Records) == 0 {
		listed.RevokedKeyPrefixes = s.listRevokedPrefixes()
	}
	return listed, err
}

func (s *Scheduler) listRevokedPrefixes() (prefixes []string) {
	var keys [][32]byte
	s.Call(func(_ time.Duration, core *peer.Peer) { keys = core.ListRevokedKeys() })
	for _, key := range keys {
		prefixes = append(prefixes, hex.EncodeToString(key[:client.KeyPrefixSize]))
	}
	return prefixes
}
