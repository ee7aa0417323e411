package chain

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// Without a witness's head, delivery waits for comparisonTimeout from the first link after a start or an outage.
	// That grows by comparisonRoundTripCount saved round trips to a witness, up to maxComparisonTimeout, which also
	// applies while a witness is answering.
	comparisonTimeout        = 10 * time.Second
	maxComparisonTimeout     = 20 * time.Second
	comparisonRoundTripCount = 6
	// With a witness's head, the comparison ends after minComparisonDuration if no handshake is in progress. While some
	// are, it ends after quorumComparisonDuration, which covers a few retransmissions, if comparisonLinkCount
	// outbound links have answered. Inbound links do not count, because an attacker can open any number.
	minComparisonDuration    = time.Second
	quorumComparisonDuration = 3 * time.Second
	comparisonLinkCount      = 4
	comparisonPollInterval   = 500 * time.Millisecond
	// agreeingWitnessCount unconfirmed heads count as a confirmed one. So do the heads of all witnesses, unless one of
	// them doubts its own. A new device ignores that doubt. So does a peer that is listed, or whose head that witness
	// awaits; otherwise the witnesses would wait for each other.
	agreeingWitnessCount = 3
	// minOutageDuration without a packet on any link is an outage, even if the links survive it.
	minOutageDuration = 30 * time.Second
	// outageLinkCount failed links make such a silence an outage although other links are idle. Packet loss often fails one.
	outageLinkCount = 2
	// A witness's confirmation expires minOutageDuration after another witness has last stated its head. It asks
	// them again after confirmationInterval, so that its handshakes carry the confirmation.
	confirmationInterval = minOutageDuration / 3
	// roundTripStep is the resolution of the saved round trip, so a fast path needs no state.
	roundTripStep = 500 * time.Millisecond
	// maxSavedRoundTrip bounds the effect of a witness that answers late on purpose.
	maxSavedRoundTrip = 4 * time.Second
)

// WitnessContact describes a peer's contact with its witnesses since a given time.
type WitnessContact struct {
	// IsConfigured is false if neighbors stand in for witnesses.
	IsConfigured bool
	// IsListed means that this peer is among its own bootstrap peers, and so a witness of the fleet.
	IsListed bool
	// WitnessCount is the number of witnesses other than this peer.
	WitnessCount int
	// Links are the open links to witnesses.
	Links []*link.Link
	// Statements are the heads that witnesses have stated outside a link.
	Statements []Statement
	// HasPong means that a witness's address has answered a ping, and IsBusy that a witness has queued a request.
	HasPong, IsBusy bool
}

// Statement is the head that a witness had after it was asked.
type Statement struct {
	Head    Head
	Witness *record.Certificate
}

// HandleStatement follows a new element of WitnessContact.Statements.
func (s *Synchronizer) HandleStatement(now time.Duration) { s.scheduleAt(now) }

// HasRotationsOf reports whether head is in the chain that is in use.
func (s *Synchronizer) HasRotationsOf(head Head) bool { return head.isIn(s.chain) }

// HasAllOf reports whether this peer has the rotations and the amendments that head describes.
func (s *Synchronizer) HasAllOf(head Head) bool {
	return head.isIn(s.chain) && !s.hasOtherAmendments(&linkState{head: head})
}

// GetAmendmentDigest returns a number that changes with the revocations and supplements of the current generation.
func (s *Synchronizer) GetAmendmentDigest() uint64 { return s.amendments.digest }

// RecheckCertificate is VerifyCertificate for a certificate whose signature this peer has verified before.
func (s *Synchronizer) RecheckCertificate(certificate *record.Certificate) error {
	return s.checkCertificate(certificate, skipSignature, s.lookUp)
}

// IsComparing reports whether the heads of the witnesses may end the wait of a start or an outage.
func (s *Synchronizer) IsComparing() bool { return s.comparison.isActive }

// GetLinkTime returns when the first link opened or answered after the latest start or outage, or else the time of the start.
func (s *Synchronizer) GetLinkTime() time.Duration { return s.comparison.linkedAt }

// comparison is the period after a start or an outage in which the peer collects heads before it delivers
// an order or commits to a branch.
type comparison struct {
	isActive  bool
	startedAt time.Duration
	// linkedAt is when the first link opened or answered again, or startedAt before that.
	linkedAt time.Duration
	hasLink  bool
	// deferredAt is the latest time at which Config.IsAskingDeferred was true. The timeout restarts then.
	deferredAt time.Duration
	// confirmedTip is the chain whose head a witness has stated, or nil.
	confirmedTip *record.Chain
	// isConfirmed means that the witnesses have confirmed a head since startedAt, which may be after the timeout.
	// It is false if confirmedTip only rests on neighbors, or on the exception for a new device.
	isConfirmed bool
	// hasMajority means that most witnesses, and at least two, have stated the tip, and hasStatedClaim that a Statement is beyond it.
	hasMajority, hasStatedClaim bool
	// statedAt is the latest time at which a witness has stated a head that is in this peer's chain.
	statedAt time.Duration
}

