// Package bridge holds what the bridges from a consumer to an application have in common.
package bridge

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/osutil/graceful"
)

// ShutdownTimeout bounds the wait for the last acknowledgement at shutdown.
const ShutdownTimeout = 5 * time.Second

// AcknowledgeOrder continues for up to ShutdownTimeout after ctx has ended.
// It is no error if the peer does not know the attempt, as after a restore.
func AcknowledgeOrder(ctx context.Context, consumer *client.Consumer, acknowledgement client.Acknowledgement, logger *slog.Logger) error {
	ctx, cancel := graceful.ExtendContext(ctx, ShutdownTimeout)
	defer cancel()
	switch err := consumer.Acknowledge(ctx, acknowledgement); {
	case client.HasCode(err, client.CodeNotFound) || client.HasCode(err, client.CodeInvalidRequest):
		logger.Warn("the peer has not recorded a result", "order_id", acknowledgement.ID, "error", err)
		return consumer.CheckEpoch(ctx)
	case err != nil:
		return fmt.Errorf("acknowledge order %s: %w", acknowledgement.ID, err)
	}
	return nil
}
