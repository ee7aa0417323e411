package session

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"
)

const (
	maxDialCount       = 256
	defaultDialTimeout = 20 * time.Second
	// initiationPadding lets a responder with a somewhat longer certificate answer without a cookie round trip.
	initiationPadding = 16
	// maxPromptRetryCount limits the retransmissions of one dial that a received packet, not the timer, causes.
	maxPromptRetryCount = 6
	// maxRetransmitInterval ends the backoff. It is low because loss, not congestion, is the usual cause of silence.
	maxRetransmitInterval = 4 * time.Second
	// maxConfirmationInterval leaves time for eight confirmations within pendingTimeout, whatever the round trip.
	maxConfirmationInterval = 2 * time.Second
	minRoundTrip            = time.Millisecond
	maxRoundTrip            = 15 * time.Second
	// maxRoundTripExcess bounds the sample of a handshake during which either process was suspended.
	maxRoundTripExcess = 3 * time.Second
	// timerSlack covers the remote's public-key work and scheduling delays.
	timerSlack = 30 * time.Millisecond
)

// Reasons for which a dial fails.
var (
	ErrDialTimeout  = errors.New("no handshake response; check the address, the firewall and that both peers have the same genesis record")
	ErrRefused      = errors.New("the remote refused this device's certificate; check that it is neither revoked nor issued by a retired enrollment key")
	ErrBusy         = errors.New("the remote peer is overloaded")
	ErrSelfDial     = errors.New("the address belongs to this device")
	ErrTooManyDials = errors.New("too many concurrent dials")
)

// DialRequest describes one outgoing handshake.
type DialRequest struct {
	Address netip.AddrPort
	// Purpose is sent to the responder. Token stays local.
	Purpose  byte
	Token    uint64
	Priority Priority
	// Timeout is 20 s if zero.
	Timeout time.Duration
	// ExpectedRoundTrip sets the first retransmission. If zero, it comes from earlier dials or the link class.
	ExpectedRoundTrip time.Duration
	// FastRetransmitDuration is how long the initiation is repeated twice as often, and without backoff.
	FastRetransmitDuration time.Duration
	// RetransmitDuration, unless it is zero, ends the retransmissions before Timeout, for a path whose queue they would fill.
	RetransmitDuration time.Duration
}

// Dial starts a handshake. Unless it returns an error or CancelDial ends it, exactly one of Host.HandleEstablished and
// Host.HandleDialFailed follows, never during this call.
func (t *Table) Dial(now time.Duration, request DialRequest) error {
	if len(t.dials) >= maxDialCount {
		return fmt.Errorf("dial %s: %w: limit %d", request.Address, ErrTooManyDials, maxDialCount)
	}
	state := t.newNoiseState(true)
	message, _, _, err := state.WriteMessage(nil, append(t.encodeIntroduction(request.Purpose), make([]byte, initiationPadding)...))
	if err != nil {
		return fmt.Errorf("dial %s: %w", request.Address, err)
	}
	timeout := request.Timeout
	if timeout <= 0 {
		timeout = defaultDialTimeout
	}
	s := &Session{
		table: t, state: stateDialing, index: t.drawIndex(), address: request.Address,
		initiator: true, purpose: request.Purpose, token: request.Token,
		handshake: &handshake{
			noise: state, message: message, ephemeral: [keySize]byte(message), request: request,
			cookie:    [cookieSize]byte{byte(request.Priority)},
			startedAt: now, expiresAt: now + timeout, interval: t.chooseFirstInterval(request, len(message)),
		},
	}
	t.addSession(s)
	t.dials = append(t.dials, s)
	t.sendInitiation(now, s)
	return nil
}

// RetryDial retransmits the initiations to address at once, for example because its NAT has just opened.
func (t *Table) RetryDial(now time.Duration, address netip.AddrPort) {
	for _, s := range t.dials {
		if s.address == address {
			t.retryPromptly(now, s)
		}
	}
}

// CancelDial ends the pending handshake with the given DialRequest.Token, without a callback.
func (t *Table) CancelDial(token uint64) {
	if index := slices.IndexFunc(t.dials, func(s *Session) bool { return s.token == token }); index >= 0 {
		t.dials[index].Close()
	}
}

