package session

import (
	"net/netip"
	"time"
)

const (
	// maxPendingCount limits handshakes that await the initiator's first encrypted packet. Beyond it, the oldest is dropped.
	maxPendingCount = 4096
	pendingTimeout  = 30 * time.Second
)

// initiation is a received initiation whose network MAC is valid. Its slices alias the datagram.
type initiation struct {
	from      netip.AddrPort
	index     uint32
	size      int
	timestamp []byte
	message   []byte
	cookie    []byte
}

func (i *initiation) getEphemeral() [keySize]byte { return [keySize]byte(i.message) }

// handleInitiation runs its checks from the cheapest to the most expensive.
func (t *Table) handleInitiation(now time.Duration, from netip.AddrPort, datagram []byte) {
	if len(datagram) < handshakeHeaderSize+noiseOverhead+cookieSize+macSize || len(datagram) > maxHandshakeSize {
		t.countDrop(now, &t.counters.Invalid)
		return
	}
	body, valid := t.networkMAC.verifyMAC(datagram, nil)
	if !valid {
		t.countDrop(now, &t.counters.Invalid)
		return
	}
	request := initiation{
		from: from, index: readIndex(body), size: len(datagram), timestamp: body[headerSize:handshakeHeaderSize],
		message: body[handshakeHeaderSize : len(body)-cookieSize], cookie: body[len(body)-cookieSize:],
	}
	if existing := t.sessions[request.index]; existing != nil {
		t.handleKnownIndex(now, existing, &request)
		return
	}
	// A short reply stops the retransmissions.
	if t.config.IsBusy != nil && t.config.IsBusy() || t.isDeferred(now, [cookieSize]byte(request.cookie)) {
		t.countDrop(now, &t.counters.Throttled)
		t.sendReply(now, typeBusy, &request, nil)
		return
	}
	if t.responseBudget.Available(now) < 0 {
		t.countDrop(now, &t.counters.Throttled)
		return
	}
	granted := t.admission.admitAnonymous(now)
	if granted == grantNone && t.admission.hasAttemptsLeft(now, from) {
		if !t.checkCookie(now, &request) {
			return
		}
		granted = t.admission.admitProven(now, from)
	}
	if granted == grantNone {
		t.countDrop(now, &t.counters.Throttled)
		return
	}
	t.answerInitiation(now, &request, granted)
}

// handleKnownIndex processes an initiation whose index is in use: a retransmission, a dial to our own address or a collision.
func (t *Table) handleKnownIndex(now time.Duration, s *Session, request *initiation) {
	isSameHandshake := s.handshake != nil && s.handshake.ephemeral == request.getEphemeral()
	switch {
	case isSameHandshake && s.state == stateDialing:
		t.failDial(now, s, ErrSelfDial)
	case isSameHandshake && s.state == statePending && s.address == request.from:
		// A slow uplink may still hold the previous copy.
		isDue := now-s.handshake.lastSentAt >= 2*t.computeSendTime(len(s.handshake.message))
		if isDue && t.responseBudget.Available(now) >= 0 && t.checkAmplification(now, request, len(s.handshake.message)) {
			t.sendResponse(now, s, request)
		}
	default:
		t.sendReply(now, typeCollision, request, nil)
	}
}

// checkCookie reports whether request proves its source address. If not, it sends the cookie that would.
func (t *Table) checkCookie(now time.Duration, request *initiation) bool {
	if [cookieSize]byte(request.cookie) != [cookieSize]byte{} && t.cookieMAC.verifyCookie(now, request.from, request.cookie) {
		return true
	}
	cookie := t.cookieMAC.computeCookie(now, request.from)
	if t.sendReply(now, typeCookie, request, cookie[:]) {
		t.counters.CookiesSent++
	} else {
		t.countDrop(now, &t.counters.Throttled)
	}
	return false
}

// checkAmplification reports whether a response with a Noise message of messageSize bytes may answer request.
// A response that is larger than its initiation needs a proven address.
func (t *Table) checkAmplification(now time.Duration, request *initiation, messageSize int) bool {
	return handshakeHeaderSize+messageSize+macSize <= request.size || t.checkCookie(now, request)
}

