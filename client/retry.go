package client

import (
	"context"
	"errors"
	"time"

	"marrowbasin.example/quorumcast/internal/wait"
)

const (
	// retryInterval is the pause between attempts to reach the daemon.
	retryInterval = 200 * time.Millisecond
	// retryReportInterval is the pause between calls of Client.OnRetry.
	retryReportInterval = time.Minute
)

// retryWhileUnavailable repeats request until it returns anything other than
// ErrUnavailable, or ctx ends.
func (c *Client) retryWhileUnavailable(ctx context.Context, request func() error) error {
	var reportTime time.Time
	for {
		err := request()
		if !errors.Is(err, ErrUnavailable) {
			return err
		}
		if c.OnRetry != nil && time.Since(reportTime) >= retryReportInterval {
			reportTime = time.Now()
			c.OnRetry(err)
		}
		if !wait.Sleep(ctx, retryInterval) {
			return ctx.Err()
		}
	}
}
