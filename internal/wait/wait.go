// Package wait suspends and wakes goroutines.
package wait

import (
	"context"
	"time"
)

// Sleep reports whether duration has passed before ctx ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Notify sends to wakeups without blocking. With a capacity of 1, the receiver misses no notification.
func Notify(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}
