package link

import (
	"encoding/binary"
	"math"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// The search for the NAT timeout starts at keepAliveInterval, and doubles or halves it within these limits.
	minNATTimeout = keepAliveInterval / 4
	maxNATTimeout = 8 * keepAliveInterval
	// It ends when its bounds differ by less than natTimeoutRatio.
	natTimeoutRatio = 1.1
	// natFailureCount tests on different links make a silence too long, since a partner may withhold its answer.
	// Between two bounds, that can at most halve the result, so one test suffices.
	natFailureCount = 2
	// silenceEndCopyCount packets end a silence. At 20% loss, 1 test in 600 loses them all.
	silenceEndCopyCount = 4
	// minNATTestLinkCount links let a peer spare one for a test.
	minNATTestLinkCount = 3
	// natTestDelay lets the links of a join settle before the first test, and passes between tries to find a partner.
	natTestDelay = 10 * time.Second
)

// natMeter measures how long this peer's NAT keeps a mapping without outbound packets. In a test it sends nothing on one
// link, and the remote peer sends a few packets when it has heard nothing for the agreed time.
type natMeter struct {
	timeout                time.Duration // the longest silence that is taken to be safe
	isMeasured, hasExpired bool
	testAt                 time.Duration
	retryDelay             time.Duration // after a test that other traffic has prevented

	// The search in progress. A bound is 0 until a test has set it.
	survived, expired time.Duration
	failureCount      int
	lastPartner       *Link
	isVerifying       bool // the last test has failed, which counts only if lastPartner answers a probe

	// The test in progress.
	link               *Link
	silence, startedAt time.Duration
}

func newNATMeter() natMeter { return natMeter{timeout: keepAliveInterval, testAt: distantPast} }

// getNextSilence returns the silence to test, or 0 if the search is complete.
func (m *natMeter) getNextSilence() time.Duration {
	switch {
	case m.survived == 0 && m.expired == 0:
		return m.timeout
	case m.survived >= maxNATTimeout, m.expired > 0 && m.expired <= minNATTimeout:
		return 0
	case m.expired == 0:
		return min(2*m.survived, maxNATTimeout)
	case m.survived == 0:
		return max(m.expired/2, minNATTimeout)
	case m.expired.Seconds() < natTimeoutRatio*m.survived.Seconds():
		return 0
	}
	return time.Duration(math.Sqrt(float64(m.survived) * float64(m.expired))).Truncate(timestampUnit)
}

// postponeTest backs off after a test that other traffic has prevented.
func (m *natMeter) postponeTest() {
	m.retryDelay = min(max(2*m.retryDelay, natTestDelay), routineInterval)
	m.testAt += m.retryDelay
}

func (e *Endpoint) advanceNATMeasurement(now time.Duration) {
	a := &e.access
	m := &a.nat
	if m.testAt == distantPast {
		m.testAt = now + e.addJitter(natTestDelay)
	}
	if l := m.link; l != nil {
		failAt := l.liveness.sentAt + m.silence + 2*l.RetransmitTimeout()
		abandonAt := m.startedAt + 2*m.silence + 4*l.RetransmitTimeout() // other traffic keeps ending the silence
		if l.IsOpen() && !a.isDue(now, min(failAt, abandonAt)) {
			return
		}
		if e.endNATTest(now); l.IsOpen() && now >= failAt {
			m.isVerifying, m.testAt = true, now+4*l.RetransmitTimeout()
			l.Probe()
		} else if l.IsOpen() {
			m.postponeTest()
		}
	}
	if !a.isDue(now, m.testAt) {
		return
	}
	if l := m.lastPartner; m.isVerifying && l.IsOpen() && l.lastHeardAt > m.startedAt+m.silence {
		e.recordExpiredMapping(now)
	}
	m.isVerifying = false
	if m.silence = m.getNextSilence(); m.silence == 0 {
		m.hasExpired = m.expired > 0
		m.survived, m.expired, m.lastPartner, m.testAt = 0, 0, nil, now+e.addJitter(routineInterval)
	} else {
		e.startNATTest(now)
	}
	a.wakeAt(m.testAt)
}

func (e *Endpoint) startNATTest(now time.Duration) {
	m := &e.access.nat
	if m.testAt = now + natTestDelay; len(e.bySerial) < minNATTestLinkCount {
		return
	}
	m.link = e.selectPartner(func(l *Link) float64 {
		if !l.claims.remote.IsPublic || l == m.lastPartner {
			return 0
		}
		return 1 + (now - l.liveness.seenAt).Seconds()
	})
	if m.lastPartner = m.link; m.link != nil {
		m.startedAt, m.testAt = now, wire.Never
		m.link.sendLinkMessage(kindSilenceRequest, binary.AppendUvarint(nil, uint64(m.silence/timestampUnit)))
		e.access.wakeAt(now + m.silence)
	}
}

// endNATTest renews the mapping of the tested link.
func (e *Endpoint) endNATTest(now time.Duration) {
	m := &e.access.nat
	m.link.liveness.keepAliveAt = now
	m.link.markDirty()
	m.link, m.testAt = nil, now
}

func (e *Endpoint) recordExpiredMapping(now time.Duration) {
	m := &e.access.nat
	if m.failureCount++; m.failureCount < natFailureCount && (m.survived == 0 || m.expired == 0) {
		return
	}
	if m.expired, m.failureCount, m.hasExpired = m.silence, 0, true; m.timeout >= m.expired {
		m.timeout = max(m.survived, m.expired/2, minNATTimeout)
		e.access.scheduleSave(now)
	}
}

// handleSilenceEnd takes a packet that has passed the NAT. This peer's own clock says after what silence.
// That must hold in both directions, because a NAT such as Linux's also renews a mapping on inbound packets.
func (l *Link) handleSilenceEnd(now time.Duration) {
	a := &l.endpoint.access
	m := &a.nat
	if m.link != l || now-m.startedAt < m.silence {
		return
	}
	l.endpoint.endNATTest(now)
	if v := &l.liveness; now-v.sentAt >= m.silence && now-v.previousSeenAt >= m.silence-l.RetransmitTimeout() {
		m.retryDelay = 0
		m.survived, m.failureCount, m.timeout, m.isMeasured = m.silence, 0, max(m.timeout, m.silence), true
		a.scheduleSave(now)
	} else {
		m.postponeTest()
	}
	a.wakeAt(now)
}

func (l *Link) handleSilenceRequest(body []byte) error {
	reader := wire.NewReader(body)
	l.liveness.requestedSilence = max(time.Duration(reader.Count(int(maxNATTimeout/timestampUnit)))*timestampUnit, minNATTimeout)
	return reader.Err()
}

// getSilenceEnd returns when to end the silence that the remote peer has requested, or wire.Never.
func (v *liveness) getSilenceEnd() time.Duration {
	if v.requestedSilence == 0 {
		return wire.Never
	}
	return v.seenAt + v.requestedSilence
}

func (l *Link) endSilence(now time.Duration) {
	l.liveness.requestedSilence = 0
	for range l.takeTrainBudget(now, &l.endpoint.access.echoBudget, silenceEndCopyCount, 1+l.getPacketOverhead()) {
		l.sendPadded(now, append(l.endpoint.plaintext[:0], frameSilenceEnd), 0)
	}
}
