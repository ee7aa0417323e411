package peer

import (
	"errors"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/record"
)

// ErrExcluded means that an order was handed to a peer that the administrators have cut off.
var ErrExcluded = errors.New("the administrators have revoked or excluded this device, so it takes no further order; enroll it again with a new key")

// ImportChain is chain.Synchronizer.Import. Exactly one PublishResult with token follows.
func (p *Peer) ImportChain(now time.Duration, token uint64, imported *chain.Import) {
	p.setTime(now)
	p.startPublication(now, &publication{result: PublishResult{Token: token}, imported: imported, expiresAt: now + publishTimeout})
}

// SignForCourier is survey.Surveyor.SignForCourier.
func (p *Peer) SignForCourier(now time.Duration, nonce uint64, ids []record.OrderID) ([]byte, error) {
	p.setTime(now)
	return p.surveyor.SignForCourier(now, nonce, ids)
}

// IsRevoked reports whether the administrators have revoked key.
func (p *Peer) IsRevoked(key record.DeviceKey) bool { return p.chain.IsRevoked(key) }

// ListRevokedKeys returns the keys for which IsRevoked is true, in ascending order.
func (p *Peer) ListRevokedKeys() [][32]byte { return p.chain.ListRevokedKeys() }
