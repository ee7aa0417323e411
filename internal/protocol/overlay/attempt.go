package overlay

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// pingRoundCount rounds without a pong end an attempt. At 20% loss, that happens to 5% of live peers.
	pingRoundCount = 3
	// configuredRoundCount outlasts a burst of loss, for a configured address that nothing can replace.
	configuredRoundCount = 8
	// overdueRoundCount rounds without a pong make an attempt unlikely to succeed.
	overdueRoundCount = 2

	minPingInterval = 150 * time.Millisecond
	// minLeafPingInterval allows for a leaf on the slowest link, since a descriptor does not state the rate.
	minLeafPingInterval = 1500 * time.Millisecond
	minDialTimeout      = 5 * time.Second
	maxDialTimeout      = 45 * time.Second
	// For fastStartDuration after its start, a relay repeats handshakes quickly: delivery waits for the last of them.
	fastStartDuration = 3 * time.Second

	// An address that has led to this peer itself is not tried for likelyOwnAddressLifetime if it is a bootstrap
	// address and this peer is public, as every bootstrap peer is, and otherwise for unlikelyOwnAddressLifetime.
	likelyOwnAddressLifetime   = 2 * time.Hour
	unlikelyOwnAddressLifetime = 20 * time.Second
)

// attempt is the process of opening one link. Pings come first: they open both NATs, and they avoid
// a handshake of about 1.3 kB with a relay that is full.
type attempt struct {
	candidate   *candidate
	address     netip.AddrPort
	startedAt   time.Duration
	pingedAt    time.Duration // the latest round
	nextRoundAt time.Duration
	dialTimeout time.Duration
	applicant   applicant
	nonce       uint32 // also the token of the dial
	role        role
	roundCount  uint8
	hasPong     bool
	isDialing   bool
	isHinted    bool // see linkState.isHinted
	// isDialExtended says that the dial lasts minFirstDialTimeout. A pong after dialTimeout still counts as late.
	isDialExtended bool
	// wasContacted says that the candidate's NAT may have a mapping for this peer, even if the candidate has restarted since.
	wasContacted bool
}

func (a *attempt) isOverdue() bool { return !a.hasPong && a.roundCount > overdueRoundCount }

func (o *Overlay) startAttempt(now time.Duration, c *candidate, linkRole role) {
	o.runRound(now, o.addAttempt(now, c, linkRole))
}

func (o *Overlay) addAttempt(now time.Duration, c *candidate, linkRole role) *attempt {
	a := &attempt{candidate: c, address: c.address, startedAt: now, pingedAt: now, nonce: o.config.Random.Uint32(), role: linkRole, applicant: o.describeSelf(c, linkRole)}
	a.wasContacted = linkRole != roleBootstrap && (c.isFormer || c.heardAt != 0 || o.reachability.isContacted(c.address))
	if c.inUse = true; c.isContested {
		c.isContested, o.clones.contestedAt = false, now
	}
	o.attempts = append(o.attempts, a)
	return a
}

func (o *Overlay) advanceAttempts(now time.Duration) {
	// runRound may remove the attempt, so the iteration goes backward.
	for index := len(o.attempts) - 1; index >= 0; index-- {
		if a := o.attempts[index]; o.isDue(now, a.nextRoundAt) {
			o.runRound(now, a)
		} else if a.hasPong && !a.isDialing && o.hasDialRoom(now, a) {
			o.dialCandidate(now, a)
		}
	}
}

// runRound sends the next pings of an attempt, or ends it.
func (o *Overlay) runRound(now time.Duration, a *attempt) {
	c := a.candidate
	if o.config.HasCellLink != nil && !a.isDialing && o.config.HasCellLink(a.address, c.serial) {
		o.failAttempt(now, a)
		return
	}
	if o.IsConfined() && a.role == roleWitness || o.isDeferralRetry(now, a) { // It needs no ping.
		if a.nextRoundAt = wire.Never; !a.isDialing {
			o.dialCandidate(now, a)
		}
		return
	}
	roundLimit := uint8(pingRoundCount)
	isEssential := a.role == rolePinned || a.role == roleBootstrap && !o.discovery.hasJoined
	if isEssential && c.failureCount < maxJoinFailureCount {
		roundLimit = configuredRoundCount
	} else if a.role == rolePoll && !o.isVerified(now) { // Another candidate is more likely to answer.
		roundLimit = 1
	}
	if a.roundCount++; a.roundCount > roundLimit {
		if a.nextRoundAt = wire.Never; !a.isDialing {
			o.recordDeferral(now, a, false)
			o.failAttempt(now, a)
		}
		return
	}
	interval := max(o.roundTrip*3/2, minPingInterval)
	if c.stratum == stratumLeaf {
		interval = max(interval, minLeafPingInterval)
	}
	if len(c.rendezvous) > 0 || a.role == rolePoll {
		interval = interval * 3 / 2
	}
	a.nextRoundAt = now + interval
	o.wakeAt(a.nextRoundAt)
	// A flood can exhaust a relay's budget for pongs, so a silent public address is sometimes dialed anyway.
	if len(c.rendezvous) == 0 && c.stratum != stratumLeaf && !a.isDialing && c.failureCount%8 == 0 && !c.isOnTrial && a.role != rolePoll && o.isUrgent() {
		expectsSlot := a.role != roleChosen || c.isFormer
		if (expectsSlot || a.roundCount == pingRoundCount) && o.hasDialRoom(now, a) {
			o.dialCandidate(now, a)
		}
	}
	if a.role == roleWitness && !a.isDialing && c.failureCount == 0 { // A visit needs no slot, and a publisher is waiting.
		o.dialCandidate(now, a)
	}
	if !a.isDialing || a.roundCount > 1 || a.role == roleWitness { // Only a ping reveals this peer's own address.
		a.pingedAt = now
		o.sendPings(a)
	}
}

