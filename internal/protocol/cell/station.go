package cell

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// After deadSilence without a broadcast, a station looks for another base. It stays if it hears its own in the meantime.
	deadSilence = 5*beaconInterval + time.Second
	// requestSilence ends the repair requests.
	requestSilence = 3*beaconInterval + time.Second
	// standbySilence is deadSilence for a base without stations.
	standbySilence = 3*standbyInterval + time.Second
	// maxHintedStationCount limits the size of the cell that a station believes before it is served.
	maxHintedStationCount = 64
	// joinTimeout ends a link on which no welcome has come. A join is repeated after joinInterval.
	joinTimeout  = 40 * time.Second
	joinInterval = 20 * time.Second

	// A base keeps a station's trust for firstTrust after the welcome, and for trustMargin after the station was last served.
	// Each shard adds trustFactor times its air time, so only a base that fills the channel may lag. It could jam any other.
	firstTrust  = 45 * time.Second
	trustMargin = 20 * time.Second
	trustFactor = 1.7
	// A base is at fault only if a witness has been known to run for witnessMargin. A proof shows that for witnessMemory.
	witnessMargin = 12 * time.Second
	witnessMemory = 2 * time.Minute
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
	// hasOmittedReplay means that the applicant's last join has asked for none.
	hasOmittedReplay bool

	// signer is the certificate of base, and is nil unless the station has a key. That may outlast the link.
	signer    *record.Certificate
	key       cellKey
	cipher    *subtle.AESSIV
	listening listening
	// packetNumber is the highest of a verified broadcast or of a welcome, and welcomeNumber that of the latest welcome.
	packetNumber, welcomeNumber uint64
	// heardAt and shardAt are the arrivals of the last verified broadcast and shard.
	heardAt, shardAt       time.Duration
	trustedUntil, probedAt time.Duration
	// servedAt is the last time at which it was served, or wire.Past.
	servedAt time.Duration
	// witnessSeenAt is when the station first had a recent proof since it was last served, or wire.Never.
	witnessSeenAt time.Duration
	// stationCount is that of the last verified broadcast. At membershipProbeAt, or never, the station tests whether it is counted.
	stationCount      int
	membershipProbeAt time.Duration
	// hasRestarted means that the base seems to have lost the link.
	hasRestarted bool
	// witnessSendTimes lists the latest maxWaitSendCount datagrams to witnesses, and witnessHeardAt is the latest from one.
	witnessSendTimes []time.Duration
	witnessHeardAt   time.Duration
	// listenerLinkedAt is when the station has last opened a link to a base as a listener, or wire.Past.
	listenerLinkedAt time.Duration

	site     site
	catchUp  catchUp
	receiver receiver
	held     heldItems
	counters Counters
}

// NewStation returns a Station that starts to join at its first HandleTimer, and subscribes it to config.OrderSet.
// savedState is that of StationStateName.
func NewStation(now time.Duration, config Config, savedState []byte) *Station {
	s := &Station{
		alarm: alarm{now}, config: config, rate: min(config.Endpoint.GetAccessEstimate().Downlink, link.ConvertKbit(maxKbit)),
		listenerLinkedAt: wire.Past,
		heardAt:          now, shardAt: wire.Past, servedAt: wire.Past, witnessSeenAt: wire.Never, trustedUntil: now + firstTrust,
		catchUp: newCatchUp(config.OrderSet), dialer: dialer{dialedAt: wire.Past}, listening: listening{contactAt: wire.Past, failsAt: wire.Never},
	}
	for _, address := range config.Bases {
		address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
		s.dialer.bases = append(s.dialer.bases, &baseEntry{address: address, heardAt: wire.Past, provenAt: wire.Past, dialedAt: wire.Past, suspectUntil: wire.Past})
	}
	s.scheduleDial(now, false)
	s.loadKey(now, savedState)
	s.updateBudget(now)
	config.OrderSet.Subscribe(s.handleAccepted)
	return s
}

// GetLink returns the link to the base that has admitted the station, or nil while that is silent.
func (s *Station) GetLink(now time.Duration) *link.Link {
	if !s.hasLiveBase(now) {
		return nil
	}
	return s.link
}