func (t *Table) answerInitiation(now time.Duration, request *initiation, granted grant) {
	// Reading the first message takes only symmetric operations, but enough of them to need a budget.
	t.admission.chargeOperations(now, granted, parseOperationCount)
	state := t.newNoiseState(false)
	payload, _, _, err := state.ReadMessage(nil, request.message)
	if err != nil {
		t.countDrop(now, &t.counters.Invalid)
		return
	}
	remote, err := t.decodeIntroduction(payload, state.PeerStatic())
	if err != nil {
		t.countDrop(now, &t.counters.Invalid)
		return
	}
	payload = t.encodeIntroduction(remote.purpose)
	if !t.checkAmplification(now, request, noiseOverhead+len(payload)) {
		return
	}
	t.admission.chargeOperations(now, granted, authorizeOperationCount)
	if t.host.AuthorizeCertificate(now, remote.certificate, false) != nil {
		t.countDrop(now, &t.counters.Refused)
		t.sendReply(now, typeRefusal, request, nil)
		return
	}
	t.admission.chargeOperations(now, granted, responseOperationCount)
	message, toResponder, toInitiator, err := state.WriteMessage(nil, payload)
	if err != nil { // A public key of low order.
		t.countDrop(now, &t.counters.Invalid)
		return
	}
	if t.pendingCount >= maxPendingCount {
		t.closeOldestPending()
	}
	s := &Session{
		table: t, state: statePending, index: request.index, address: request.from,
		purpose: remote.purpose, certificate: remote.certificate, remoteHello: remote.hello,
		handshake: &handshake{deadline: now + pendingTimeout, message: message, ephemeral: request.getEphemeral(), grant: granted},
	}
	s.installKeys(now, toInitiator, toResponder)
	t.addSession(s)
	t.pendingCount++
	t.sendResponse(now, s, request)
}

// closeOldestPending scans all handshakes, which costs less than the public-key work that precedes each call.
func (t *Table) closeOldestPending() {
	var oldest *Session
	for _, s := range t.timers {
		if s.state == statePending && (oldest == nil || s.handshake.deadline < oldest.handshake.deadline) {
			oldest = s
		}
	}
	oldest.Close()
}

func (t *Table) sendResponse(now time.Duration, s *Session, request *initiation) {
	h := s.handshake
	datagram := append(append(appendHeader(t.buffer[:0], typeResponse, s.index), request.timestamp...), h.message...)
	datagram = t.networkMAC.appendMAC(datagram, h.ephemeral[:])
	t.responseBudget.Charge(now, float64(len(datagram)+ipOverhead))
	h.lastSentAt = now
	t.sendDatagram(s.address, datagram)
}

// sendReply sends a cookie, refusal, collision or busy packet, and reports whether the uplink budget allowed it.
func (t *Table) sendReply(now time.Duration, packetType byte, request *initiation, body []byte) bool {
	if !t.replyBudget.Take(now, float64(headerSize+len(body)+macSize+ipOverhead)) {
		return false
	}
	datagram := append(appendHeader(t.buffer[:0], packetType, request.index), body...)
	t.sendDatagram(request.from, t.networkMAC.appendMAC(datagram, request.message[:keySize]))
	return true
}

// acceptPending establishes s on the initiator's first encrypted packet, which proves that it owns its
// certificate and received the response. reportedRoundTrip is 0 unless that packet is a confirmation.
func (t *Table) acceptPending(now time.Duration, s *Session, reportedRoundTrip time.Duration) {
	h := s.handshake
	if reportedRoundTrip == 0 {
		reportedRoundTrip = now - h.lastSentAt
	}
	s.roundTrip = max(min(reportedRoundTrip, maxRoundTrip), minRoundTrip)
	t.deferral.recordSession(now)
	t.admission.recordSuccess(now, h.grant, s.address, s.certificate.Serial)
	t.freeHandshake(s)
	s.state = stateEstablished
	t.pendingCount--
	t.counters.Established++
	t.host.HandleEstablished(now, s)
}