func (o *Overlay) sendPings(a *attempt) {
	request := ping{a.nonce, a.applicant}
	encoded := append(request.appendTo([]byte{signalPing}), encodeBool(a.wasContacted))
	if a.role == rolePoll {
		encoded = append(encoded, make([]byte, pollPaddingSize)...)
	}
	o.sendSignal(a.address, encoded)
	rendezvous := a.candidate.rendezvous
	if len(rendezvous) == 0 {
		return
	}
	introduce := binary.BigEndian.AppendUint32(request.appendTo([]byte{signalIntroduce}), a.candidate.serial)
	introduce = wire.AppendAddrPort(introduce, a.address)
	for offset := range min(2, len(rendezvous)) {
		o.sendSignal(rendezvous[(2*int(a.roundCount-1)+offset)%len(rendezvous)], introduce)
	}
}

// IsDialDatagram reports whether datagram is one with which a peer starts a contact, rather than a reply or part of a link.
func IsDialDatagram(datagram []byte) bool {
	return session.IsInitiation(datagram) || session.IsSignal(datagram, signalPing) || session.IsSignal(datagram, signalIntroduce)
}

// describeSelf returns what this peer claims when it applies to c: its first unused slot of c's stratum,
// which is urgent if it is one of the first two and other candidates have failed. A peer that
// lacks relays is urgent for further slots, except for public ones that a peer behind symmetric NAT needs more.
func (o *Overlay) describeSelf(c *candidate, linkRole role) applicant {
	who := applicant{serial: o.config.Certificate.Serial, class: getApplicantClass(o.access), isUrgent: true, isBootstrapping: linkRole == roleBootstrap}
	if linkRole != roleChosen || c.isOnTrial {
		return who
	}
	var usedSlots uint8
	for _, state := range o.chosen {
		if state.candidate.stratum == c.stratum && o.occupiesSlot(state) {
			usedSlots |= 1 << getSlotIndex(state.link.Purpose())
		}
	}
	for _, a := range o.attempts {
		if a.role == roleChosen && a.candidate.stratum == c.stratum && !a.isOverdue() {
			usedSlots |= 1 << a.applicant.slotIndex
		}
	}
	failedCount := 0
	for _, other := range o.book.candidates {
		failedCount += int(encodeBool(other.stratum == c.stratum && other.failureCount > 0))
	}
	who.slotIndex = uint8(min(bits.TrailingZeros8(^usedSlots), maxSlotIndex))
	if c.stratum == stratumLeaf { // A leaf exceeds what its uplink can serve only for a peer without any link.
		who.slotIndex = max(who.slotIndex, uint8(min(o.countChosen().getTotal(), maxSlotIndex)))
		return who
	}
	who.isUrgent = (who.slotIndex < 2 || (c.stratum == stratumNAT || !o.canPunch()) && o.countRelayLinks() < minLinkCount) && (failedCount >= 2 || c.failureCount > 0)
	return who
}

func (o *Overlay) getPurpose(a *attempt) byte {
	// On a long path, a witness visit often opens first, and the bootstrap query then uses its link.
	needsFeed := o.IsIsolated() && !o.IsConfined() &&
		(a.role == roleBootstrap && isJoinSlow(o.access, o.roundTrip) || a.role == roleWitness && o.roundTrip > longRoundTrip)
	return encodeBool(a.role.isNeighbor())*PurposeNeighbor | encodeBool(needsFeed)*purposeFeed | encodeBool(a.applicant.isUrgent)*PurposeUrgent |
		encodeBool(o.isReachable())*purposePunchable | a.applicant.slotIndex<<slotIndexShift
}