// HandleLinkUp takes a verified link for which IsCellLink is true.
func (s *Station) HandleLinkUp(now time.Duration, l *link.Link) {
	base := s.dialer.endDial(l.Token())
	if base == nil || s.applicant != nil {
		l.Close(link.ReasonFinished)
		return
	}
	if s.isListening(now) {
		s.listenerLinkedAt = now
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
		isLost := isShutdown || reason.Cause() == link.ReasonTimeout || reason.Cause() == link.ReasonReset
		if s.detach(now, isShared); !s.listening.isSupported || !isLost && reason != link.ReasonShutdown {
			s.forgetKey(now)
		}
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
		isContinued := s.isListening(now) && s.applicantBase == s.base && w.key == s.key
		s.link, s.base, s.signer, s.applicant, s.dialer.failureCount = l, s.applicantBase, l.Certificate(), nil, 0
		if isContinued {
			s.catchUp.isReplaying = s.catchUp.isReplaying || w.hasReplay && !s.hasOmittedReplay
			s.receiver.hasLostBlocks = s.receiver.hasLostBlocks || s.listening.pending != nil
		} else {
			s.beginReception(now, w.nextNumber, w.hasReplay)
			s.packetNumber, s.receiver.hasLostBlocks = 0, s.hasOmittedReplay
		}
		s.catchUp.isReconciling, s.catchUp.neededAt, s.catchUp.comparedAt = false, now, wire.Past
		s.listening.isAnswered, s.listening.pending, s.listening.certificateTag = false, nil, getCertificateTag(s.config.Certificate)
		s.listening.failsAt = wire.Never
		s.counters.Joins++
	}
	s.key, s.listening.isSupported = w.key, w.answersListeners
	s.cipher, s.welcomeNumber, s.packetNumber = w.key.newCipher(), w.packetNumber, max(s.packetNumber, w.packetNumber)
	s.saveKey()
	s.budget.allowance = w.allowance
	s.updateBudget(now)
	s.receiver.hasReplay, s.catchUp.isJoinPending = w.hasReplay, false
	s.wakeAt(now)
	return nil
}

// beginReception follows the first welcome or answer of base. The station needs the blocks from nextNumber on.
func (s *Station) beginReception(now time.Duration, nextNumber uint32, hasReplay bool) {
	s.receiver, s.held = receiver{nextNumber: nextNumber}, heldItems{}
	s.catchUp.isReplaying, s.heardAt, s.trustedUntil = hasReplay, now, now+firstTrust
	s.budget, s.hasRestarted = airBudget{joinedAt: now}, false
	s.stationCount, s.membershipProbeAt = 0, wire.Never
	s.base.recordJoin(now)
}

// HandleBroadcast processes a datagram for which IsBroadcast is true.
func (s *Station) HandleBroadcast(now time.Duration, from netip.AddrPort, packet []byte) {
	header, isValid := readPacketHeader(packet)
	index := slices.IndexFunc(s.dialer.bases, func(base *baseEntry) bool { return base.address == from })
	if !isValid || index < 0 {
		return
	}
	base := s.dialer.bases[index]
	isOwn := s.signer != nil && base == s.base
	var encodedFrame []byte
	if isOwn {
		encodedFrame = s.openBroadcast(now, header, packet)
	}
	// Anybody on the channel can forge a header. While the station has a base, an unsigned one only describes another base.
	isTrusted := encodedFrame != nil || !s.hasLiveBase(now)
	if base.heardAt, base.packetTag = now, getPacketTag(packet); isTrusted || !isOwn {
		base.stationCount, base.dialCount = header.stationCount, header.dialCount
	}
	if isTrusted {
		s.rate, s.peakStationCount = header.rate, max(s.peakStationCount, min(max(header.stationCount, header.dialCount), maxHintedStationCount))
	}
	s.hastenDial(now, base)
	if s.wakeAt(now); !isOwn {
		base.recordProof(now, len(packet))
		return
	}
	if encodedFrame == nil { // A new key may be on its way. A lower number shows a restart of the base, or is a forgery.
		s.counters.RefusedBroadcasts++
		s.hasRestarted = s.hasRestarted || header.number < s.packetNumber && now > s.heardAt+2*beaconInterval
		return
	}
	s.hasRestarted, s.packetNumber = false, header.number
	s.counters.Broadcasts++
	s.counters.BroadcastBytes += uint64(len(packet))
	if err := s.handleVerifiedBroadcast(now, header, encodedFrame); err != nil && s.link != nil {
		s.link.Close(link.ReasonMalformed)
	} else if err != nil {
		s.rejectBase(now)
	}
}

// handleVerifiedBroadcast returns an error if the base is faulty.
func (s *Station) handleVerifiedBroadcast(now time.Duration, header packetHeader, encodedFrame []byte) error {
	f, err := decodeFrame(encodedFrame)
	isAdmitted := s.link != nil
	if err == nil && !isAdmitted {
		isAdmitted, err = s.admitFrame(now, &f)
	}
	if err != nil || !isAdmitted {
		return err
	}
	s.scheduleMembershipProbe(now, header.stationCount)
	if s.heardAt, s.listening.contactAt = now, now; header.stationCount > s.peakStationCount && s.isServed(now) {
		s.peakStationCount = header.stationCount
	}
	if s.estimateStationCount() > s.listening.savedStationCount*5/4 {
		s.saveKey()
	}
	return s.handleFrame(now, &f)
}

