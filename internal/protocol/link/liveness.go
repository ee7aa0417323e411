package link

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// keepAliveInterval is just under 30 s, the shortest UDP timeout that carrier NATs commonly use.
	keepAliveInterval = 28 * time.Second
	// maxSilence without even a keep-alive makes a peer probe a link. At 20% loss, chance does so once in 400,000 intervals.
	maxSilence = 8*keepAliveInterval + keepAliveInterval/2
	// maxStaleCount stale replies to our probes, with no authenticated packet in between, close a link.
	maxStaleCount = 3
	// probeAllInterval is the mean interval at which hints may make a peer probe all its links.
	probeAllInterval = 30 * time.Second
)

// liveness keeps the NAT mapping of an idle link open, and notices when the link has ended without notice.
//
// A keep-alive opens the mapping whether or not it arrives, so it is neither authenticated nor answered.
// Each link has its own phase, so a peer with n links notices a new address in about keepAliveInterval/n.
type liveness struct {
	keepAliveAt, probeAt time.Duration
	seenAt               time.Duration
	expectsKeepAlives    bool
	staleCount           uint8
	address              netip.AddrPort
}

func (l *Link) startLiveness(now time.Duration) {
	// The initiator sends keep-alives even if it is not configured as behind NAT, in case that setting is wrong.
	l.liveness = liveness{
		keepAliveAt: wire.Never, probeAt: wire.Never, address: l.Address(),
		expectsKeepAlives: l.Certificate().Link.NAT || !l.IsInitiator(),
	}
	if l.endpoint.config.Session.Link.NAT || l.IsInitiator() {
		l.liveness.keepAliveAt = now + time.Duration(l.endpoint.config.Session.Random.Int64N(int64(keepAliveInterval)))
	}
	l.handleRemoteKeepAlive(now)
}

func (v *liveness) getDeadline() time.Duration { return min(v.keepAliveAt, v.probeAt) }

func (l *Link) checkLiveness(now time.Duration) {
	if now >= l.liveness.keepAliveAt {
		l.liveness.keepAliveAt = now + keepAliveInterval
		l.session.SendKeepAlive()
	}
	if now >= l.liveness.probeAt {
		l.liveness.probeAt = now + maxSilence
		l.Probe()
	}
}

// LastSeen returns the arrival time of the last packet or keep-alive. Unlike LastHeard, it is not authenticated.
func (l *Link) LastSeen() time.Duration { return l.liveness.seenAt }

func (l *Link) handleRemoteKeepAlive(now time.Duration) {
	l.liveness.seenAt = now
	if l.liveness.expectsKeepAlives {
		l.liveness.probeAt = now + maxSilence
	}
}

// handleRemoteActivity records an authenticated packet.
func (l *Link) handleRemoteActivity(now time.Duration) {
	l.handleRemoteKeepAlive(now)
	l.liveness.staleCount = 0
	if address := l.Address(); address != l.liveness.address {
		l.liveness.address = address
		l.path.resetDelays()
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
		l.Probe()
	}
	if l.endpoint.config.Session.Link.NAT && l.endpoint.probeAllBudget.Take(now, 1) {
		l.endpoint.ProbeAll()
	}
}