// getDialLimit returns the number of concurrent handshakes, each of which takes about 5 kbit of the uplink.
func (o *Overlay) getDialLimit() int {
	return max(2, int(min(o.access.Uplink.Kbit()/5, maxAttemptCount)))
}

// hasDialRoom reports whether a may start its handshake. An address that has answered does not wait for those that have not.
func (o *Overlay) hasDialRoom(now time.Duration, a *attempt) bool {
	dialCount := 0
	for _, other := range o.attempts {
		dialCount += int(encodeBool(other.role == roleChosen && other.isDialing && (other.hasPong || !a.hasPong)))
	}
	return a.role != roleChosen || dialCount < o.getDialLimit() && !o.isDownlinkNeeded(now)
}

func (o *Overlay) dialCandidate(now time.Duration, a *attempt) {
	roundTrip, fastDuration := o.roundTrip, time.Duration(0)
	switch {
	case a.candidate.stratum == stratumLeaf: // repeating initiations at this peer's usual rate would fill a slow downlink for seconds
		roundTrip = max(roundTrip, now-a.startedAt+minLeafPingInterval/2)
	case a.hasPong && roundTrip > longRoundTrip && !o.access.IsSlow() && o.IsIsolated(): // The join is already late.
		fastDuration = roundTrip
	case a.role == roleChosen && o.access.IsRelay:
		fastDuration = o.startedAt + fastStartDuration - now
	}
	timeout := max(min(20*roundTrip, maxDialTimeout), 4*roundTrip, minDialTimeout)
	if !a.hasPong {
		timeout /= 2 // the address may be dead, and each initiation is ten times as large as a ping
	}
	if a.role == roleChosen && !a.hasPong && now > o.startedAt+fastStartDuration { // its link may have faded
		roundTrip = max(roundTrip, timeout/3)
	}
	a.isDialing, a.dialTimeout = true, timeout
	// The response to an expired dial is discarded, and the first guess of the round trip may be far too short.
	if !o.hasRoundTripSample && (a.role == roleWitness || a.role == roleBootstrap) && timeout < minFirstDialTimeout {
		a.isDialExtended, timeout = true, minFirstDialTimeout
	}
	var retransmitDuration time.Duration
	if o.isDeferralRetry(now, a) { // Silence means an overflowing socket more often than loss.
		roundTrip = max(roundTrip, minDeferralDelay)
	}
	if o.IsConfined() && a.role == roleWitness { // A whole cell may be dialing.
		roundTrip, timeout, retransmitDuration = confinedRoundTrip, confinedDialTimeout, 2*confinedRoundTrip
	}
	o.reachability.markContacted(a.address)
	err := o.config.Endpoint.Dial(now, session.DialRequest{
		Address: a.address, Purpose: o.getPurpose(a), Token: uint64(a.nonce), Priority: o.getDialPriority(now, a.address, a.role),
		Timeout: timeout, ExpectedRoundTrip: roundTrip, FastRetransmitDuration: fastDuration, RetransmitDuration: retransmitDuration,
	})
	if err != nil {
		o.failAttempt(now, a)
	}
}

func (o *Overlay) findAttempt(token uint64) *attempt {
	for _, a := range o.attempts {
		if uint64(a.nonce) == token {
			return a
		}
	}
	return nil
}

// isAttempting reports whether a link to address is being opened. A second would replace it, even a neighbor link by a visit.
func (o *Overlay) isAttempting(address netip.AddrPort) bool {
	return slices.ContainsFunc(o.attempts, func(a *attempt) bool { return a.address == address })
}

func (o *Overlay) removeAttempt(now time.Duration, a *attempt) {
	o.attempts = slices.DeleteFunc(o.attempts, func(other *attempt) bool { return other == a })
	a.candidate.inUse, a.candidate.isOnTrial = false, false
	o.wakeAt(now)
}

func (o *Overlay) failAttempt(now time.Duration, a *attempt) {
	if o.removeAttempt(now, a); a.role == rolePoll { // One lost packet is no failure.
		return
	}
	c := a.candidate
	o.rememberAttempt(now, a)
	if c.recordFailure(now); c.isFormer && !o.isVerified(now) { // The outage may not have ended.
		c.failureCount = min(c.failureCount, maxFailureCount-1)
	}
}

func (o *Overlay) handlePong(now time.Duration, from netip.AddrPort, a *attempt, hasSlot bool) {
	a.hasPong, a.nextRoundAt, a.candidate.heardAt = true, wire.Never, now
	switch {
	case a.isDialing:
		o.config.Endpoint.RetryDial(now, a.address)
	case !hasSlot && a.role == roleChosen:
		o.removeAttempt(now, a)
		o.recordRefusal(now, a.candidate)
	case a.role == roleChosen && o.hasNeighbor(a.candidate.serial):
		o.removeAttempt(now, a)
	default:
		if len(a.candidate.rendezvous) > 0 {
			a.address = from
		}
		if o.hasDialRoom(now, a) {
			o.dialCandidate(now, a)
		}
	}
}

