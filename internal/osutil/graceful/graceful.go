// Package graceful lets work that has begun finish after a stop signal.
package graceful

import (
	"context"
	"time"
)

// ExtendContext returns a context that ends gracePeriod after parent.
func ExtendContext(parent context.Context, gracePeriod time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(gracePeriod, cancel) })
	return ctx, func() { stop(); cancel() }
}