// rejectBase follows a fault of a base that has no link to close.
func (s *Station) rejectBase(now time.Duration) {
	s.config.Logger.Warn("base has broadcast invalid content", "base", s.signer.Name)
	s.base.recordFault(now)
	s.forgetKey(now)
}

// scheduleMembershipProbe follows a verified broadcast, which does not prove that the base still has the link. A base gives up
// a link only after a long silence in one direction. The station has then either heard nothing, or hears stationCount fall.
func (s *Station) scheduleMembershipProbe(now time.Duration, stationCount int) {
	switch {
	case stationCount == 0 || now >= s.heardAt+deadSilence:
		s.membershipProbeAt = min(s.membershipProbeAt, s.drawRequestTime(now))
	case stationCount < s.stationCount && s.membershipProbeAt == wire.Never: // The whole cell hears that.
		s.membershipProbeAt = now + drawDelay(s.config.Random, s.getCellWindow())
	}
	s.stationCount = stationCount
}

// HandleTimer derives all work from the state.
func (s *Station) HandleTimer(now time.Duration) {
	s.deadline = wire.Never
	s.updateBudget(now)
	if s.updateSite(); s.applicant != nil {
		s.reportSite(now, s.applicant)
	} else if s.link != nil && s.link.IsOpen() {
		s.reportSite(now, s.link)
	}
	if s.applicant != nil && s.isDue(now, s.applicant.OpenedAt()+joinTimeout) {
		s.config.Logger.Warn("base has not admitted this station; check that its broadcasts arrive", "base", s.applicant.Certificate().Name)
		s.applicant.Close(link.ReasonFinished)
	} else if s.applicant != nil && s.applicantBase.isHeard(now) && s.isDue(now, s.joinAt) {
		s.applyForAdmission(now)
	}
	if s.advanceListenerJoin(now); s.isReceiving(now) {
		s.processItems(now)
	}
	if s.isReceiving(now) { // An item may have ended that.
		s.requestRepairs(now)
		s.advanceCatchUp(now)
		s.watchBase(now)
	}
	if s.link != nil && s.link.IsOpen() && s.isDue(now, s.membershipProbeAt) {
		s.membershipProbeAt = wire.Never
		s.link.Probe()
	}
	s.dialBase(now)
	mode := checkpoint.StationJoining
	if s.isInFallback(now) {
		mode = checkpoint.StationFallback
	} else if s.hasLiveBase(now) && s.dialer.dialAt == wire.Never && now > s.budget.joinedAt+deadSilence {
		mode = checkpoint.StationJoined
	}
	s.config.Checkpoints.SetStationMode(now, mode)
	s.wakeAt(now + beaconInterval)
}

// applyForAdmission sends the join of the applicant. A listener has asked for its replay already.
func (s *Station) applyForAdmission(now time.Duration) {
	completeUntil := s.catchUp.completeUntil
	if s.hasOmittedReplay = s.isListening(now) && s.applicantBase == s.base; s.hasOmittedReplay {
		completeUntil = noReplay
	}
	s.sendJoin(now, s.applicant, s.applicantBase, completeUntil)
}

// isReceiving reports whether the station acts on the broadcasts of base.
func (s *Station) isReceiving(now time.Duration) bool {
	return s.link != nil && s.link.IsOpen() || s.isListening(now)
}

func (s *Station) sendJoin(now time.Duration, l *link.Link, base *baseEntry, completeUntil int64) {
	sendReliably(l, KindJoin, join{base.packetTag, completeUntil, s.config.Checkpoints.ListMissingOrders()}.encode())
	s.joinAt = now + joinInterval
	s.wakeAt(s.joinAt)
}

func (s *Station) hasLiveBase(now time.Duration) bool {
	return (s.link != nil || s.listening.isAnswered) && !s.hasRestarted && now < s.heardAt+deadSilence
}

