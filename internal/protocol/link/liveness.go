package link

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// keepAliveInterval is just under 30 s, the most common short UDP timeout of carrier NATs. It is the first guess of
	// the NAT timeout, and the longest interval of a peer that is not metered.
	keepAliveInterval = 28 * time.Second
	// If its NAT allows that, a peer sends one keep-alive in each spacing over all its links: 7 MB a month if it is metered.
	keepAliveSpacing        = 4 * time.Second
	meteredKeepAliveSpacing = 12 * time.Second
	maxKeepAliveInterval    = 5 * keepAliveInterval
	// A link of a metered peer is active for activeSilence after a message.
	activeSilence = 15 * time.Second
	// maxMissedKeepAliveCount intervals of silence make a peer probe a link. At 20% loss, chance does so once in 400,000.
	maxMissedKeepAliveCount = 9
	// maxStaleCount stale replies to our probes, with no authenticated packet in between, close a link.
	maxStaleCount = 3
	// probeAllInterval is the mean interval at which hints may make a peer probe all its links.
	probeAllInterval = 30 * time.Second
)

// liveness keeps the NAT mapping of an idle link open, and notices when the link has ended without notice.
//
// A keep-alive opens the mapping whether or not it arrives, so it is not authenticated and seldom answered.
// Each link has its own phase, so a peer with n links notices a new address in about 1/n of the interval.
type liveness struct {
	keepAliveAt, probeAt time.Duration
	seenAt, sentAt       time.Duration
	previousSeenAt       time.Duration
	usedAt               time.Duration // arrival of the last message of a protocol package
	lastGap              time.Duration // before the last keep-alive that arrived
	requestedSilence     time.Duration // see natMeter; 0 if the remote peer is running no test
	isDormant            bool          // see SetDormant
	isHandlingCleartext  bool
	staleCount           uint8
	address              netip.AddrPort
}

func (l *Link) startLiveness(now time.Duration) {
	l.liveness = liveness{keepAliveAt: wire.Never, sentAt: now, usedAt: now, address: l.Address()}
	l.markSeen(now)
}

// scheduleKeepAlives starts or stops the keep-alives. The initiator sends them even if it is public, as a sign of life.
func (l *Link) scheduleKeepAlives(now time.Duration) {
	switch v := &l.liveness; {
	case l.endpoint.access.estimate.IsPublic && !l.IsInitiator():
		v.keepAliveAt = wire.Never
	case v.keepAliveAt == wire.Never:
		v.keepAliveAt = now + time.Duration(l.endpoint.config.Session.Random.Int64N(int64(l.getKeepAliveInterval(now))))
	}
}

// getKeepAliveInterval returns half of the NAT timeout for an active link, so that the mapping survives a keep-alive
// that is lost before the NAT. A peer with many links saves that second keep-alive on the idle ones, which fail independently.
func (l *Link) getKeepAliveInterval(now time.Duration) time.Duration {
	a := &l.endpoint.access
	timeout, linkCount, silence := a.nat.timeout, time.Duration(len(l.endpoint.bySerial)), now-l.liveness.usedAt
	switch {
	case l.isOnSharedChannel:
		return sharedKeepAliveInterval
	case l.liveness.isDormant && a.estimate.IsSlow(): // Its standby links name each order.
		return 2 * maxKeepAliveInterval
	case l.liveness.isDormant && timeout < maxKeepAliveInterval*3/4: // Above that, an open mapping costs little more.
		return maxKeepAliveInterval
	case a.estimate.IsMetered && silence < activeSilence:
		return timeout / 2
	case a.estimate.IsMetered:
		return min(max(linkCount*meteredKeepAliveSpacing, timeout/2), timeout, maxKeepAliveInterval)
	case a.estimate.IsPublic:
		return keepAliveInterval
	case silence < keepAliveSpacing:
		return min(timeout/2, keepAliveInterval)
	}
	return min(max(linkCount*keepAliveSpacing, timeout/2), timeout, keepAliveInterval)
}

