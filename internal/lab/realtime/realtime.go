// Package realtime holds the waiting that the lab's real-time runners share.
package realtime

import (
	"context"
	"time"
)

// SleepFor returns after duration, or when ctx ends. It reports whether ctx is still active.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