// beginComparison follows the first packet after a start or an outage. It does not extend a comparison that has had a link.
func (s *Synchronizer) beginComparison(now time.Duration) {
	c := &s.comparison
	if !c.isActive {
		*c, s.wasInitial = comparison{isActive: true, startedAt: now}, s.isInitial()
	}
	if !c.hasLink {
		c.hasLink, c.linkedAt = true, now
	}
}

// IsInOutage reports whether no link has been heard for minOutageDuration, and all or outageLinkCount of them have
// failed. A link on which nothing is sent never fails. isResuming means that the process has just been suspended,
// so that silent links have had no time to become unresponsive.
func (s *Synchronizer) IsInOutage(now time.Duration, isResuming bool) bool {
	if l := s.heardLink; s.links.Get(l) != nil && !s.links.Get(l).isChainOnly && l.LastHeard() >= s.resumedAt && now-l.LastHeard() < minOutageDuration {
		return false
	}
	lastHeardAt, failedCount, hasIdleLink := wire.Past, 0, false
	for l, state := range s.links.All() {
		switch {
		case state.isChainOnly || l.LastHeard() < s.resumedAt:
			continue
		case now-l.LastHeard() < minOutageDuration:
			s.heardLink = l
			return false
		case l.IsResponsive() && !isResuming:
			hasIdleLink = true
		default:
			failedCount++
		}
		lastHeardAt = max(lastHeardAt, l.LastHeard())
	}
	for _, closedAt := range s.failedLinkTimes {
		if closedAt > lastHeardAt {
			failedCount++
		}
	}
	return !hasIdleLink || failedCount >= outageLinkCount
}

// BeginPacket must be called before each packet, and returns IsInOutage. The packet that ends an outage is
// processed before HandleOutageEnded, and its answers must not state the confirmation from before the outage.
func (s *Synchronizer) BeginPacket(now time.Duration, isResuming bool) (isInOutage bool) {
	s.wasInOutage = s.IsInOutage(now, isResuming)
	return s.wasInOutage
}

// HandleSuspension takes a time that the monotonic clock may have omitted until now. The links then only seem alive.
func (s *Synchronizer) HandleSuspension(now, omittedTime time.Duration) {
	if omittedTime >= minOutageDuration {
		s.resumedAt, s.wasInOutage = now, true
	}
}

// HandleOutageEnded must be called when IsInOutage has turned false, before any order is delivered.
func (s *Synchronizer) HandleOutageEnded(now time.Duration) {
	s.wasInOutage = false
	s.beginComparison(now)
	s.update(now)
}

// IsAwaitingWitness reports whether delivery waits for the head of a witness, and since when.
func (s *Synchronizer) IsAwaitingWitness() (isAwaiting bool, startedAt time.Duration) {
	return s.comparison.isActive && s.comparison.confirmedTip != s.getTip(), s.comparison.startedAt
}

// IsHeadUnconfirmed reports whether this peer is still looking for rotations that it missed, so that it issues no
// checkpoint. A peer without a history has not been away, which lets a new network start at once.
func (s *Synchronizer) IsHeadUnconfirmed() bool {
	isAwaiting, _ := s.IsAwaitingWitness()
	return s.comparison.isActive && s.staged != nil ||
		s.hasHistory() && (isAwaiting || s.isIsolated()) && s.config.GetWitnessContact(s.now).IsConfigured
}

func (s *Synchronizer) hasHistory() bool {
	return s.config.Index.Count() > 0 || s.chain.Generation() > 1
}

// isInitial reports whether the device has never held an order or a rotation.
func (s *Synchronizer) isInitial() bool { return s.config.IsFirstLog && !s.hasHistory() }

// statesConfirmation reports whether this peer's heads have flags. A metered peer saves them and the queries that they need.
func (s *Synchronizer) statesConfirmation() bool {
	return !s.isInitial() && !s.config.GetAccess().IsMetered
}

// isHeadConfirmed reports whether this peer's head alone may end another peer's comparison. No timeout makes it true.
func (s *Synchronizer) isHeadConfirmed() bool {
	return s.comparison.isConfirmed && s.getTip() == s.chain && !s.wasInOutage && !s.isIsolated() &&
		(s.now < s.comparison.statedAt+minOutageDuration || s.config.GetWitnessContact(s.now).WitnessCount == 0)
}

