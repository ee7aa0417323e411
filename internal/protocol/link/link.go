// Package link carries messages between two peers over an authenticated session.
//
// It recovers from loss, fragments large messages, and schedules the whole uplink by priority. Random loss
// does not reduce the sending rate: the rate follows the measured link rates, and queueing delay reduces it.
// It holds the only estimates of rate, round trip, loss, path MTU and NAT timeout.
// The package does no I/O and is not safe for concurrent use. docs/protocol.md describes the protocol.
package link

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Link is the connection to one remote identity. Its methods remain safe to call after it has closed.
type Link struct {
	endpoint *Endpoint
	session  *session.Session
	slot     int // index in Endpoint.links and in every Table; reused after HandleLinkDown

	openedAt, lastHeardAt time.Duration
	confirmedAt           time.Duration // arrival of the first authenticated packet
	wasteDebtUntil        time.Duration // when the budget of ChargeWaste has refilled
	maxPlaintextSize      int           // leaves room for a timestamp frame

	sender   sender
	receiver receiver
	path     path
	liveness liveness
	claims   claimExchange
	mtu      pathMTU
	mtuHint  mtuHint

	trainBudget       wire.Budget
	isRestricted      bool          // see SetRestricted
	isRemoteBusy      bool          // see MarkRemoteBusy
	isOnSharedChannel bool          // see MarkSharedChannel
	isLocal           bool          // see MarkLocal
	bypassesUplink    bool          // see isBesideUplink
	isUnreachable     bool          // see MarkUnreachable
	bodyPublishedAt   time.Duration // see SetBodyPublicationTime

	heapIndex int                 // in Endpoint.timers
	dirty     bool                // in Endpoint.dirty
	scheduled [priorityCount]bool // in Endpoint.ready

	discardedBytes [priorityCount]int // see TakeDiscardedBytes

	closed, notifyRemote bool
	closeReason          CloseReason
}

// Certificate returns the remote peer's certificate.
func (l *Link) Certificate() *record.Certificate { return l.session.Certificate() }

// Session returns the session under the link. The flood benchmark sends on it, past the link's own limits.
func (l *Link) Session() *session.Session { return l.session }

// Address returns the remote peer's current address.
func (l *Link) Address() netip.AddrPort { return l.session.Address() }

// IsInitiator reports whether this peer dialed the link.
func (l *Link) IsInitiator() bool { return l.session.IsInitiator() }

// Purpose returns the initiator's session.DialRequest.Purpose.
func (l *Link) Purpose() byte { return l.session.Purpose() }

// Token returns session.DialRequest.Token on the initiator's side.
func (l *Link) Token() uint64 { return l.session.Token() }

// RemoteHello returns the bytes that the remote peer sent in the handshake.
func (l *Link) RemoteHello() []byte {
	hello := l.session.RemoteHello()
	return hello[min(claimSize, len(hello)):]
}

// SetRestricted keeps a link whose certificate is not authorized out of all measurements.
func (l *Link) SetRestricted(isRestricted bool) { l.isRestricted = isRestricted }

// isRepresentative reports whether the link's packets may change the estimates of the access link.
func (l *Link) isRepresentative() bool {
	return !l.isRestricted && (!l.isLocal || l.endpoint.access.site.suspended != nil)
}

// IsMeasuring reports whether this peer is using the link to measure a rate or its MTU, which takes a few round trips.
func (l *Link) IsMeasuring() bool {
	a := &l.endpoint.access
	return a.mtu.link == l || l.findTrain(&a.uplink) != nil || l.findTrain(&a.downlink) != nil
}

// GetPathMTU returns the size of the largest packet that the link sends now, with IP headers.
func (l *Link) GetPathMTU() int { return l.path.packetSize }

// IsOpen reports whether the link still accepts messages.
func (l *Link) IsOpen() bool { return !l.closed }

// WasBanned reports whether this end has closed the link for misbehavior.
func (l *Link) WasBanned() bool { return l.closeReason == ReasonBanned }

// OpenedAt returns the time at which the handshake completed.
func (l *Link) OpenedAt() time.Duration { return l.openedAt }

// LastHeard returns the arrival time of the last authenticated packet.
func (l *Link) LastHeard() time.Duration { return l.lastHeardAt }

// UnansweredSince returns since when this peer has been waiting for any packet in reply to its own, or wire.Never.
func (l *Link) UnansweredSince() time.Duration {
	return l.sender.unansweredSince
}

