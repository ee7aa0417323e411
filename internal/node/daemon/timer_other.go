//go:build !linux

package daemon

import "time"

// eventTimer is the portable form of the type in timer_linux.go.
type eventTimer struct {
	timer  *time.Timer
	closed chan struct{}
}

func newEventTimer() (*eventTimer, error) {
	return &eventTimer{timer: time.NewTimer(maxTimerDelay), closed: make(chan struct{})}, nil
}

func (t *eventTimer) setDelay(delay time.Duration) { t.timer.Reset(delay) }

func (t *eventTimer) waitForExpiry() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

func (t *eventTimer) close() { close(t.closed) }