// renewConfirmation keeps a witness comparing heads with the other witnesses. Their silence in a partition would
// otherwise go unnoticed while any neighbor answers. A peer that is not listed does so only while a link awaits its head.
func (s *Synchronizer) renewConfirmation() {
	c := &s.comparison
	if !c.isConfirmed || !s.statesConfirmation() {
		return
	}
	contact := s.config.GetWitnessContact(s.now)
	for _, l := range contact.Links {
		if state := s.links.Get(l); state != nil && state.head.isIn(s.chain) {
			c.statedAt = max(c.statedAt, state.headStatedAt)
		}
	}
	if !contact.IsListed && s.headQueries.Len() == 0 {
		return
	} else if s.now < c.statedAt+confirmationInterval {
		s.scheduleAt(c.statedAt + confirmationInterval)
		return
	}
	for _, l := range contact.Links {
		if state := s.links.Get(l); state != nil && !state.isRequested && !state.isStuck && state.head.isIn(s.getTip()) {
			s.sendRotationRequest(l, state)
		}
	}
}

// answerHeadQueries sends a confirmed head on the links that have asked for one.
func (s *Synchronizer) answerHeadQueries() {
	s.renewConfirmation()
	if s.headQueries.Len() == 0 || !s.statesConfirmation() || !s.isHeadConfirmed() {
		return
	}
	for l := range s.headQueries.All() {
		s.headQueries.Delete(l)
		s.sendHead(l, s.BuildHello())
	}
}

// isIsolated reports whether no link could have told this peer about a rotation.
func (s *Synchronizer) isIsolated() bool {
	for l, state := range s.links.All() {
		if l.IsOpen() && l.IsResponsive() && !state.isChainOnly {
			return false
		}
	}
	return true
}

func (s *Synchronizer) advanceComparison() {
	c := &s.comparison
	if !c.isActive {
		if !c.isConfirmed && !s.config.GetAccess().IsMetered {
			s.consultWitnesses()
		}
		return
	}
	hasOpenClaim := false
	for _, state := range s.active.All() {
		hasOpenClaim = hasOpenClaim || s.isUnproven(state)
	}
	timeout, elapsed := s.consultWitnesses(), s.now-c.linkedAt
	if s.config.IsAskingDeferred != nil && s.config.IsAskingDeferred(s.now, c.linkedAt) {
		c.deferredAt = s.now
	}
	timeout += max(c.deferredAt-c.linkedAt, 0)
	hasOpenClaim = hasOpenClaim || c.hasStatedClaim
	hasEnoughHeads := elapsed >= minComparisonDuration && (!s.config.IsDialing() || c.hasMajority && c.hasLink) ||
		elapsed >= quorumComparisonDuration && c.confirmedTip == s.getTip() && s.hasOutboundQuorum()
	if c.confirmedTip == s.getTip() && hasEnoughHeads && !hasOpenClaim || elapsed >= timeout {
		c.isActive, c.confirmedTip = false, nil
		return
	}
	s.scheduleAt(c.linkedAt + min(timeout, elapsed.Truncate(comparisonPollInterval)+comparisonPollInterval))
}

// hasOutboundQuorum reports whether comparisonLinkCount links that this peer has dialed have stated a head that it has.
func (s *Synchronizer) hasOutboundQuorum() bool {
	outboundCount := 0
	for l, state := range s.links.All() {
		if l.IsInitiator() && !state.isStuck && !s.isUnproven(state) {
			if outboundCount++; outboundCount == comparisonLinkCount {
				return true
			}
		}
	}
	return false
}

