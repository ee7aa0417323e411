package cell

import (
	"math"
	"slices"
	"time"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/knowntime"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A station that has lost its link but not its key becomes a listener, and dials when its base has room for that.
// It only collects blocks until a broadcast has answered the nonce of its join, since any earlier one may be a recording.

const (
	// maxSuccessorCount is the number of restarts of its base that a station can miss.
	maxSuccessorCount = 8
	// answerTimeout limits the age of an answer. A join without one is repeated after answerDelay, plus the spread of the cell.
	answerTimeout = 30 * time.Second
	answerDelay   = 2 * answerInterval
	// maxListenerJoinCount joins are sent with one nonce, and maxNonceCount nonces are tried.
	maxListenerJoinCount = 8
	maxNonceCount        = 2
	// A listener neither dials nor asks a witness for firstYield after its answer, and for yieldDuration after an answer to
	// another one or a frame during its replay. That ends maxYield after its answer.
	firstYield, yieldDuration, maxYield = 2 * time.Second, 5 * time.Second, 30 * time.Second
	// A full channel defers its dial until maxDialDeferral after its answer.
	maxDialDeferral = 4 * time.Minute
	// The repair requests of all listeners may take listenerRequestShare of the air time, and each may send a burst of a few.
	listenerRequestShare = 0.2
	listenerRequestBurst = 4
	// maxListenerPrefixCount missing orders fit a request.
	maxListenerPrefixCount = 48
)

// listening is the state of a station's use of its key without a link.
type listening struct {
	// isSupported means that the base answers listeners, and knows this one by certificateTag.
	isSupported    bool
	certificateTag uint64
	// isKeyUntested lasts from a start to the first broadcast.
	isKeyUntested bool
	// savedState is that of the last write, which has savedStationCount.
	savedState        []byte
	savedStationCount int
	// isAnswered means that the station acts on broadcasts. From failsAt on, only a link can lead to that.
	// It is wire.Never unless the station has asked in vain, and a further restart of the base does not renew it.
	isAnswered bool
	failsAt    time.Duration
	// contactAt is the arrival of the last broadcast on which it has acted, or wire.Past.
	contactAt time.Duration
	// nonce is that of the join that was answered at answeredAt. The station dials dialDelay after yieldsUntil.
	nonce                              uint64
	answeredAt, yieldsUntil, dialDelay time.Duration
	// requestBudget counts repair requests, which no link paces.
	requestBudget wire.Budget
	// cipher is that of the requests, or nil before the first one.
	cipher *subtle.AESSIV
	// pending is the join that awaits its answer, or nil.
	pending *pendingJoin
}

type pendingJoin struct {
	firstNumber       uint32
	nonce             uint64
	completeUntil     int64
	sendAt, expiresAt time.Duration
	sentCount         int
}

// isListening reports whether the station acts on broadcasts without a link.
func (s *Station) isListening(now time.Duration) bool {
	return s.link == nil && s.listening.isAnswered && now < s.heardAt+deadSilence
}

// openBroadcast returns the frame in a packet of the station's base, or nil. A successor of the key shows a restart of that base.
func (s *Station) openBroadcast(now time.Duration, header packetHeader, packet []byte) (encodedFrame []byte) {
	network, key := s.config.Chain.Chain().NetworkID(), s.key
	if header.number > s.packetNumber {
		encodedFrame = openPacket(network, s.cipher, s.signer.DeviceKey, s.config.VerifySignature, packet)
	}
	for count := 0; encodedFrame == nil && s.listening.isSupported && count < maxSuccessorCount; count++ {
		key = key.deriveSuccessor()
		encodedFrame = openPacket(network, key.newCipher(), s.signer.DeviceKey, s.config.VerifySignature, packet)
	}
	if encodedFrame != nil && key != s.key {
		s.config.Logger.Info("base has restarted", "base", s.signer.Name)
		if s.link != nil {
			s.link.Discard()
		}
		s.key, s.cipher = key, key.newCipher()
		s.detach(now, true)
		s.saveKey()
	}
	if s.listening.isKeyUntested && encodedFrame == nil {
		s.dialer.dialAt = min(s.dialer.dialAt, now+drawDelay(s.config.Random, minDialWindow))
	}
	s.listening.isKeyUntested = false
	return encodedFrame
}

// detach follows the end of the link or of the base's run. isShared is that of scheduleDial.
func (s *Station) detach(now time.Duration, isShared bool) {
	s.link, s.receiver, s.held = nil, receiver{}, heldItems{}
	s.listening.isAnswered, s.listening.pending, s.listening.cipher = false, nil, nil
	if s.dialer.dialAt == wire.Never {
		s.scheduleDial(now, isShared)
	}
}

// mayUseKey applies to a station without a link the checks of certificates that would have closed one.
func (s *Station) mayUseKey() bool {
	return s.listening.certificateTag == getCertificateTag(s.config.Certificate) && s.config.Chain.RecheckCertificate(s.signer) == nil
}

// beginListenerJoin asks for an answer, and for the orders that were issued after completeUntil.
func (s *Station) beginListenerJoin(now time.Duration, completeUntil int64) {
	if earlier := s.listening.pending; earlier != nil {
		completeUntil = min(completeUntil, earlier.completeUntil)
	}
	sendAt := now + drawDelay(s.config.Random, s.getRequestWindow())
	s.listening.pending = &pendingJoin{
		firstNumber: math.MaxUint32, nonce: s.config.Random.Uint64(), completeUntil: completeUntil,
		sendAt: sendAt, expiresAt: min(now+max(answerTimeout, 6*s.getRequestWindow()), s.listening.failsAt),
	}
	s.wakeAt(sendAt)
}

// getRequestWindow returns the time over which the whole cell spreads its joins as listeners.
func (s *Station) getRequestWindow() time.Duration {
	return time.Duration(float64(s.estimateStationCount()) * float64(computeAirTime(s.rate, typicalRequestSize)) / maxDialLoad)
}

// advanceListenerJoin repeats the pending join, or gives it up.
func (s *Station) advanceListenerJoin(now time.Duration) {
	j := s.listening.pending
	switch {
	case j == nil:
	case s.isDue(now, j.expiresAt):
		s.listening.pending = nil
	case j.sentCount < maxListenerJoinCount && now < s.base.heardAt+requestSilence && s.isDue(now, j.sendAt):
		missing := s.config.Checkpoints.ListMissingOrders()
		request := listenerJoin{j.firstNumber, j.nonce, j.completeUntil, missing[:min(len(missing), maxListenerPrefixCount)]}
		s.sendRequest(KindJoin, request.encode())
		j.sentCount, j.sendAt = j.sentCount+1, now+answerDelay+drawDelay(s.config.Random, s.getRequestWindow()/2)
		s.wakeAt(j.sendAt)
	}
}

func (s *Station) sendRequest(kind wire.Kind, body []byte) {
	l := &s.listening
	if l.cipher == nil {
		cipher, err := newRequestCipher(s.config.Endpoint, s.signer, s.key)
		if err != nil { // The handshake with that link key fails too.
			return
		}
		l.cipher = cipher
	}
	s.config.SendPacket(s.base.address, (&request{s.base.packetTag, kind, body}).seal(l.certificateTag, l.cipher))
}

// admitFrame takes a verified frame at a station without a link, and reports whether the station may act on it.
func (s *Station) admitFrame(now time.Duration, f *frame) (isAdmitted bool, err error) {
	l := &s.listening
	if !s.mayUseKey() {
		if l.certificateTag != getCertificateTag(s.config.Certificate) { // No other station dials for that reason.
			s.scheduleDial(now, false)
		}
		s.forgetKey(now)
		return false, nil
	}
	if l.isAnswered && !s.isListening(now) {
		s.detach(now, false)
	}
	if f.proofKind == KindAnswers {
		err = s.handleAnswers(now, f)
	}
	if l.isAnswered {
		s.deferDial(now)
	}
	if l.isAnswered && s.catchUp.isReplaying {
		s.yieldChannel(now + yieldDuration)
	}
	if !l.isAnswered && now < l.failsAt && l.pending == nil {
		s.beginListenerJoin(now, s.catchUp.completeUntil)
		s.receiver, s.held, s.catchUp.isReplaying = receiver{nextNumber: f.nextNumber}, heldItems{}, true
		if !f.isBeacon {
			s.receiver.nextNumber = f.number
		}
		l.pending.firstNumber, l.failsAt = s.receiver.nextNumber, min(l.failsAt, now+maxNonceCount*(l.pending.expiresAt-now))
	}
	if err == nil && !l.isAnswered && l.pending != nil {
		err = s.collectFrame(now, f)
	}
	return l.isAnswered, err
}

// keepCollectedBlocks follows the answer in f, by which the station needs the blocks from firstNumber on. An item that it has
// collected may come from a recording, so it waits for all later blocks like one of an outdated block.
func (s *Station) keepCollectedBlocks(now time.Duration, collected *receiver, items []*heldItem, firstNumber uint32, f *frame) {
	if collected.hasLostBlocks || firstNumber < f.number || collected.nextNumber <= firstNumber {
		return
	}
	r := &s.receiver
	r.partials = slices.DeleteFunc(collected.partials, func(p *partial) bool { return p.number < firstNumber })
	for _, p := range r.partials {
		p.requestAt = max(p.requestAt, s.drawRequestTime(now))
	}
	r.nextNumber = collected.nextNumber
	for _, it := range items {
		if it.awaitedUntil, it.receivedAt = f.nextNumber, now; it.blockNumber >= firstNumber {
			s.held.items, s.held.byteCount = append(s.held.items, it), s.held.byteCount+it.getSize()
		}
	}
	s.wakeHeldItems(now)
}

// yieldChannel leaves the channel to the other listeners and the orders. All shift their dials alike, so those stay apart.
func (s *Station) yieldChannel(until time.Duration) {
	l := &s.listening
	if until = min(until, l.answeredAt+maxYield); until > l.yieldsUntil && s.dialer.isDeferred {
		l.yieldsUntil, s.dialer.dialAt = until, max(s.dialer.dialAt, until+l.dialDelay)
	}
}

// deferDial precedes each frame. The time in which the channel is full does not count toward the dial.
func (s *Station) deferDial(now time.Duration) {
	l, d := &s.listening, &s.dialer
	if s.budget.allowance.freePercent == 0 && d.dialAt != wire.Never && now < l.answeredAt+maxDialDeferral && s.selectBase(now) == s.base {
		d.dialAt, d.isDeferred = d.dialAt+now-s.heardAt, true
	}
}

// isYielding reports whether the station awaits its answer, or yields the channel after it.
func (s *Station) isYielding(now time.Duration) bool {
	l := &s.listening
	return s.link == nil && (l.pending != nil && !l.isAnswered || l.isAnswered && now < l.yieldsUntil)
}

func (s *Station) handleAnswers(now time.Duration, f *frame) error {
	l := &s.listening
	list, err := decodeAnswerList(f.data)
	if err != nil {
		return err
	}
	if l.isAnswered && slices.ContainsFunc(list.answers, func(a answer) bool { return a.nonce != l.nonce }) {
		s.yieldChannel(now + yieldDuration)
	}
	index := slices.IndexFunc(list.answers, func(a answer) bool { return l.pending != nil && a.nonce == l.pending.nonce })
	if index < 0 {
		return nil
	}
	own := list.answers[index]
	head, err := chain.DecodeHead(list.head)
	if err != nil || own.distance > f.nextNumber {
		return wire.ErrMalformed
	}
	if l.pending, s.catchUp.isJoinPending = nil, false; l.isAnswered { // It has only asked for a replay.
		return nil
	}
	// Only a link fetches rotations and revocations, and tests whether this machine was resumed from a snapshot.
	known := s.config.GetEvidence(now).Time
	mayHaveMissedTime := known.IsKnown && (list.wallTime == 0 || list.wallTime > known.Latest+knowntime.Tolerance.Milliseconds())
	if mayHaveMissedTime || !s.config.Chain.MayTakeOrdersUnder(head) {
		l.failsAt, s.dialer.dialAt = now, now+drawDelay(s.config.Random, min(own.dialDelay, s.getCellWindow()))
		return nil
	}
	l.failsAt, s.dialer.dialAt, s.dialer.failureCount, s.dialer.isDeferred = wire.Never, now, 0, true
	s.config.Logger.Info("listening to a cell until a link is open", "base", s.signer.Name, "dial_delay", own.dialDelay)
	s.config.OnContact(now, l.contactAt)
	l.isAnswered, l.nonce, l.answeredAt, l.yieldsUntil, l.dialDelay = true, own.nonce, now, now, own.dialDelay
	s.yieldChannel(now + firstYield)
	cellAirTime := time.Duration(s.estimateStationCount()) * computeAirTime(s.rate, typicalRequestSize)
	l.requestBudget = wire.NewBudget(listenerRequestShare/cellAirTime.Seconds(), listenerRequestBurst)
	collected, items := s.receiver, s.held.items
	s.beginReception(now, f.nextNumber-own.distance, f.hasReplay || own.distance > 0) // Those blocks may hold its replay.
	s.keepCollectedBlocks(now, &collected, items, f.nextNumber-own.distance, f)
	return nil
}
