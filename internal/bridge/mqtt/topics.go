package mqtt

import (
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	// The delay after consecutive failures of a message doubles from minBackoffDelay.
	minBackoffDelay = time.Second
	// maxBackoffDelay equals the daemon's longest delay before a retry.
	maxBackoffDelay = 15 * time.Second
	// maxDisconnectionBackoffDelay applies instead if each attempt costs the connection.
	maxDisconnectionBackoffDelay = 5 * time.Minute
	// A setpoint without a result is published again after minResultTimeout. That doubles without a limit, since some
	// subscribers report no results.
	minResultTimeout = 30 * time.Second
)

// topicState is what the bridge has written to the topic of one subject. The zero value claims nothing about the broker.
type topicState struct {
	// sentID and sentFence identify the last order that the broker has accepted.
	sentID    string
	sentFence int64
	// firstSentTime and lastSentTime are those of the first and the last message of that order's last attempt.
	firstSentTime, lastSentTime time.Time
	// isEmpty means that the broker retains no message. Otherwise retainedID, unless it is empty, names that message.
	isEmpty    bool
	retainedID string
	// orderBackoff applies only to the order failedID, so that a new order of the subject is tried at once.
	failedID                      string
	orderBackoff, deletionBackoff backoff
	// retriedID is the last order that the bridge has asked the daemon to retry, and so does not repeat by itself.
	retriedID string
}

// resetContent keeps only the backoffs.
func (t *topicState) resetContent() {
	t.sentID, t.sentFence, t.isEmpty, t.retainedID = "", 0, false, ""
}

// getOrderBackoff returns the backoff of the order id, and discards that of another order.
func (t *topicState) getOrderBackoff(id string) *backoff {
	if t.failedID != id {
		t.failedID, t.orderBackoff = id, backoff{}
	}
	return &t.orderBackoff
}

// recordSentOrder must follow each message of delivery that the broker has accepted. isRepetition means that the daemon
// has not handed out a new attempt. Delivery.Attempt does not show that, since the repetition of attempt 1 is labeled as attempt 2.
func (t *topicState) recordSentOrder(delivery *client.Delivery, isRepetition bool) {
	if t.lastSentTime = time.Now(); t.sentID != delivery.ID || !isRepetition {
		t.firstSentTime = t.lastSentTime
	}
	t.sentID, t.sentFence = delivery.ID, delivery.Fence
}

// needsRepetition reports whether the setpoint at the cursor must be published now.
func (t *topicState) needsRepetition(status *client.SubjectStatus) bool {
	isResultOverdue := status.ResultMissing && time.Since(t.lastSentTime) >= minResultTimeout+t.lastSentTime.Sub(t.firstSentTime)
	return status.State == client.SubjectAcknowledged && (t.sentID != status.ID || t.sentFence != status.Fence || isResultOverdue) &&
		t.retriedID != status.ID && (t.failedID != status.ID || !t.orderBackoff.isActive())
}

// needsDeletion reports whether the broker may retain anything but a valid setpoint at the cursor, and a deletion is due.
// While the daemon cannot judge that setpoint, as during its start, it stays only if this connection has written it.
func (t *topicState) needsDeletion(status *client.SubjectStatus) bool {
	isCurrent := status.State == client.SubjectAcknowledged && t.retainedID == status.ID ||
		status.State == client.SubjectPending && t.retainedID != ""
	return !t.isEmpty && !isCurrent && !t.deletionBackoff.isActive()
}

// backoff delays a message that keeps failing. The first failure causes no delay, since it may be the path's.
type backoff struct {
	failure   error
	delay     time.Duration
	retryTime time.Time
	// hasEndedConnection describes failure. Only then does the backoff apply to the daemon's retries, which have their own delay.
	hasEndedConnection bool
}

func (b *backoff) isActive() bool { return time.Now().Before(b.retryTime) }

func (b *backoff) recordAttempt(failure error, hasEndedConnection bool) {
	var delay time.Duration
	if failure != nil && b.failure != nil {
		if delay = max(2*b.delay, minBackoffDelay); hasEndedConnection {
			delay = min(delay, maxDisconnectionBackoffDelay)
		} else {
			delay = min(delay, maxBackoffDelay)
		}
	}
	*b = backoff{failure: failure, delay: delay, retryTime: time.Now().Add(delay), hasEndedConnection: hasEndedConnection}
}
