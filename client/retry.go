package client

import (
	"context"
	"errors"
	"time"
)

// retryInterval is the pause between attempts to reach the daemon.
const retryInterval = 200 * time.Millisecond

// retryWhileUnavailable repeats request until it returns anything other than
// ErrUnavailable, or ctx ends.
func retryWhileUnavailable(ctx context.Context, request func() error) error {
	for {
		if err := request(); !errors.Is(err, ErrUnavailable) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryInterval):
		}
	}
}
