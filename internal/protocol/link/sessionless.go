package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/exp"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const maxSessionlessDebt = 100 * time.Millisecond

var sessionlessShare = exp.Get("SHARE", 0.5)
var isGated = exp.Get("GATE", 1) > 0

func newSessionlessBudget(estimate AccessEstimate) wire.Budget {
	return newPacer(Rate(sessionlessShare)*estimate.Uplink, estimate.MTU)
}

// GetSessionlessSendTime returns the earliest time, not before now, for an initiation or a signal that is no reply.
func (e *Endpoint) GetSessionlessSendTime(now time.Duration) time.Duration {
	if !isGated {
		return now
	}
	sendAt := e.pacer.ReadyAt(now, 0)
	if e.isContended() {
		sendAt = max(sendAt, e.sessionlessBudget.ReadyAt(now, 0))
	}
	return max(now, sendAt-maxSessionlessDebt)
}

var cont = exp.Get("CONT", 0)
var retry = exp.Get("RETRY", 0)

func (e *Endpoint) isContended() bool {
	return e.sendAt != wire.Never || cont > 0 && (e.now-e.GetDownlinkIdleAt()).Seconds() > cont
}

func (e *Endpoint) GetReplyDelay() time.Duration {
	if !e.isSlow() {
		return 0
	}
	return min(e.now-e.GetDownlinkIdleAt(), time.Duration(retry*1e9))
}
