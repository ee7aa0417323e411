package mqtt

import (
	"fmt"
	"time"
)

// refusalThreshold is the number of consecutive unanswered requests of one kind that count as a refusal.
const refusalThreshold = 3

// refusalDetector tells a broker that refuses a request by disconnecting, which it does every time, from one that restarts.
type refusalDetector struct{ failureCount int }

func (d *refusalDetector) recordRequest(isAnswered bool) {
	if d.failureCount++; isAnswered {
		d.failureCount = 0
	}
}

func (d *refusalDetector) isRefused() bool { return d.failureCount >= refusalThreshold }

// startConnection reports whether a new connection may make the request. After one that may not, the next tries it once.
func (d *refusalDetector) startConnection() (isAllowed bool) {
	isAllowed = !d.isRefused()
	d.allowRetry()
	return isAllowed
}

// allowRetry permits one more request after a refusal.
func (d *refusalDetector) allowRetry() { d.failureCount = min(d.failureCount, refusalThreshold-1) }

// A path that fails repeatedly looks like a refusal. So a connection without markers ends after a delay, and the next tries them again.
const (
	minMarkerRetryDelay = 2 * time.Second
	maxMarkerRetryDelay = 24 * time.Hour
	// markerRetryFactor is large, since each reconnection to a broker that does refuse the markers repeats setpoints.
	markerRetryFactor = 8
	// While the delay is below commandRetryLimit, a command ends such a connection too, since its loss could not be reported.
	commandRetryLimit = time.Minute
)

var errMarkerRetry = fmt.Errorf("%w may have refused the markers; trying them again", errBroker)

// scheduleMarkerRetry follows the decision whether a new connection uses markers.
func (s *session) scheduleMarkerRetry() {
	if s.usesMarkers || !s.broker.isRetainAvailable {
		if s.markerSubscriptionRefusal.failureCount+s.markerRefusal.failureCount == 0 {
			s.markerRetryDelay = 0
		}
		return
	}
	s.markerRetryDelay = max(s.markerRetryDelay, minMarkerRetryDelay)
	s.markerRetryTime = time.Now().Add(s.markerRetryDelay)
}

// mayUseMarkers is false only if the broker certainly takes no markers.
func (s *session) mayUseMarkers() bool { return s.usesMarkers || !s.markerRetryTime.IsZero() }

// checkMarkerRetry returns errMarkerRetry if the connection should end.
func (s *session) checkMarkerRetry(hasCommand bool) error {
	if s.markerRetryTime.IsZero() || time.Now().Before(s.markerRetryTime) && (!hasCommand || s.markerRetryDelay >= commandRetryLimit) {
		return nil
	}
	s.markerRetryDelay = min(markerRetryFactor*s.markerRetryDelay, maxMarkerRetryDelay)
	s.isMarkerDenied = false
	return errMarkerRetry
}
