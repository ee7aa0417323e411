package link

import (
	"errors"
	"iter"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The sizes of the IP and UDP headers.
const (
	headerSizeIPv4 = 20 + 8
	headerSizeIPv6 = 40 + 8

	maxPacketOverhead = headerSizeIPv6 + session.DataOverhead + timestampFrameSize
)

// simultaneousTimeoutCount retransmission timeouts after a link has opened, a dial in the other direction replaces it.
const simultaneousTimeoutCount = 8

// MaxHelloSize limits the result of Handler.BuildHello.
const MaxHelloSize = session.MaxHelloSize - claimSize

var (
	// ErrAlreadyLinked is the result of a dial that lost against a simultaneous dial by the remote peer.
	ErrAlreadyLinked = errors.New("a link to this identity already exists")
	// ErrOwnIdentity is the result of a dial that reached this peer itself, or a clone of it.
	ErrOwnIdentity = errors.New("the remote peer has this peer's own serial number")
)

// Handler receives an Endpoint's events, and supplies what its handshakes need.
type Handler interface {
	// SendDatagram transmits one UDP payload. It must copy datagram.
	SendDatagram(to netip.AddrPort, datagram []byte)
	AuthorizeCertificate(now time.Duration, certificate *record.Certificate, isInitiator bool) error
	// BuildHello returns at most MaxHelloSize bytes for the remote peer's Link.RemoteHello.
	BuildHello(purpose byte) []byte
	HandleDialFailed(now time.Duration, request session.DialRequest, err error)
	HandleSignal(now time.Duration, from netip.AddrPort, payload []byte)

	// HandleLinkUp comes after the HandleLinkDown of any link that l replaces.
	HandleLinkUp(now time.Duration, l *Link)
	HandleLinkDown(now time.Duration, l *Link, reason CloseReason)
	// HandleMessage must not retain body. An error closes the link.
	HandleMessage(now time.Duration, l *Link, kind wire.Kind, body []byte) error
}

// Config configures an Endpoint.
type Config struct {
	// Session.Link must be complete: its MTU is an upper limit, and its rates are first guesses unless they are the defaults.
	Session session.Config
	// IsUplinkCapped and IsDownlinkCapped make a rate of Session.Link an upper limit that no measurement lifts.
	IsUplinkCapped, IsDownlinkCapped bool
	// HasAirTimeBudget exempts a station of a radio cell, whose own budget is stricter, from GetSessionlessSendTime.
	HasAirTimeBudget bool
	// SavedState is the last argument of SaveState, or nil.
	SavedState []byte
	// SaveState, if not nil, persists the measurements of the access link. It may retain its argument.
	SaveState func(encoded []byte)
	// CleartextKinds lists the kinds whose forgery is harmless. An unacknowledged message of such a kind that is alone
	// in its packet travels without encryption, which saves 21 bytes.
	CleartextKinds []wire.Kind
	// FilterOutgoing, if not nil, may change each message or drop it by returning false. Only test drivers set it.
	FilterOutgoing func(*Link, *Message) bool
	// IsWithheld, if not nil, makes Send refuse the messages of a kind that the remote peer must not get yet.
	IsWithheld func(l *Link, kind wire.Kind) bool
	// BuildWrapper, if not nil, sees each message that has an OrderPrefix. Unless it returns nil, the message is sent
	// with the kind wire.KindSuccessor, after the result and its own kind. Cancel still knows it by its own kind.
	BuildWrapper func(l *Link, kind wire.Kind, orderPrefix uint64) []byte
	// OnSend, if not nil, observes each message that is queued. Unlike FilterOutgoing, it costs no allocation.
	OnSend func(kind wire.Kind, body, tail []byte)
}

// Endpoint owns all links of a peer, and its uplink.
type Endpoint struct {
	config   Config
	handler  Handler
	sessions *session.Table
	now      time.Duration

	misstatement Misstatement

	links    []*Link            // by slot; nil where free
	bySerial map[uint32][]*Link // oldest first; devices with different keys can share a serial number
	timers   timerHeap
	dirty    []*Link
	closing  []*Link

	batchScan batchScan
	// catchUpLinks holds the links that have queued bytes of PriorityCatchUp.
	catchUpLinks   Table[struct{}]
	iterationCount int64
	// orderFrameCounts holds the number of unfinished frames of each Message.OrderPrefix, over all links.
	orderFrameCounts map[uint64]int
	// heldMessages has an element for each order between HoldMessages and ReleaseMessages.
	heldMessages map[uint64][]heldMessage

	abandonedDials []abandonedDial // oldest first

	ready  [priorityCount]readyQueue
	pacer  wire.Budget
	sendAt time.Duration
	// sessionlessBudget limits initiations and signals. See GetSessionlessSendTime.
	sessionlessBudget wire.Budget
	// firstEventAt is the earliest argument of SetTime since the last Flush, or wire.Never.
	firstEventAt time.Duration
	starvation   starvationMeter

	access   access
	downlink downlinkMeter
	stall    stallDetector

	queuedBytes, partialBytes int
	loss                      lossEstimator
	acknowledgementBudget     wire.Budget
	probeAllBudget            wire.Budget
	refreshedAt               time.Duration // see RefreshMappings

	isSendingPadded bool
	// isSendingBesideUplink exempts the packets of sendBesideUplink from the pacer.
	isSendingBesideUplink bool
	plaintext             []byte
	bitmap                [numberWindowSize / 8]byte
}

// NewEndpoint returns an Endpoint without links.
func NewEndpoint(config Config, handler Handler) *Endpoint {
	class := config.Session.Link
	e := &Endpoint{
		config: config, handler: handler, bySerial: make(map[uint32][]*Link), sendAt: wire.Never, firstEventAt: wire.Never,
		starvation:            newStarvationMeter(),
		orderFrameCounts:      make(map[uint64]int),
		refreshedAt:           distantPast,
		stall:                 stallDetector{acknowledgedSentAt: distantPast},
		probeAllBudget:        wire.NewBudget(1/probeAllInterval.Seconds(), 2),
		plaintext:             make([]byte, 0, 2*class.MTU), // room for the frame that turns out not to fit
		acknowledgementBudget: newAcknowledgementBudget(config.Session.PublicKeyCost),
	}
	e.initializeAccess()
	config.Session.Link.UplinkKbit = e.access.estimate.Uplink.Kbit()
	config.Session.IsBusy, config.Session.GetSendTime = e.isOverloaded, e.GetSessionlessSendTime
	config.Session.GetResponseDelay = e.getResponseDelay
	e.sessions = session.New(config.Session, sessionHost{Handler: handler, endpoint: e})
	return e
}

// SetTime tells the Endpoint the time of an event that does not otherwise pass through it.
func (e *Endpoint) SetTime(now time.Duration) {
	e.now, e.firstEventAt = now, min(e.firstEventAt, now)
	e.starvation.recordEvent(now)
}

// HandleDatagram processes one received UDP payload, which it may modify.
func (e *Endpoint) HandleDatagram(now time.Duration, from netip.AddrPort, datagram []byte) {
	e.now = now
	e.chargeArrival(len(datagram) + getHeaderSize(from))
	e.detectSaturation(now, len(datagram)+getHeaderSize(from))
	e.sessions.HandleDatagram(now, from, datagram)
}

// Dial starts a handshake. Unless it returns an error, Handler.HandleLinkUp or Handler.HandleDialFailed follows.
func (e *Endpoint) Dial(now time.Duration, request session.DialRequest) error {
	return e.sessions.Dial(now, request)
}

// RetryDial retransmits the pending handshake with address at once.
func (e *Endpoint) RetryDial(now time.Duration, address netip.AddrPort) {
	e.sessions.RetryDial(now, address)
}

// SendSignal sends a datagram outside any session, for hole punching.
func (e *Endpoint) SendSignal(to netip.AddrPort, payload []byte) { e.sessions.SendSignal(to, payload) }

// Sessions returns the session table under the links.
func (e *Endpoint) Sessions() *session.Table { return e.sessions }

// Links iterates over the open links in a deterministic order.
func (e *Endpoint) Links() iter.Seq[*Link] {
	return func(yield func(*Link) bool) {
		for index := 0; index < len(e.links); index++ {
			e.iterationCount++
			if l := e.links[index]; l != nil && !l.closed && !yield(l) {
				return
			}
		}
	}
}

// CatchUpLinks iterates over the links that have queued bytes of PriorityCatchUp.
func (e *Endpoint) CatchUpLinks() iter.Seq2[*Link, *struct{}] { return e.catchUpLinks.All() }

// GetIterationCount returns the number of steps that Links, Table.All and the searches of send queues have taken.
// It must grow with the number of events, and not with their product with the number of links or frames.
func (e *Endpoint) GetIterationCount() int64 { return e.iterationCount }

// FindLink returns the oldest open link to a device with the given serial number, or nil.
func (e *Endpoint) FindLink(serial uint32) *Link {
	for _, l := range e.bySerial[serial] {
		if !l.closed {
			return l
		}
	}
	return nil
}

// LossRate returns the recent share of lost packets over all links, from 0 to 1.
func (e *Endpoint) LossRate() float64 { return e.loss.getRate() }

// ProbeAll probes every link.
func (e *Endpoint) ProbeAll() {
	for l := range e.Links() {
		l.Probe()
	}
}

// DiscardSessions ends all handshakes, and the links that were opened before openedBefore. It sends nothing, since a
// resumed snapshot would repeat their nonces. The remote peers get a stale reply to their next packet.
func (e *Endpoint) DiscardSessions(now, openedBefore time.Duration) {
	for _, l := range e.links {
		if l != nil && l.OpenedAt() < openedBefore {
			l.discardSession()
		}
	}
	e.sessions.DiscardHandshakes(now)
}

// HandleOutageEnded probes the links that have become unresponsive while this peer was cut off.
func (e *Endpoint) HandleOutageEnded(now time.Duration) {
	for l := range e.Links() {
		if l.lastHeardAt < now {
			l.endBackoff(now)
		}
	}
}

// getHeaderSize returns the size of the IP and UDP headers of a packet to address.
func getHeaderSize(address netip.AddrPort) int {
	if address.Addr().Unmap().Is4() {
		return headerSizeIPv4
	}
	return headerSizeIPv6
}

func (l *Link) getPacketOverhead() int { return getHeaderSize(l.Address()) + session.DataOverhead }

// openLink creates the link of a new session, unless another link to the same identity takes precedence.
func (e *Endpoint) openLink(now time.Duration, s *session.Session) {
	certificate := s.Certificate()
	if err := e.resolveConflict(now, s); err != nil {
		if !s.IsInitiator() { // a responder never establishes a session that its initiator drops silently
			s.Send(now, []byte{frameClose, byte(ReasonReplaced)})
		}
		s.Close()
		if s.IsInitiator() {
			e.handler.HandleDialFailed(now, session.DialRequest{Address: s.Address(), Purpose: s.Purpose(), Token: s.Token()}, err)
		}
		return
	}
	l := &Link{
		endpoint: e, session: s, slot: slices.Index(e.links, nil), openedAt: now, lastHeardAt: now,
		confirmedAt: wire.Never,
		path:        newPath(s.HandshakeRoundTrip()), trainBudget: wire.NewBudget(linkTrainRate, linkTrainBurst),
	}
	l.claims.budget = wire.NewBudget(claimsPerSecond, claimBurst)
	remoteClaim := readClaim(wire.NewReader(s.RemoteHello()))
	l.claims.remote, l.claims.helloFlags = remoteClaim.decode(certificate.Link), remoteClaim[0]
	l.sender.delayedUntil, l.sender.unansweredSince, l.receiver.acknowledgeAt = wire.Never, wire.Never, wire.Never
	l.startLiveness(now)
	if l.slot < 0 {
		l.slot, e.links = len(e.links), append(e.links, nil)
	}
	e.links[l.slot], e.bySerial[certificate.Serial], s.Owner = l, append(e.bySerial[certificate.Serial], l), l
	e.timers.add(l)
	l.applyEstimates(now)
	if now-e.access.announcedAt < maxHelloAge {
		l.announceClaim(false)
	}
	e.handler.HandleLinkUp(now, l)
	e.handleLinkSetChange(now)
}

// resolveConflict keeps one link for each serial number and link key. A new session replaces an old link, because the remote peer
// may have restarted. After simultaneous dials, both ends keep the one from the lower serial number.
func (e *Endpoint) resolveConflict(now time.Duration, s *session.Session) error {
	localSerial, remoteSerial := e.config.Session.Certificate.Serial, s.Certificate().Serial
	if remoteSerial == localSerial {
		return ErrOwnIdentity
	}
	index := slices.IndexFunc(e.bySerial[remoteSerial], func(l *Link) bool {
		return l.Certificate().LinkKey == s.Certificate().LinkKey
	})
	if index < 0 {
		return nil
	}
	old := e.bySerial[remoteSerial][index]
	// The lower serial number cannot tell a late simultaneous dial from a restart, so it refuses the dial only until shortly
	// after the other end is known to have the old link. The higher one yields each dial that could meet that refusal.
	simultaneous := now-min(now, old.confirmedAt) < simultaneousTimeoutCount*old.RetransmitTimeout()
	if s.IsInitiator() {
		simultaneous = s.DialedAt()-old.openedAt < 2*simultaneousTimeoutCount*old.RetransmitTimeout()
	}
	if !old.closed && old.IsInitiator() != s.IsInitiator() && old.IsInitiator() == (localSerial < remoteSerial) && simultaneous {
		old.Probe() // in case the remote peer has restarted
		return ErrAlreadyLinked
	}
	// A peer that dials again has dropped its old link by now. So only another device with its key can read this reason,
	// except in the case that interpretRemoteClose recognizes.
	if !s.IsInitiator() && !old.IsInitiator() {
		old.Close(ReasonCloned)
	}
	old.Close(ReasonReplaced)
	e.finishClose(now, old)
	return nil
}

// finishClose releases a closed link, once.
func (e *Endpoint) finishClose(now time.Duration, l *Link) {
	if e.links[l.slot] != l {
		return
	}
	l.visitFrames(e.releaseOrderFrame)
	if l.notifyRemote {
		l.sendClose(now)
	}
	l.session.Close()
	l.releasePartials()
	for priority, queuedBytes := range l.sender.queuedBytes {
		l.accountQueuedBytes(Priority(priority), -queuedBytes)
	}
	l.sender = sender{delayedUntil: wire.Never, unansweredSince: wire.Never, pausedUntil: wire.Past}
	e.timers.remove(l.heapIndex)
	serial := l.Certificate().Serial
	e.bySerial[serial] = slices.DeleteFunc(e.bySerial[serial], func(other *Link) bool { return other == l })
	if len(e.bySerial[serial]) == 0 {
		delete(e.bySerial, serial)
	}
	e.links[l.slot] = nil
	e.recordAbandonedDial(now, l)
	e.handleLinkSetChange(now)
	if a := &e.access; a.nat.link == l || l.IsMeasuring() {
		a.wakeAt(now)
	}
	e.handler.HandleLinkDown(now, l, l.closeReason)
}

// sendClose sends the last control messages and the reason, twice, since nothing is retransmitted afterwards.
// If both are lost, the remote peer gets a stale reply to its next packet.
func (l *Link) sendClose(now time.Duration) {
	l.releaseDelayed()
	plaintext := l.endpoint.plaintext[:0]
	for queue := &l.sender.queues[PriorityControl]; queue.peek() != nil; {
		if extended := appendFrame(plaintext, queue.pop()); len(extended)+2 <= l.maxPlaintextSize {
			plaintext = extended
		}
	}
	plaintext = append(plaintext, frameClose, byte(l.closeReason))
	for range 2 {
		l.session.Send(now, plaintext)
	}
}

// sessionHost connects a session.Table to an Endpoint. Events that do not concern links go straight to the Handler.
type sessionHost struct {
	Handler
	endpoint *Endpoint
}

// SendDatagram charges every packet to the uplink, including those that bypass the scheduler. The debt that
// such packets can cause is bounded, so that replies to a flood cannot silence established links.
func (h sessionHost) SendDatagram(to netip.AddrPort, datagram []byte) {
	e := h.endpoint
	maxDebt := 4 * e.access.estimate.MTU
	if e.isSendingPadded {
		maxDebt = max(maxDebt, e.access.estimate.Uplink.ComputeBytesIn(maxTrainDebt))
	}
	if !e.isSendingBesideUplink && e.pacer.Available(e.getPacingTime(e.now)) > -float64(maxDebt) {
		size := len(datagram) + getHeaderSize(to)
		if !e.isSendingPadded {
			e.access.growth.sentBytes += size
		}
		if e.access.uplink.queue.getDrainingDelay(e.now) > 0 { // at the full rate, the queue would stand for good
			size *= 2
		}
		e.pacer.Charge(e.now, float64(size))
		e.chargeSessionless(datagram, size, maxDebt)
	}
	h.Handler.SendDatagram(to, datagram)
}

func (h sessionHost) BuildHello(purpose byte) []byte {
	c := h.endpoint.buildClaim()
	return append(c[:], h.Handler.BuildHello(purpose)...)
}

func (h sessionHost) HandleEstablished(now time.Duration, s *session.Session) {
	h.endpoint.openLink(now, s)
}

func (sessionHost) HandlePlaintext(now time.Duration, s *session.Session, packetNumber uint64, plaintext []byte) {
	if l := getOpenLink(s); l != nil {
		l.handlePacket(now, packetNumber, plaintext)
	}
}

func (sessionHost) HandleStale(now time.Duration, s *session.Session) {
	if l := getOpenLink(s); l != nil {
		l.handleStale(now)
	}
}

func (sessionHost) HandleKeepAlive(now time.Duration, s *session.Session) {
	if l := getOpenLink(s); l != nil {
		l.handleRemoteKeepAlive(now)
	}
}

func getOpenLink(s *session.Session) *Link {
	if l, ok := s.Owner.(*Link); ok && !l.closed {
		return l
	}
	return nil
}