// RoundTrip returns the smoothed round-trip time.
func (l *Link) RoundTrip() time.Duration { return l.path.smoothedRoundTrip }

// MinRoundTrip returns the shortest round-trip time measured at the current address.
func (l *Link) MinRoundTrip() time.Duration { return l.path.minRoundTrip }

// RetransmitTimeout returns the time after which an unacknowledged packet counts as lost.
func (l *Link) RetransmitTimeout() time.Duration { return l.path.getRetransmitTimeout() }

// LossRate returns the recent share of outgoing packets that were lost, from 0 to 1.
func (l *Link) LossRate() float64 { return l.path.loss.getRate() }

// IsResponsive reports whether the last few transmissions have not all timed out.
func (l *Link) IsResponsive() bool { return l.sender.timeoutCount < unresponsiveTimeoutCount }

// CountSilentTimeouts returns the number of timeouts in a row, or 0 if the remote peer has been heard during the last.
func (l *Link) CountSilentTimeouts() int {
	if l.sender.timeoutCount == 0 || l.lastHeardAt > l.sender.lastTimeoutAt-l.RetransmitTimeout() {
		return 0
	}
	return l.sender.timeoutCount
}

// MaxUnfragmentedSize returns the size of the largest message that fits one packet at the current path MTU.
func (l *Link) MaxUnfragmentedSize() int { return l.maxPlaintextSize - maxMessageFrameOverhead }

// ComputeWireSize returns the size, with IP headers, of a packet that holds only one short unacknowledged message.
func (l *Link) ComputeWireSize(bodySize int) int {
	return l.getPacketOverhead() + shortFrameOverhead + bodySize
}

// QueuedBytes returns the size of the messages of one priority that are unsent or unacknowledged.
func (l *Link) QueuedBytes(priority Priority) int { return l.sender.queuedBytes[priority] }

// Close ends the link and tells the remote peer the reason. Queued control messages that fit one packet
// are sent first, without retransmission. Handler.HandleLinkDown follows in the next Endpoint.Flush.
func (l *Link) Close(reason CloseReason) { l.close(reason, true) }

func (l *Link) close(reason CloseReason, notifyRemote bool) {
	if l.closed {
		return
	}
	l.closed, l.closeReason, l.notifyRemote = true, reason, notifyRemote
	l.endpoint.closing = append(l.endpoint.closing, l)
}

// applyEstimates derives the link's limits from the current estimates of both ends.
func (l *Link) applyEstimates(now time.Duration) {
	local := l.endpoint.access.estimate
	if l.bypassesUplink = l.isBesideUplink(); l.bypassesUplink {
		local.Uplink = max(local.Uplink, l.claims.remote.Downlink)
	}
	l.path.setLimits(now, local, l.claims.remote, l.computePacketSize())
	l.maxPlaintextSize = l.path.packetSize - l.getPacketOverhead() - timestampFrameSize
	l.scheduleKeepAlives(now)
	l.endpoint.considerPartner(now, l)
	l.markDirty()
}

// markDirty makes the next Flush reconsider the link's queues and timers.
func (l *Link) markDirty() {
	if !l.dirty {
		l.dirty = true
		l.endpoint.dirty = append(l.endpoint.dirty, l)
	}
}

// handleTimer runs every timer of the link that is due.
func (l *Link) handleTimer(now time.Duration) {
	l.detectTimeouts(now)
	l.checkLiveness(now)
	if now >= l.sender.delayedUntil {
		l.releaseDelayed()
	}
	l.markDirty()
}

// computeDeadline returns the time of the link's next timer. Work that only waits for the uplink has none.
func (l *Link) computeDeadline(now time.Duration) time.Duration {
	deadline := min(l.getLossDeadline(), l.liveness.getDeadline(), l.sender.delayedUntil)
	if l.receiver.acknowledgeAt > now {
		deadline = min(deadline, l.receiver.acknowledgeAt)
	}
	if l.sender.pausedUntil > now {
		deadline = min(deadline, l.sender.pausedUntil)
	}
	if l.hasPacedFrames() {
		for _, reserve := range [...]float64{0, l.path.bulkReserve} {
			if readyAt := l.path.pacer.ReadyAt(now, reserve); readyAt > now {
				deadline = min(deadline, readyAt)
			}
		}
	}
	return deadline
}