// watchBase suspects a base that does not keep the station current.
func (s *Station) watchBase(now time.Duration) {
	s.isDue(now, s.heardAt+deadSilence)
	isServed := s.isServed(now)
	isAwaitingReplay := s.catchUp.isReplaying && now < s.budget.joinedAt+maxReplayDelayFactor*computeJoinAirTime(s.rate)
	if isServed || isAwaitingReplay || s.config.Checkpoints.IsAwaitingAnchor(now) {
		s.trustedUntil = max(s.trustedUntil, now+trustMargin)
	}
	if isServed {
		s.base.joinCount, s.base.suspectUntil, s.servedAt = 0, wire.Past, now
	}
	// Nothing else would end the timeouts of a congested join, since an idle station sends nothing.
	if isServed && s.link != nil && s.isIdle() && s.base.dialCount == 0 && !s.link.IsResponsive() && now > s.probedAt+requestSilence {
		s.probedAt = now
		s.link.Probe()
	}
	if isServed && s.catchUp.neededAt == wire.Never && s.isIdle() {
		s.catchUp.completeUntil = s.config.OrderSet.NewestIssuedAt()
	}
	// The stations of another base have had such a proof.
	hasStations := func(b *baseEntry) bool {
		return b != s.base && b.stationCount > 0 && b.isHeard(now) && now >= b.suspectUntil
	}
	// That proof is newer than any of this base, which may also be the only route to the witnesses.
	hasProof := func(b *baseEntry) bool {
		return b != s.base && b.provenAt > s.trustedUntil && now < b.provenAt+standbySilence && now >= b.suspectUntil
	}
	proofAge := now - s.config.Checkpoints.FindNewestProofTime(now)
	// When all witnesses stop, their last proof may be a few seconds newer than the last one that the base has brought.
	hasNewerProof := proofAge < checkpoint.MaxCurrentAge && now-proofAge > s.servedAt-checkpoint.MaxCurrentAge+witnessMargin
	switch {
	case !isServed && slices.ContainsFunc(s.dialer.bases, hasProof):
		s.witnessSeenAt = min(s.witnessSeenAt, now)
	case isServed || proofAge > witnessMemory:
		s.witnessSeenAt = wire.Never
	case hasNewerProof || slices.ContainsFunc(s.dialer.bases, hasStations):
		s.witnessSeenAt = min(s.witnessSeenAt, now)
	}
	if s.witnessSeenAt != wire.Never && s.isDue(now, max(s.trustedUntil, s.witnessSeenAt+witnessMargin)) &&
		s.hasLiveBase(now) && now >= s.base.suspectUntil {
		s.config.Logger.Warn("base does not supply what the witnesses have", "base", s.signer.Name)
		s.base.recordFault(now)
	}
}

func (s *Station) isServed(now time.Duration) bool {
	return (s.link != nil || s.isListening(now)) && s.config.Checkpoints.IsCurrentByBroadcast(now)
}

// extendTrust credits the base with the air time of a shard, and the time that it has left for joins.
func (s *Station) extendTrust(now time.Duration, size int) {
	factor := trustFactor
	if now < s.budget.joinedAt+startDuration {
		factor *= 1 + min(float64(s.base.dialCount)/busyDialCount, 1)
	}
	credit := time.Duration(factor * float64(computeAirTime(s.rate, size)))
	s.trustedUntil = max(s.trustedUntil, min(max(s.trustedUntil, now)+credit, now+firstTrust))
}

// isInFallback reports whether no base serves the station, and none is left to try. It then fetches from its witnesses.
func (s *Station) isInFallback(now time.Duration) bool {
	isUntried := func(b *baseEntry) bool {
		return b.isHeard(now) && now >= b.suspectUntil && (!s.hasLiveBase(now) || b != s.base)
	}
	return now >= s.trustedUntil && !slices.ContainsFunc(s.dialer.bases, isUntried)
}

// isIdle reports whether nothing is known to be on its way by broadcast.
func (s *Station) isIdle() bool { return len(s.receiver.partials) == 0 && !s.receiver.hasBacklog }

// GetStatus returns a snapshot.
func (s *Station) GetStatus(now time.Duration) Status {
	status := Status{State: StateJoining, Kbit: s.rate.Kbit(), Counters: s.counters}
	l, base := s.link, s.base
	if l == nil {
		l, base = s.applicant, s.applicantBase
	}
	if l == nil && s.isListening(now) {
		status.Base, status.BaseName, status.StationCount = s.base.address, s.signer.Name, s.base.stationCount
		status.Silence, status.BacklogCount = now-s.heardAt, len(s.receiver.partials)
	}
	if l == nil {
		return status
	}
	status.Base, status.BaseName, status.StationCount = base.address, l.Certificate().Name, base.stationCount
	status.Silence, status.BacklogCount = now-max(s.heardAt, l.OpenedAt()), len(s.receiver.partials)
	if s.link != nil && s.isServed(now) {
		status.State = StateServed
	} else if s.link != nil && s.hasLiveBase(now) {
		status.State = StateUnserved
	}
	return status
}
