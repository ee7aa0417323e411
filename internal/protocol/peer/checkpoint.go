package peer

import (
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
)

func (p *Peer) newCheckpointService(now time.Duration, config *Config) *checkpoint.Service {
	// With a generator of its own, the number of queries does not change the choices of the other packages.
	random := rand.New(rand.NewChaCha8(sha256.Sum256(append([]byte("checkpoint"), config.Seed[:]...))))
	return checkpoint.New(now, checkpoint.Config{
		Endpoint: p.endpoint, Overlay: p.overlay, Chain: p.chain, OrderSet: p.orderSet, Transfer: p.transfer,
		Reconciler: p.reconciler, Witnesses: p.witnesses, Certificate: config.Certificate, DeviceKey: config.DeviceKey,
		Random: random, Logger: config.Logger, PublicKeyCost: config.PublicKeyCost, VerifySignature: config.VerifySignature,
		WallClock: config.WallClock, OnSend: config.OnSend,
		CanVouch: p.canVouch, IsCellBase: config.Cell.IsBase(), IsCellStation: config.Cell.IsStation(),
	})
}