// drawIndex returns an unused session index. Both ends use the initiator's index, so a stale reply can simply echo it.
func (t *Table) drawIndex() uint32 {
	for {
		if index := t.config.Random.Uint32() & indexMask; t.sessions[index] == nil {
			return index
		}
	}
}

func (t *Table) chooseFirstInterval(request DialRequest, messageSize int) time.Duration {
	sendTime := t.computeSendTime(messageSize)
	switch {
	case request.ExpectedRoundTrip > 0:
		// On a long path a repetition costs far less than waiting for the loss to show.
		return min(request.ExpectedRoundTrip*5/4, maxRetransmitInterval) + 2*sendTime + timerSlack
	case t.typicalRoundTrip > 0:
		return max(t.typicalRoundTrip*3/2, 3*sendTime) + timerSlack
	default: // Slow links also have long delays.
		return 250*time.Millisecond + 8*sendTime
	}
}

func (t *Table) retryPromptly(now time.Duration, s *Session) {
	if h := s.handshake; h.promptRetryCount < maxPromptRetryCount {
		h.promptRetryCount++
		h.interval = t.chooseFirstInterval(h.request, len(h.message))
		t.sendInitiation(now, s)
	}
}

// sendInitiation sends the initiation, or postpones it until the uplink budget allows, and sets the timer.
func (t *Table) sendInitiation(now time.Duration, s *Session) {
	h := s.handshake
	size := float64(handshakeHeaderSize + len(h.message) + cookieSize + macSize + ipOverhead)
	sendAt := t.dialBudget.ReadyAt(now, size)
	if t.config.GetSendTime != nil {
		sendAt = max(sendAt, t.config.GetSendTime(now))
	}
	if sendAt > now {
		// The random term stops one unanswered dial from always taking the budget ahead of the others.
		jitter := time.Duration(t.config.Random.Int64N(int64(t.computeSendTime(len(h.message))) + 1))
		t.setDeadline(s, min(sendAt+jitter, h.expiresAt))
		return
	}
	t.dialBudget.Charge(now, size)
	datagram := appendMilliseconds(appendHeader(t.buffer[:0], typeInitiation, s.index), now-h.startedAt)
	t.sendDatagram(s.address, t.networkMAC.appendMAC(append(append(datagram, h.message...), h.cookie[:]...), nil))
	if now-h.startedAt < h.request.FastRetransmitDuration {
		t.setDeadline(s, min(now+h.interval/2, h.expiresAt))
		return
	}
	if t.config.GetResponseDelay != nil {
		now += t.config.GetResponseDelay()
	}
	t.scheduleRetransmission(now, s)
}

func (t *Table) scheduleRetransmission(now time.Duration, s *Session) {
	h := s.handshake
	t.setDeadline(s, min(now+h.interval, h.expiresAt))
	increase := h.interval / 4
	if t.config.Link.Metered {
		increase = h.interval / 2
	}
	h.interval = max(h.interval, min(h.interval+increase, maxRetransmitInterval))
}

func (t *Table) handleDialTimer(now time.Duration, s *Session) {
	if now >= s.handshake.expiresAt {
		t.failDial(now, s, ErrDialTimeout)
		return
	}
	if h := s.handshake; h.request.RetransmitDuration > 0 && now > h.startedAt+h.request.RetransmitDuration {
		t.setDeadline(s, h.expiresAt)
		return
	}
	t.sendInitiation(now, s)
}

func (t *Table) failDial(now time.Duration, s *Session, cause error) {
	request := s.handshake.request
	s.Close()
	t.counters.DialsFailed++
	t.host.HandleDialFailed(now, request, fmt.Errorf("dial %s: %w", request.Address, cause))
}

func (t *Table) removeDial(s *Session) {
	t.dials = slices.DeleteFunc(t.dials, func(dial *Session) bool { return dial == s })
}