// RefreshMappings sends a keep-alive on each link whose NAT mapping one lost keep-alive may have ended.
// Call it when the neighbors are about to send.
func (e *Endpoint) RefreshMappings(now time.Duration) {
	a := &e.access
	if a.estimate.IsPublic || now-e.refreshedAt < a.nat.timeout/2 {
		return
	}
	if e.refreshedAt = now; a.nat.link != nil {
		e.endNATTest(now)
		a.nat.testAt = now + a.nat.timeout
		a.wakeAt(a.nat.testAt)
	}
	for l := range e.Links() {
		if !l.isOnSharedChannel && now-l.liveness.sentAt+l.getKeepAliveInterval(now) > a.nat.timeout {
			l.sendKeepAlive(now)
		}
	}
}

func (l *Link) sendKeepAlive(now time.Duration) {
	l.liveness.sentAt = now
	l.session.SendKeepAlive()
}

func (v *liveness) getDeadline() time.Duration {
	return min(v.keepAliveAt, v.probeAt, v.getSilenceEnd())
}

func (l *Link) checkLiveness(now time.Duration) {
	v := &l.liveness
	if now >= v.keepAliveAt {
		switch interval := l.getKeepAliveInterval(now); {
		case l.endpoint.access.nat.link == l:
			v.keepAliveAt = now + interval
		case now-v.sentAt < interval/2: // the random term keeps an order from aligning the phases of all links
			v.keepAliveAt = v.sentAt + interval/4 + l.endpoint.addJitter(interval/2)
		default:
			v.keepAliveAt = now + interval
			l.sendKeepAlive(now)
		}
	}
	if now >= v.getSilenceEnd() {
		l.endSilence(now)
	}
	if now >= v.probeAt {
		if v.probeAt = l.computeProbeTime(now); v.probeAt != wire.Never {
			l.Probe()
		}
	}
}

// computeProbeTime returns when the lack of keep-alives from now on is suspicious, or wire.Never if the remote peer sends none.
func (l *Link) computeProbeTime(now time.Duration) time.Duration {
	switch remote := &l.claims.remote; {
	case remote.IsPublic && l.IsInitiator():
		return wire.Never
	case remote.IsMetered || l.isOnSharedChannel:
		return now + maxMissedKeepAliveCount*maxKeepAliveInterval
	}
	return now + maxMissedKeepAliveCount*keepAliveInterval
}

// LastSeen returns the arrival time of the last packet or keep-alive. Unlike LastHeard, it is not authenticated.
func (l *Link) LastSeen() time.Duration { return l.liveness.seenAt }

// handleRemoteKeepAlive answers a keep-alive whose predecessor was lost. The mapping may be new then, and a NAT such as
// Linux's grants its long timeout only to one that has carried a reply.
func (l *Link) handleRemoteKeepAlive(now time.Duration) {
	v := &l.liveness
	gap := now - v.seenAt
	if v.keepAliveAt == wire.Never && gap > max(v.lastGap*3/2, 3*keepAliveInterval) {
		l.sendKeepAlive(now)
	}
	v.lastGap = gap
	l.markSeen(now)
}

func (l *Link) markSeen(now time.Duration) {
	l.liveness.previousSeenAt = l.liveness.seenAt
	l.liveness.seenAt, l.liveness.probeAt = now, l.computeProbeTime(now)
}

// handleRemoteActivity records an authenticated packet.
func (l *Link) handleRemoteActivity(now time.Duration) {
	l.markSeen(now)
	l.liveness.staleCount = 0
	if address := l.Address(); address != l.liveness.address {
		if address.Addr() != l.liveness.address.Addr() { // a new port is only a new NAT mapping
			l.path.resetDelays()
			l.applyEstimates(now)
		}
		l.liveness.address = address
	}
}

// handleStale reacts to the unauthenticated hint that the remote peer has restarted, or that our address has changed.
// An authenticated packet settles which. Either may mean that this peer was offline, so its other links are tested too.
func (l *Link) handleStale(now time.Duration) {
	if l.liveness.staleCount++; l.liveness.staleCount >= maxStaleCount && now-l.lastHeardAt > l.RetransmitTimeout() {
		l.Close(ReasonReset)
		return
	}
	if l.liveness.staleCount < maxStaleCount {
		l.endBackoff(now)
		l.Probe()
	}
	if !l.endpoint.access.estimate.IsPublic && l.endpoint.probeAllBudget.Take(now, 1) {
		l.endpoint.ProbeAll()
	}
}