// consultWitnesses sets comparison.confirmedTip if a witness has stated the tip, and returns the comparison's timeout.
func (s *Synchronizer) consultWitnesses() (timeout time.Duration) {
	c, tip := &s.comparison, s.getTip()
	contact, hasOpenClaim := s.config.GetWitnessContact(c.startedAt), false
	isAnswering, isConfirmed, hasUnflaggedHead, hasDoubtedHead := contact.HasPong, false, false, false
	var agreeing []*link.Link
	for _, l := range contact.Links {
		isAnswering = isAnswering || l.LastHeard() >= c.startedAt
		switch state := s.links.Get(l); {
		case state == nil || state.isStuck:
		case s.isUnproven(state):
			hasOpenClaim = true
		case state.headStatedAt < c.startedAt && !state.isRequested: // Its announcements may have been lost in the outage.
			s.queryHead(l, state)
		case state.headStatedAt >= c.startedAt && state.head.Generation == tip.Generation() && state.head.isIn(tip):
			agreeing = append(agreeing, l)
			// An answer to an earlier request renews headStatedAt, but may leave or bring a flag from before the outage.
			hasFreshFlag := state.head.isConfirmed && max(l.OpenedAt(), state.headQueriedAt) >= c.startedAt
			hasUnflaggedHead = hasUnflaggedHead || !state.head.isUnconfirmed
			// An answer has no flags, so a link from before the outage shows no doubt. A metered witness never states any.
			mayDoubt := state.head.isUnconfirmed || l.OpenedAt() < c.startedAt && !l.GetRemoteAccess().IsMetered
			hasDoubtedHead = hasDoubtedHead || mayDoubt && s.headQueries.Get(l) == nil
			isConfirmed = isConfirmed || hasFreshFlag || len(agreeing) >= agreeingWitnessCount ||
				len(agreeing) >= contact.WitnessCount && (!hasDoubtedHead || contact.IsListed || s.wasInitial)
		}
	}
	agreeingCount, seenKeys := len(agreeing), [][32]byte(nil)
	c.hasStatedClaim = false
	for _, l := range contact.Links {
		seenKeys = append(seenKeys, l.Certificate().LinkKey)
	}
	for _, statement := range contact.Statements {
		head := statement.Head
		if slices.Contains(seenKeys, statement.Witness.LinkKey) {
			continue
		}
		isAnswering, seenKeys = true, append(seenKeys, statement.Witness.LinkKey)
		if s.isUnproven(&linkState{head: head}) {
			hasOpenClaim, c.hasStatedClaim = true, true
		} else if head.Generation == tip.Generation() && head.isIn(tip) {
			agreeingCount++
			hasUnflaggedHead, hasDoubtedHead = hasUnflaggedHead || !head.isUnconfirmed, hasDoubtedHead || head.isUnconfirmed
			isConfirmed = isConfirmed || head.isConfirmed || agreeingCount >= agreeingWitnessCount ||
				agreeingCount >= contact.WitnessCount && (!hasDoubtedHead || contact.IsListed || s.wasInitial)
		}
	}
	c.hasMajority = isConfirmed && agreeingCount > max(1, contact.WitnessCount/2)
	c.isConfirmed = c.isConfirmed || isConfirmed && !hasOpenClaim
	if isConfirmed || !contact.IsConfigured || hasUnflaggedHead && s.wasInitial { // A new network starts at once.
		c.confirmedTip = tip
	}
	for _, l := range agreeing {
		if state := s.links.Get(l); !c.isConfirmed && !state.isRequested && (c.confirmedTip != tip || state.head.isUnconfirmed) && state.headQueriedAt < c.startedAt {
			s.queryHead(l, state)
		}
	}
	switch {
	case hasOpenClaim || c.confirmedTip != tip && (isAnswering && agreeingCount == 0 || contact.IsBusy):
		return maxComparisonTimeout
	case c.confirmedTip != tip:
		return min(comparisonTimeout+comparisonRoundTripCount*s.witnessRoundTrip, maxComparisonTimeout)
	}
	return comparisonTimeout
}

// queryHead asks a witness whether it has a rotation beyond the tip, and for its head once that is confirmed.
func (s *Synchronizer) queryHead(l *link.Link, state *linkState) {
	state.head.isConfirmed, state.headQueriedAt = false, s.now
	s.sendRotationRequest(l, state)
}

// GetWitnessRoundTrip returns the round trip to a witness as last measured, in this run or an earlier one. It is 0 on a fast path.
func (s *Synchronizer) GetWitnessRoundTrip() time.Duration { return s.witnessRoundTrip }

// HandleWitnessLinkUp examines the head of a new link to a witness. If this peer has dialed it, it saves the round trip
// where that differs much from the saved one.
func (s *Synchronizer) HandleWitnessLinkUp(now time.Duration, l *link.Link) {
	measured := min(l.RoundTrip(), maxSavedRoundTrip).Truncate(roundTripStep)
	if l.IsInitiator() && max(measured, s.witnessRoundTrip) > 2*min(measured, s.witnessRoundTrip)+roundTripStep {
		s.witnessRoundTrip = measured
		s.saver.add(save{name: roundTripStateName, encode: func() []byte { return binary.AppendUvarint(nil, uint64(s.witnessRoundTrip.Milliseconds())) }})
	}
	s.scheduleAt(now)
}

func (s *Synchronizer) loadWitnessRoundTrip() {
	milliseconds := wire.NewReader(s.config.State[roundTripStateName]).Count(int(maxSavedRoundTrip.Milliseconds()))
	s.witnessRoundTrip = time.Duration(milliseconds) * time.Millisecond
}
