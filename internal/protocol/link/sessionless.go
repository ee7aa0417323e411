package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/exp"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const maxSessionlessDebt = 100 * time.Millisecond

var sessionlessShare = exp.Get("SHARE", 0.5)
var isGated = exp.Get("GATE", 1) > 0

func newSessionlessBudget(estimate AccessEstimate) wire.Budget {
	return newPacer(Rate(sessionlessShare)*estimate.Uplink, estimate.MTU)
}

// GetSessionlessSendTime returns the earliest time, not before now, for an initiation or a signal that is no reply.
func (e *Endpoint) GetSessionlessSendTime(now time.Duration) time.Duration { return e.getTime(now, 1) }

func (e *Endpoint) getTime(now time.Duration, kind int) time.Duration {
	if !isGated {
		return now
	}
	sendAt := e.pacer.ReadyAt(now, 0)
	if mode > 0 {
		sendAt = max(sendAt, e.freeAt[kind]-e.access.estimate.Uplink.ComputeTransmitTime(e.access.estimate.MTU))
	} else if e.isContended() {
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

var mode = exp.Get("MODE", 0)
var factors = [2][2]float64{{exp.Get("D0", 1), exp.Get("D1", 4)}, {exp.Get("S0", 1), exp.Get("S1", 4)}}

func (e *Endpoint) chargeMode(datagram []byte, size, maxDebt int) {
	if !session.IsSessionless(datagram) {
		return
	}
	kind, c := 1, 0
	if session.IsInitiation(datagram) {
		kind = 0
	}
	if e.isContended() {
		c = 1
	}
	u := e.access.estimate.Uplink
	e.freeAt[kind] = min(max(e.freeAt[kind], e.now)+u.ComputeTransmitTime(int(float64(size)*factors[kind][c])), e.now+u.ComputeTransmitTime(4*maxDebt))
}

var xBH = int(exp.Get("BH", 0))
var xBF = exp.Get("BF", 1)
