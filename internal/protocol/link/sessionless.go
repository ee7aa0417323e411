package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Initiations and signals bypass the scheduler. Their senders wait for GetSessionlessSendTime instead, since their
// retransmissions alone can exceed a slow uplink. journal/slow-starts.md has the measurements.
const (
	// An uplink above maxSessionlessPacedRate carries them all. The first guess is above it, so it delays no join.
	maxSessionlessPacedRate = initialRate / 2
	// sessionlessShare is their share of the uplink while packets of links wait for it.
	sessionlessShare = 0.5
	// They may run ahead of the pacer by maxSessionlessLead, so that they are first when it has room.
	maxSessionlessLead = 100 * time.Millisecond
	// maxResponseDelay is the queue of a typical radio modem.
	maxResponseDelay = 4 * time.Second
)

func newSessionlessBudget(access AccessEstimate) wire.Budget {
	return newPacer(sessionlessShare*access.Uplink, access.MTU)
}

// GetSessionlessSendTime returns the earliest time, not before now, at which the uplink has room for an initiation or a signal.
func (e *Endpoint) GetSessionlessSendTime(now time.Duration) time.Duration {
	if !e.pacesSessionless() {
		return now
	}
	sendAt := e.pacer.ReadyAt(now, 0)
	if e.hasWaitingLinks() {
		sendAt = max(sendAt, e.sessionlessBudget.ReadyAt(now, 0))
	}
	return max(now, sendAt-maxSessionlessLead)
}

func (e *Endpoint) pacesSessionless() bool {
	return e.access.estimate.Uplink <= maxSessionlessPacedRate && !e.config.HasAirTimeBudget
}

// getResponseDelay returns an upper bound of the queue of the downlink, since timestamps do not show it on new links.
// A peer without a link has no orders that a duplicate response could delay.
func (e *Endpoint) getResponseDelay() time.Duration {
	if !e.pacesSessionless() || len(e.bySerial) == 0 {
		return 0
	}
	return min(e.now-e.GetDownlinkIdleAt(), maxResponseDelay)
}

// hasWaitingLinks reports whether the last Flush has left packets for the pacer.
func (e *Endpoint) hasWaitingLinks() bool { return e.sendAt != wire.Never }

// chargeSessionless charges size bytes for datagram if it is an initiation or a signal, up to a debt of maxDebt bytes.
func (e *Endpoint) chargeSessionless(datagram []byte, size, maxDebt int) {
	if e.hasWaitingLinks() && session.IsSessionless(datagram) && e.sessionlessBudget.Available(e.now) > -float64(maxDebt) {
		e.sessionlessBudget.Charge(e.now, float64(size))
	}
}