// handleDialReply processes a response, cookie, refusal, collision or busy packet.
func (t *Table) handleDialReply(now time.Duration, datagram []byte) {
	s := t.sessions[readIndex(datagram)]
	if s == nil || s.state != stateDialing {
		t.countDrop(now, &t.counters.UnknownSession)
		return
	}
	h := s.handshake
	message, valid := t.networkMAC.verifyMAC(datagram, h.ephemeral[:])
	switch {
	case !valid:
		t.countDrop(now, &t.counters.Invalid)
	case message[0] == typeResponse && len(message) >= handshakeHeaderSize+noiseOverhead:
		// Only a host that saw the initiation gets this far, and it could as well drop the dial's packets.
		// So a bad response ends the dial, which limits each dial to one round of public-key work.
		if err := t.completeDial(now, s, message); err != nil {
			t.failDial(now, s, err)
		}
	case message[0] == typeCookie && len(message) == headerSize+cookieSize:
		if cookie := [cookieSize]byte(message[headerSize:]); cookie != h.cookie {
			h.cookie = cookie
			t.retryPromptly(now, s)
		}
	case message[0] == typeBusy:
		t.failDial(now, s, ErrBusy)
	case message[0] == typeRefusal:
		t.failDial(now, s, ErrRefused)
	case message[0] == typeCollision:
		delete(t.sessions, s.index)
		s.index = t.drawIndex()
		t.sessions[s.index] = s
		t.retryPromptly(now, s)
	default:
		t.countDrop(now, &t.counters.Invalid)
	}
}

func (t *Table) completeDial(now time.Duration, s *Session, response []byte) error {
	h := s.handshake
	payload, toResponder, toInitiator, err := h.noise.ReadMessage(nil, response[handshakeHeaderSize:])
	if err != nil {
		return fmt.Errorf("invalid handshake response: %w", err)
	}
	remote, err := t.decodeIntroduction(payload, h.noise.PeerStatic())
	if err != nil {
		return fmt.Errorf("invalid handshake response: %w", err)
	}
	if err := t.host.AuthorizeCertificate(now, remote.certificate, true); err != nil {
		return err
	}
	// The response echoes the send time of the initiation that it answers, so retransmission does not distort the sample.
	elapsed := now - h.startedAt
	echoed := time.Duration(uint16(elapsed.Milliseconds())-binary.BigEndian.Uint16(response[headerSize:])) * time.Millisecond
	s.roundTrip = max(min(echoed+elapsed%time.Millisecond, elapsed, maxRoundTrip), minRoundTrip)
	if expected := h.request.ExpectedRoundTrip; expected > 0 {
		s.roundTrip = min(s.roundTrip, 2*expected+maxRoundTripExcess)
	}
	t.updateTypicalRoundTrip(s.roundTrip)

	s.state, s.certificate, s.remoteHello = stateEstablished, remote.certificate, remote.hello
	s.installKeys(now, toResponder, toInitiator)
	t.removeDial(s)
	h.noise, h.message = nil, nil
	h.expiresAt, h.interval = now+pendingTimeout, min(s.roundTrip*3/2+timerSlack, maxConfirmationInterval)
	t.scheduleRetransmission(now, s)
	t.counters.Established++
	t.host.HandleEstablished(now, s)
	// A session that the host has just closed is not confirmed, so it cannot replace another at the responder.
	if s.state == stateEstablished {
		// The host usually sends data now, whose acknowledgment makes a reply to this confirmation unnecessary.
		s.sendConfirmation(now, false)
	}
	return nil
}

// updateTypicalRoundTrip limits each sample's influence, so that one slow remote does not delay dials to fast ones.
func (t *Table) updateTypicalRoundTrip(sample time.Duration) {
	if t.typicalRoundTrip == 0 {
		t.typicalRoundTrip = min(sample, time.Second+8*t.computeSendTime(maxHandshakeSize))
		return
	}
	t.typicalRoundTrip += (min(sample, 2*t.typicalRoundTrip) - t.typicalRoundTrip) / 4
}

// handleConfirmationTimer runs while an established initiator has heard no encrypted packet from the responder.
func (t *Table) handleConfirmationTimer(now time.Duration, s *Session) {
	if now >= s.handshake.expiresAt {
		t.freeHandshake(s)
		t.host.HandleStale(now, s)
		return
	}
	s.sendConfirmation(now, true)
	t.scheduleRetransmission(now, s)
}

// IsDialing reports whether any handshake that this device started is in progress.
func (t *Table) IsDialing() bool { return len(t.dials) > 0 }
