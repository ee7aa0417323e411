package hostile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// The scenario format's range of the time for which a delay peer holds order data.
const (
	minHoldTime = 2 * time.Second
	maxHoldTime = 6 * time.Second
)

// delay sends offers and listings at once, which attracts requests, and all order data late. It does not cancel
// held data that the victim has meanwhile got elsewhere, so that data takes the victim's downlink as a duplicate.
type delay struct {
	*attacker
	holdTime time.Duration
	queue    delayQueue
}

// newDelay derives the hold time from the plan, so that a restart keeps it.
func newDelay(a *attacker) *delay {
	extraTime := time.Duration(a.plan.NewRandom("hold time", a.index).Int64N(int64(maxHoldTime - minHoldTime)))
	return &delay{attacker: a, holdTime: minHoldTime + extraTime}
}

func (d *delay) filterOutgoing(now time.Duration, l *link.Link, message *link.Message) bool {
	isHeld := carriesOrderData(message.Kind)
	if isHeld {
		d.queue.addMessage(now, d.holdTime, d.attacker, l, *message)
	}
	return !isHeld
}

func (d *delay) runStep(now time.Duration) time.Duration {
	return d.queue.releaseMessages(now, d.attacker)
}
