package cell

import (
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// After probeSilence without a broadcast, a station tests its link. After deadSilence, and if that test has failed,
	// it looks for another base.
	probeSilence = 3*beaconInterval + time.Second
	deadSilence  = 5*beaconInterval + time.Second
	// standbySilence is deadSilence for a base without stations.
	standbySilence = 3*standbyInterval + time.Second
	// joinTimeout ends a link on which no welcome has come. A join is repeated after joinInterval.
	joinTimeout  = 40 * time.Second
	joinInterval = 10 * time.Second

	// A base keeps a station's trust for firstTrust after the welcome, and for trustMargin after the station was last served.
	// Until then each order adds trustFactor times its air time, up to maxTrust, so only a base that fills the channel may lag.
	firstTrust  = 45 * time.Second
	trustMargin = 15 * time.Second
	maxTrust    = 40 * time.Second
	trustFactor = 2.2
	// witnessMemory is how long a proof shows that a witness is running. Without one, the base is not at fault.
	witnessMemory = time.Minute
	// failoverTime is how long a station tries its other bases before it fetches from witnesses.
	failoverTime = time.Minute

	// Block numbers show most gaps, so a routine digest needs routineComparisonInterval since the last, and quietTime without a shard.
	routineComparisonInterval = 20 * time.Minute
	quietTime                 = 10 * time.Second
)

// Station receives the broadcasts of one base at a time, and decides which.
type Station struct {
	alarm
	config           Config
	dialer           dialer
	budget           airBudget
	rate             link.Rate
	peakStationCount int

	// link leads to base, or is nil. applicant is a link to applicantBase that has no welcome yet, or is nil.
	link, applicant     *link.Link
	base, applicantBase *baseEntry
	joinAt              time.Duration

	cipher noise.Cipher
	// packetNumber is the highest of a verified broadcast or of a welcome, and welcomeNumber that of the latest welcome.
	packetNumber, welcomeNumber uint64
	// heardAt and shardAt are the arrivals of the last verified broadcast and shard.
	heardAt, shardAt, probedAt time.Duration
	trustedUntil               time.Duration
	wasServed                  bool

	// completeUntil is the newest issue time as of when the station last knew that it lacked no order.
	completeUntil int64
	// isReplaying means that the base may still broadcast orders for the latest join. The station compares only after that.
	isReplaying, needsComparison, isReconciling bool
	comparedAt                                  time.Duration

	receiver receiver
	held     heldItems
	counters Counters
}

// NewStation returns a Station that starts to join at its first HandleTimer, and subscribes it to config.OrderSet.
func NewStation(now time.Duration, config Config) *Station {
	s := &Station{
		alarm: alarm{now}, config: config, rate: min(config.Endpoint.GetAccessEstimate().Downlink, link.ConvertKbit(maxKbit)),
		heardAt: now, shardAt: wire.Past, probedAt: wire.Past, comparedAt: wire.Past, trustedUntil: now + firstTrust,
		completeUntil: config.OrderSet.NewestIssuedAt(), budget: airBudget{startedAt: now, share: fairShare / minStationCount, askedAt: now - time.Minute, reducedAt: wire.Past},
	}
	for _, address := range config.Bases {
		address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
		s.dialer.bases = append(s.dialer.bases, &baseEntry{address: address, heardAt: wire.Past, dialedAt: wire.Past, suspectUntil: wire.Past})
	}
	s.scheduleDial(now, false)
	s.scaleShare(now, 1)
	config.OrderSet.Subscribe(func(now time.Duration, write orderset.Write) {
		s.extendTrust(now, len(write.Order.Encode()), maxTrust)
		s.wakeHeldItems(now)
	})
	return s
}

// GetLink returns the link to the base that has admitted the station, or nil.
func (s *Station) GetLink() *link.Link { return s.link }

