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
	if err != nil || len(listed.States) > 0 {
		return listed, err
	}
	var keys [][32]byte
	s.Call(func(_ time.Duration, core *peer.Peer) { keys = core.ListRevokedKeys() })
	for _, key := range keys {
		listed.RevokedKeyPrefixes = append(listed.RevokedKeyPrefixes, hex.EncodeToString(key[:client.KeyPrefixSize]))
	}
	return listed, nil
}
