package daemon

import (
	"context"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

// ImportChain returns once imported is on disk.
func (d *Daemon) ImportChain(ctx context.Context, imported *chain.Import) error {
	_, errs := d.submit(ctx, []*record.File{nil}, func(now time.Duration, core *peer.Peer, token uint64, _ int) { core.ImportChain(now, token, imported) })
	if errs[0] != nil {
		d.options.Logger.Warn("carried chain not imported", "head_hash", imported.Chain.HeadHash().String(), "error", errs[0])
	}
	return errs[0]
}