// HandleLinkUp takes a verified link for which IsCellLink is true.
func (s *Station) HandleLinkUp(now time.Duration, l *link.Link) {
	base := s.completeDial(l)
	if base == nil || s.applicant != nil {
		l.Close(link.ReasonFinished)
		return
	}
	s.applicant, s.applicantBase, s.joinAt = l, base, now
	s.wakeAt(now)
}

// HandleLinkDown starts the search for a base.
func (s *Station) HandleLinkDown(now time.Duration, l *link.Link, reason link.CloseReason) {
	switch l {
	case s.applicant:
		s.applicant = nil
		s.recordFailure(now, s.applicantBase)
	case s.link:
		s.config.Logger.Warn("link to the base has closed", "base", l.Certificate().Name, "reason", reason)
		if reason == link.ReasonBanned || reason == link.ReasonMalformed {
			s.base.recordFault(now)
		}
		// Unless the base is still heard, the whole cell is about to join again.
		isShutdown := reason.IsRemote() && reason.Cause() == link.ReasonShutdown
		isShared := now > s.heardAt+beaconInterval*2 || isShutdown
		if isShutdown {
			s.base.heardAt = wire.Past
		}
		s.link, s.receiver, s.held = nil, receiver{}, heldItems{}
		s.scheduleDial(now, isShared)
	}
}

// HandleMessage processes one message. It ignores unknown kinds.
func (s *Station) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	if kind != KindWelcome || l != s.link && l != s.applicant {
		return nil
	}
	w, err := decodeWelcome(body)
	if err != nil || l == s.link && w.packetNumber <= s.welcomeNumber {
		return err
	}
	if l == s.applicant {
		if s.link != nil {
			s.link.Close(link.ReasonFinished)
		}
		s.config.Logger.Info("joined a cell", "base", l.Certificate().Name)
		s.link, s.base, s.applicant, s.dialer.failureCount = l, s.applicantBase, nil, 0
		s.receiver, s.held, s.packetNumber = receiver{nextNumber: w.nextNumber}, heldItems{}, 0
		s.isReconciling, s.needsComparison, s.heardAt, s.trustedUntil = false, true, now, now+firstTrust
		s.base.failureCount = 0
		s.counters.Joins++
	}
	s.cipher, s.welcomeNumber, s.packetNumber, s.rate = noise.CipherChaChaPoly.Cipher(w.key), w.packetNumber, max(s.packetNumber, w.packetNumber), w.rate
	s.isReplaying, s.receiver.hasReplay = s.isReplaying || w.hasReplay && s.needsComparison, w.hasReplay
	s.wakeAt(now)
	return nil
}

// HandleBroadcast processes a datagram for which IsBroadcast is true.
func (s *Station) HandleBroadcast(now time.Duration, from netip.AddrPort, packet []byte) {
	header, isValid := readPacketHeader(packet)
	index := slices.IndexFunc(s.dialer.bases, func(base *baseEntry) bool { return base.address == from })
	if !isValid || index < 0 {
		return
	}
	base := s.dialer.bases[index]
	queueDelay := base.observeDelay(now-computeAirTime(s.rate, len(packet)), header.number)
	// Only a beacon without a proof is so short.
	s.observeBroadcast(now, queueDelay, len(packet) > sealOverhead+maxEmptyBeaconSize)
	if now > base.heardAt+2*standbySilence && queueDelay <= congestionDelay {
		s.hastenDial(now)
	}
	base.heardAt, base.stationCount, base.packetTag = now, header.stationCount, getPacketTag(packet)
	s.peakStationCount = max(s.peakStationCount, header.stationCount)
	if s.wakeAt(now); s.link == nil || base != s.base {
		return
	}
	var encodedFrame []byte
	if header.number > s.packetNumber {
		encodedFrame = openPacket(s.config.Chain.Chain().NetworkID(), s.cipher, s.link.Certificate().DeviceKey, s.config.VerifySignature, header, packet)
	}
	if encodedFrame == nil { // A new key may be on its way, or the base has restarted.
		s.counters.RefusedBroadcasts++
		if now > s.heardAt+beaconInterval {
			s.probeLink(now)
		}
		return
	}
	s.packetNumber, s.heardAt = header.number, now
	s.counters.Broadcasts++
	s.counters.BroadcastBytes += uint64(len(packet))
	if f, err := decodeFrame(encodedFrame); err != nil || s.handleFrame(now, &f) != nil {
		s.link.Close(link.ReasonMalformed)
	}
}