// hasNeighbor reports whether the device with the given serial number is a neighbor.
func (o *Overlay) hasNeighbor(serial uint32) bool {
	l := o.config.Endpoint.FindLink(serial)
	return l != nil && o.IsNeighbor(l)
}

// HandleDialFailed ends the attempt that made the request.
func (o *Overlay) HandleDialFailed(now time.Duration, request session.DialRequest, err error) {
	if a := o.findAttempt(request.Token); a != nil && errors.Is(err, link.ErrOwnIdentity) {
		o.abandonOwnAddress(now, a)
	} else if a != nil {
		o.recordDeferral(now, a, errors.Is(err, session.ErrBusy))
		if o.failAttempt(now, a); a.role == roleChosen && errors.Is(err, session.ErrBusy) {
			o.recordRefusal(now, a.candidate)
		}
	}
}

// abandonOwnAddress ends an attempt that has reached this peer itself, as a bootstrap peer's own list makes it do.
func (o *Overlay) abandonOwnAddress(now time.Duration, a *attempt) {
	o.removeAttempt(now, a)
	o.book.removeCandidate(a.candidate)
	a.candidate.isOwn = true
	a.candidate.serial, a.candidate.failedAt = o.config.Certificate.Serial, now
}

// isOwnAddress reports whether the configured address c has led to this peer within lifetime.
// The verdict expires, because one reflected ping causes it.
func (o *Overlay) isOwnAddress(now time.Duration, c *candidate, lifetime time.Duration) bool {
	if c.serial == o.config.Certificate.Serial && o.isDue(now, c.failedAt+lifetime) {
		c.serial = unknownSerial
	}
	return c.serial == o.config.Certificate.Serial
}

func (o *Overlay) isOwnBootstrapAddress(now time.Duration, c *candidate) bool {
	if o.config.Link.NAT {
		return o.isOwnAddress(now, c, unlikelyOwnAddressLifetime)
	}
	return o.isOwnAddress(now, c, likelyOwnAddressLifetime)
}

// completeAttempt checks the descriptor of a dialed link against its certificate and its claim, and puts the link to use.
func (o *Overlay) completeAttempt(now time.Duration, l *link.Link) {
	a, certificate := o.findAttempt(l.Token()), l.Certificate()
	if a == nil {
		l.Close(link.ReasonFinished)
		return
	}
	isOnTrial := a.candidate.isOnTrial
	o.removeAttempt(now, a)
	if !o.hasRoundTripSample {
		o.roundTrip, o.hasRoundTripSample = min(o.roundTrip, 2*l.RoundTrip()), true
	}
	o.roundTrip += (l.RoundTrip() - o.roundTrip) / 4
	c := a.candidate
	switch {
	case a.role == roleBootstrap || a.role == rolePinned || a.role == roleWitness:
		c.isOwn = false
		o.endDeferral(now, a, l)
		c.setIdentity(certificate)
	case c.serial != certificate.Serial || !o.confirmStratum(now, c, l):
		if a.address == c.address {
			o.book.removeCandidate(c)
		} else { // A signal supplied the address, so the descriptor is not refuted.
			c.recordFailure(now)
		}
		l.Close(link.ReasonFinished)
		return
	default:
		c.address = l.Address()
	}
	c.inUse = true
	state := o.addLink(now, l, a.role, c)
	state.isOnTrial, state.isHinted = isOnTrial, a.isHinted
	if !a.role.isNeighbor() {
		o.startVisit(now, state)
	}
}

// confirmStratum reports whether the class of a dialed peer fits the stratum of c, or a better one with a free slot.
// Classes change with measurements, but a peer must not gain a slot by advertising another class than it has.
// A peer that lacks links also takes one whose descriptor is merely outdated: every descriptor that it gets may be.
func (o *Overlay) confirmStratum(now time.Duration, c *candidate, l *link.Link) bool {
	if c.stratum.contains(l.GetRemoteAccess()) {
		return true
	}
	actual, counts := getExactStratum(l.GetRemoteAccess()), o.countChosen()
	if actual < c.stratum && counts[actual] < o.getQuotas()[actual] && o.book.moveCandidate(c, actual) {
		return true
	}
	isCertified := getExactStratum(link.ConvertClass(l.Certificate().Link)) <= c.stratum
	if !isCertified || !o.lacksLinks(counts) {
		return false
	}
	return (actual != stratumLeaf || o.needsLeaves(now, counts)) && o.book.moveCandidate(c, actual)
}