func (s *Station) probeLink(now time.Duration) {
	if now > s.probedAt+deadSilence {
		s.probedAt = now
		s.link.Probe()
	}
}

// HandleTimer derives all work from the state.
func (s *Station) HandleTimer(now time.Duration) {
	s.deadline = wire.Never
	s.scaleShare(now, 1)
	if s.applicant != nil && s.isDue(now, s.applicant.OpenedAt()+joinTimeout) {
		s.config.Logger.Warn("base has not admitted this station; check that its broadcasts arrive", "base", s.applicant.Certificate().Name)
		s.applicant.Close(link.ReasonFinished)
	} else if s.applicant != nil && s.applicantBase.isHeard(now) && s.isDue(now, s.joinAt) {
		s.sendJoin(now, s.applicant, s.applicantBase)
	}
	if s.link != nil && s.link.IsOpen() {
		s.processItems(now)
		s.requestRepairs(now)
		s.compareOrders(now)
		s.watchBase(now)
	}
	s.dialBase(now)
	s.config.Checkpoints.SetCellFallback(now, s.isInFallback(now))
	s.isDue(now, s.getFallbackTime())
}

func (s *Station) sendJoin(now time.Duration, l *link.Link, base *baseEntry) {
	sendReliably(l, KindJoin, join{base.packetTag, s.completeUntil}.encode())
	s.joinAt = now + joinInterval
	s.wakeAt(s.joinAt)
}

// hasLiveBase reports whether the station has a base that is heard, by broadcast or on its link.
func (s *Station) hasLiveBase(now time.Duration) bool {
	return s.link != nil && (now < s.heardAt+deadSilence || s.link.LastHeard() >= max(s.probedAt, s.heardAt+probeSilence) || now < s.probedAt+2*beaconInterval && s.link.LastHeard() > s.heardAt+probeSilence)
}

// watchBase tests a base that has become silent, and suspects one that does not keep the station current.
func (s *Station) watchBase(now time.Duration) {
	if s.isDue(now, s.heardAt+probeSilence) {
		s.probeLink(now)
		s.isDue(now, s.heardAt+deadSilence)
	}
	isServed := s.isServed(now)
	if isServed {
		s.trustedUntil = max(s.trustedUntil, now+trustMargin)
		if !s.needsComparison && s.isIdle() {
			s.completeUntil = s.config.OrderSet.NewestIssuedAt()
		}
	}
	if s.config.Checkpoints.IsAwaitingAnchor(now) {
		s.trustedUntil = max(s.trustedUntil, now+trustMargin)
	}
	if s.wasServed = isServed; !s.isDue(now, s.trustedUntil) {
		return
	}
	if now < s.config.Checkpoints.FindNewestProofTime(now)+witnessMemory && now >= s.base.suspectUntil {
		s.config.Logger.Warn("base does not supply what the witnesses have", "base", s.link.Certificate().Name)
		s.base.recordFault(now)
	}
}

func (s *Station) isServed(now time.Duration) bool {
	return s.link != nil && s.config.Checkpoints.IsCurrentByBroadcast(now)
}

// extendTrust credits the base with size bytes of verified orders.
func (s *Station) extendTrust(now time.Duration, size int, limit time.Duration) {
	if !s.wasServed && s.link != nil || limit > maxTrust {
		credit := time.Duration(trustFactor * float64(s.rate.ComputeTransmitTime(size)))
		s.trustedUntil = max(s.trustedUntil, min(s.trustedUntil+credit, now+limit))
	}
}

func (s *Station) getFallbackTime() time.Duration {
	if len(s.dialer.bases) > 1 || s.link == nil {
		return s.trustedUntil + failoverTime
	}
	return s.trustedUntil
}

// isInFallback reports whether no base serves the station, so that it fetches orders from its witnesses.
func (s *Station) isInFallback(now time.Duration) bool { return now >= s.getFallbackTime() }

// isIdle reports whether nothing is known to be on its way by broadcast.
func (s *Station) isIdle() bool { return len(s.receiver.partials) == 0 && !s.receiver.hasBacklog }

// compareOrders reconciles with the base once its broadcasts can bring no more: after a replay, and if a checkpoint shows a gap.
func (s *Station) compareOrders(now time.Duration) {
	r := &s.receiver
	mayBeReplay := func(p *partial) bool { return p.isReplay || p.shards == nil }
	if r.hasLostBlocks && s.isDue(now, s.joinAt) {
		r.hasLostBlocks, r.hasReplay, s.isReplaying, s.needsComparison = false, true, true, true
		s.sendJoin(now, s.link, s.base)
	}
	if s.isReplaying = s.isReplaying && (r.hasReplay || slices.ContainsFunc(r.partials, mayBeReplay)); s.isReplaying {
		return
	}
	hasGap := s.isIdle() && s.config.Checkpoints.HasUnsatisfiedProof(now, s.shardAt+transitTime, quietTime) && now > s.comparedAt+comparisonDuration
	if !s.needsComparison && !hasGap {
		return
	}
	s.needsComparison, s.comparedAt = false, now
	if s.isReconciling {
		s.config.Reconciler.Compare(now, s.link)
	} else {
		s.isReconciling = true
		s.config.Reconciler.HandleLinkUp(now, s.link)
	}
}

// isDigestDue reports whether a digest on l would start no fetch of an order that is about to be broadcast.
func (s *Station) isDigestDue(now time.Duration, l *link.Link) bool {
	if l == s.link {
		return now < s.comparedAt+comparisonDuration || now > s.comparedAt+routineComparisonInterval && now > s.shardAt+quietTime && s.isIdle()
	}
	return !s.IsOnChannel(l) || s.isInFallback(now)
}

// FilterIncoming returns false for the digests of a witness, unless the station fetches from witnesses.
func (s *Station) FilterIncoming(now time.Duration, l *link.Link, kind wire.Kind) bool {
	return kind != reconcile.KindDigest || l == s.link || s.isDigestDue(now, l)
}

// IsWithheld reports whether a message must not be sent on l.
func (s *Station) IsWithheld(now time.Duration, l *link.Link, kind wire.Kind) bool {
	if kind != reconcile.KindDigest {
		return false
	}
	isDue := s.isDigestDue(now, l)
	if isDue && l == s.link && now > s.comparedAt+routineComparisonInterval {
		s.comparedAt = now
	}
	return !isDue
}

// MayCatchUp reports whether the station reconciles on l.
func (s *Station) MayCatchUp(now time.Duration, l *link.Link) bool { return s.isDigestDue(now, l) }

// IsOnChannel reports whether the packets of l take air time.
func (s *Station) IsOnChannel(l *link.Link) bool {
	return IsCellLink(l) || !s.config.IsOnSite(l.Address())
}

// GetStatus returns a snapshot.
func (s *Station) GetStatus(now time.Duration) Status {
	status := Status{State: StateJoining, Kbit: s.rate.Kbit(), Counters: s.counters}
	l, base := s.link, s.base
	if l == nil {
		l, base = s.applicant, s.applicantBase
	}
	if l == nil {
		return status
	}
	status.Base, status.BaseName, status.StationCount = base.address, l.Certificate().Name, base.stationCount
	status.Silence, status.BacklogCount = now-max(s.heardAt, l.OpenedAt()), len(s.receiver.partials)
	if s.isServed(now) {
		status.State = StateServed
	} else if s.link != nil && status.Silence < deadSilence {
		status.State = StateUnserved
	}
	return status
}
