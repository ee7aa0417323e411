package witness

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// recentSentCount covers the copies that are under way on the longest path, so an answer to an earlier request is late.
	// carrier.sent keeps those for fence.MaxDeferralTime, up to maxSentCount.
	recentSentCount = 8
	maxSentCount    = 128
	// A late answer states the time only if its round trip, apart from Answer.HeldFor, is within maxLateRoundTrip.
	maxLateRoundTrip = time.Second
	// A datagram is repeated after minDatagramDelay plus the time of datagramRetryBytes, or later.
	minDatagramDelay   = 400 * time.Millisecond
	datagramRetryBytes = 1 << 10
	// A witness that ignores datagrams may be of an earlier release, or have moved. It is visited after each
	// registeredSilenceCount of them, or after each unregisteredSilenceCount if no witness has ever read this disk's token.
	registeredSilenceCount   = 12
	unregisteredSilenceCount = 2
	// Up to maxCopyCount copies follow a datagram that precedes a long backoff, so that loss does not cost that time.
	maxCopyCount = 3
	// busyTime is how long an answer shows that the witnesses are busy.
	busyTime = 8 * time.Second
)

// carrier takes the requests of package starts to one witness, on its link if there is one, and otherwise as datagrams.
type carrier struct {
	// sent holds the latest requests, oldest first, and last the open parts of the newest.
	sent []sentRequest
	last question
	// linkRequest spaces the copies on a link, and attempts the datagrams. None is sent before queuedUntil.
	linkRequest request
	attempts    backoff
	queuedUntil time.Duration
	// copyCount copies of the latest attempt remain, from copyAt on.
	copyCount int
	copyAt    time.Duration
	// silenceCount counts the attempts since the latest answer or visit.
	silenceCount int
	// hasCertificate means that the witness probably has this device's certificate, and needsLink that no datagram will do.
	hasCertificate, lacksCertificate, needsLink bool

	// applicant is the certificate that an unknown witness has stated. sharedKey is that for keyOwner,
	// and answerKey that for keyOwner and ephemeralKey.
	applicant, keyOwner  *record.Certificate
	sharedKey, answerKey starts.Key
	ephemeralKey         *session.EphemeralKey
}

// question describes the parts of a request, so that a new one need not wait for the next repetition.
type question struct {
	token                           tokenStep
	needsTime, needsHead, hasDigest bool
	round                           int
}

type tokenStep struct {
	nonce uint64
	seen  int64
}

type sentRequest struct {
	starts.Request
	sentAt time.Duration
	// witness is nil on a link, and for a datagram that has only asked for its certificate.
	isDatagram bool
	witness    *record.Certificate
	// These describe the device when it built Request.Heads. A routine digest has no round.
	round, orderCount int
	chainHash         record.Hash
	wasCaughtUp       bool
	hasCertificate    bool
	// isQueued means that a datagram with Answer.RetryAfter has arrived, so any further one is a copy.
	isQueued bool
	// isLate means that recentSentCount further requests have followed without its answer.
	isLate bool
}

// narrow drops the parts that q lacks, and reports whether q has further ones.
func (last *question) narrow(q question) (isNew bool) {
	isNew = q.token != last.token && q.token != tokenStep{} || q.needsTime && !last.needsTime || q.needsHead && !last.needsHead ||
		q.hasDigest && (!last.hasDigest || q.round != last.round)
	*last = q
	return isNew
}

// sendQuestion sends the open questions for w, if they are new or their repetition is due.
func (s *Service) sendQuestion(now time.Duration, w *contact) {
	st, e := &s.start, &w.exchange
	hasLink := w.Link != nil && (w.Link.IsResponsive() || e.needsLink || !w.Link.SupportsRanks() || s.contacts.usesNeighbors())
	if !hasLink && !e.isAsked || !s.isDue(now, &e.silences) {
		return
	}
	token, needsToken := st.registrar.BuildRequest(w.key)
	needsDigest := s.needsDigest(now, w)
	q := question{needsTime: st.clock.NeedsSample(w.key), needsHead: !hasLink && s.lacksStatement(w), hasDigest: needsDigest, round: st.scope.Round}
	if needsToken = needsToken && s.isDue(now, &e.refusals); needsToken {
		q.token = tokenStep{token.Nonce, token.Seen}
	}
	if e.last.narrow(q) {
		e.linkRequest, e.attempts, e.queuedUntil = request{}, backoff{}, wire.Past
	}
	switch {
	case !needsToken && !q.needsTime && !q.needsHead && !needsDigest:
		return
	case now < e.queuedUntil:
		s.wakeAt(e.queuedUntil)
		return
	case hasLink && !w.Link.SupportsRanks():
		if !q.needsTime {
			s.recordSilence(now, w)
		} else if s.takeLinkTurn(now, w) {
			s.requestTime(now, w.Link)
		}
		return
	case hasLink && !s.takeLinkTurn(now, w), !hasLink && !s.takeDatagramTurn(now, w):
		return
	}
	sent := sentRequest{sentAt: now, round: st.scope.Round, Request: starts.Request{
		// A restored snapshot has the state of Config.Random too.
		Nonce: s.config.Random.Uint64() ^ uint64(st.clock.ReadWallClock(now)), IsNamed: !s.contacts.usesNeighbors(),
		IsUrgent:        s.config.Endpoint.GetAccessEstimate().IsSlow() || s.config.IsOrderWaiting(),
		NeedsHead:       needsDigest || !hasLink && (s.config.Chain.IsComparing() || q.needsTime || token.Token == nil),
		NeedsCheckpoint: !hasLink && (!needsToken || token.Token != nil || !s.mayBeOverloaded(now, w)) && s.config.NeedsCheckpoint(now, w.Address),
	}}
	if needsToken {
		sent.Token = &token
	}
	if needsDigest {
		sent.Heads, sent.chainHash = new(s.config.Heads.BuildDigest(now, s.convertScope(now), sent.GetSalt())), s.config.Chain.Chain().HeadHash()
		if sent.wasCaughtUp, sent.orderCount = s.config.IsCaughtUp(now), s.config.OrderSet.Count(); !st.needsHeads {
			sent.round = 0
		}
	}
	if hasLink {
		s.send(w.Link, starts.NewMessage(starts.KindRequest, sent.Encode()))
	} else {
		s.sendDatagram(now, w, &sent)
	}
	e.recordSent(now, sent)
}

// recordSent adds sent, and discards the requests whose answers no longer count.
func (c *carrier) recordSent(now time.Duration, sent sentRequest) {
	c.sent = append(c.sent, sent)
	for index := range len(c.sent) - recentSentCount {
		c.sent[index].isLate = true
	}
	c.sent = slices.DeleteFunc(c.sent[max(0, len(c.sent)-maxSentCount):], func(other sentRequest) bool {
		return other.isLate && other.sentAt < now-fence.MaxDeferralTime
	})
}

// takeLinkTurn is takeTurn, but gives up after maxSendCount copies.
func (s *Service) takeLinkTurn(now time.Duration, w *contact) bool {
	r := &w.exchange.linkRequest
	if r.sentCount < maxSendCount || now < r.retryAt {
		return s.takeTurn(now, w.Link, r)
	}
	*r = request{}
	s.recordSilence(now, w)
	return false
}

func (s *Service) recordSilence(now time.Duration, w *contact) {
	w.exchange.silences.addFailure(now, s.config.Random, silenceFactor, s.start.maxRetryDelay)
	s.wakeAt(now)
}

// takeDatagramTurn reports whether a datagram is due, and visits a witness that cannot be asked by one.
func (s *Service) takeDatagramTurn(now time.Duration, w *contact) bool {
	e, access := &w.exchange, s.config.Endpoint.GetAccessEstimate()
	if airTime := s.config.Overlay.GetAirTime(now); airTime > now {
		s.wakeAt(airTime)
		return false
	}
	if e.needsLink || s.contacts.usesNeighbors() {
		s.visit(now, w, s.start.maxRetryDelay)
		return false
	}
	minDelay := minDatagramDelay + min(access.Uplink, access.Downlink).ComputeTransmitTime(datagramRetryBytes)
	maxDelay := max(s.start.maxRetryDelay, minDelay)
	isDue := now >= e.attempts.getRetryTime(maxDelay)
	if sendAt := s.config.Endpoint.GetSessionlessSendTime(now); sendAt > now && (isDue || e.copyCount > 0 && now >= e.copyAt) {
		s.wakeAt(sendAt)
		return false
	}
	switch {
	case isDue:
		silenceLimit := registeredSilenceCount
		if !s.start.registrar.HasToken() && !s.config.Overlay.IsConfined() {
			silenceLimit = unregisteredSilenceCount
		}
		if e.silenceCount++; e.silenceCount > silenceLimit && !s.AreWitnessesBusy(now) {
			e.silenceCount = 0
			s.visit(now, w, s.start.maxRetryDelay)
		}
		e.attempts.delay = max(e.attempts.delay, minDelay/2)
		e.attempts.addFailure(now, s.config.Random, 2, maxDelay)
		e.copyCount = int(min(e.attempts.delay/(4*minDelay), maxCopyCount))
	case e.copyCount > 0 && now >= e.copyAt:
		isDue, e.copyCount = true, e.copyCount-1
	}
	if isDue {
		e.copyAt = now + minDelay
	}
	if s.wakeAt(e.attempts.getRetryTime(maxDelay)); e.copyCount > 0 {
		s.wakeAt(e.copyAt)
	}
	return isDue
}

// prepareKey reports whether the device at the address of w is known.
func (s *Service) prepareKey(w *contact) bool {
	e, certificate := &w.exchange, s.FindWitness(w.Address)
	if certificate = cmp.Or(certificate, e.applicant); certificate == nil {
		return false
	}
	st, sessions := &s.start, s.config.Endpoint.Sessions()
	if st.ephemeralKey == nil {
		st.ephemeralKey = sessions.GenerateEphemeralKey()
	}
	if !IsSameDevice(certificate, e.keyOwner) || e.ephemeralKey != st.ephemeralKey {
		sharedKey, sharedErr := sessions.DeriveSharedKey(certificate, s.config.Certificate.Signature)
		answerKey, answerErr := sessions.MixLocalEphemeralKey(sharedKey, st.ephemeralKey, certificate)
		if sharedErr != nil || answerErr != nil {
			return false
		}
		e.sharedKey, e.answerKey, e.ephemeralKey = sharedKey, answerKey, st.ephemeralKey
	}
	e.keyOwner = certificate
	return true
}

func (s *Service) sendDatagram(now time.Duration, w *contact, sent *sentRequest) {
	e := &w.exchange
	if sent.isDatagram = true; !s.prepareKey(w) {
		s.config.Overlay.SendSignal(w.Address, starts.EncodeCertificateRequest(sent.GetTag()))
		return
	}
	var certificate []byte
	// The answer to a disk without a token may hold one, and must not exceed the request.
	if sent.hasCertificate = e.lacksCertificate || s.start.wasUnregistered && !e.hasCertificate; sent.hasCertificate {
		certificate = s.config.Certificate.Encode()
	}
	signal := e.sharedKey.SealRequest(s.config.Certificate.Serial, certificate, e.ephemeralKey.Public, &sent.Request)
	if len(signal) > session.MaxSignalSize && sent.NeedsCheckpoint {
		sent.NeedsCheckpoint = false
		signal = e.sharedKey.SealRequest(s.config.Certificate.Serial, certificate, e.ephemeralKey.Public, &sent.Request)
	}
	if sent.witness, e.needsLink = e.keyOwner, len(signal) > session.MaxSignalSize; e.needsLink {
		s.visit(now, w, s.start.maxRetryDelay)
	} else {
		s.config.Overlay.SendSignal(w.Address, signal)
	}
	if (sent.NeedsCheckpoint || s.isUnanswered()) && e.silenceCount <= registeredSilenceCount/2 && e.answeredAt == 0 {
		s.start.quietUntil = now + 2*maxStartRetryDelay
	}
}

// isUnanswered reports whether no witness has answered since the program has started.
func (s *Service) isUnanswered() bool {
	return !slices.ContainsFunc(s.contacts.list, func(w *contact) bool { return w.exchange.answeredAt != 0 })
}

// mayBeOverloaded includes a witness whose downlink may be too full for a request to get through.
func (s *Service) mayBeOverloaded(now time.Duration, w *contact) bool {
	return s.AreWitnessesBusy(now) || w.exchange.silenceCount > 1 && s.isUnanswered()
}

// GetQuietTime returns until when other packages should spare the witnesses their queries: while a start's datagrams,
// which ask for a checkpoint too, may be on their way, and while the witnesses are busy. A confirmed peer resumes before GetBusyTime,
// since its neighbors cannot serve it a proof until it has asked, and it would take that for an eclipse.
func (s *Service) GetQuietTime() time.Duration {
	if s.isConfirmed() {
		return max(s.start.busyUntil-busyTime/2, s.start.quietUntil)
	}
	return max(s.start.busyUntil, s.start.quietUntil)
}

// GetBusyTime returns until when the witnesses count as busy with starts. A start that none has answered yet presumes that.
func (s *Service) GetBusyTime() time.Duration {
	if !s.start.wasUnregistered && s.isUnanswered() {
		return s.GetQuietTime()
	}
	return s.start.busyUntil
}

// AreWitnessesBusy reports whether one has lately answered that it is busy.
func (s *Service) AreWitnessesBusy(now time.Duration) bool { return now < s.start.busyUntil }

func (e *exchange) findSent(tag starts.Tag) int {
	return slices.IndexFunc(e.sent, func(sent sentRequest) bool { return sent.GetTag() == tag })
}

// HandleSignal processes one datagram outside a link, whose source address proves nothing.
func (s *Service) HandleSignal(now time.Duration, from netip.AddrPort, signal []byte) {
	kind := wire.Kind(signal[0])
	switch kind {
	case starts.KindRequest:
		s.server.starts.HandleSignal(now, from, signal)
		return
	case starts.KindCertificateRequest:
		s.server.starts.HandleCertificateRequest(now, from, signal)
		return
	}
	for _, w := range s.contacts.list {
		e := &w.exchange
		index := e.findSent(starts.ReadTag(signal))
		if index < 0 || !e.sent[index].isDatagram {
			continue
		}
		sent := e.sent[index]
		if kind == starts.KindEscalation {
			s.handleEscalation(now, e, &sent, signal)
			return
		}
		answer, err := starts.DecodeSealedAnswer(signal)
		key, isDelay := &e.answerKey, answer.RetryAfter > 0
		if isDelay { // A copy of this device's key can forge it, so it identifies no witness.
			key = &e.sharedKey
		}
		if err != nil || kind != starts.KindAnswer || sent.isQueued && isDelay ||
			!IsSameDevice(sent.witness, e.keyOwner) || !key.IsAuthentic(sent.Nonce, signal) ||
			w.Link != nil && w.key != sent.witness.LinkKey ||
			s.config.Chain.RecheckCertificate(sent.witness) != nil || !isDelay && !s.AdmitWitness(w.Address, sent.witness) {
			return
		}
		if e.sent[index].isQueued = isDelay; !isDelay {
			e.applicant = nil
			w.identify(sent.witness)
		}
		if s.handleAnswer(now, w, &sent, &answer) != nil {
			w.exchange.needsLink = true // It may have a rotation that this peer needs for the token.
		}
		return
	}
}

// handleEscalation takes a signal that nothing authenticates, so a forged one costs at most a signature check and a visit.
func (s *Service) handleEscalation(now time.Duration, e *exchange, sent *sentRequest, signal []byte) {
	e.attempts, e.silenceCount = backoff{}, 0
	e.sent = slices.DeleteFunc(e.sent, func(other sentRequest) bool {
		return other.isDatagram && other.witness == sent.witness && other.hasCertificate == sent.hasCertificate
	})
	if s.wakeAt(now); sent.witness != nil {
		e.lacksCertificate, e.needsLink = true, sent.hasCertificate
		return
	}
	certificate, err := record.DecodeCertificate(starts.ReadCertificate(signal))
	if err == nil && !IsSameDevice(certificate, s.config.Certificate) && s.IsPermitted(certificate) && s.config.Chain.VerifyCertificate(certificate) == nil {
		e.applicant = certificate
	} else {
		e.needsLink = true
	}
}

func (s *Service) handleLinkAnswer(now time.Duration, l *link.Link, body []byte) error {
	answer, err := starts.DecodeAnswer(body)
	if err != nil {
		return err
	}
	w := s.contacts.findByLink(l)
	if isHandled, err := s.handleCandidateAnswer(now, l, &answer); isHandled || w == nil {
		return err
	}
	if index := w.exchange.findSent(answer.Tag); index >= 0 {
		if err := s.handleAnswer(now, w, new(w.exchange.sent[index]), &answer); errors.Is(err, wire.ErrMisbehavior) {
			return err
		}
	}
	return nil
}

func (s *Service) handleAnswer(now time.Duration, w *contact, sent *sentRequest, answer *starts.Answer) (err error) {
	st, e := &s.start, &w.exchange
	e.silenceCount, e.silences, e.answeredAt = 0, backoff{}, now
	// A witness of an earlier release does not see the backlog in its socket.
	if s.wakeAt(now); answer.IsBusy || answer.RetryAfter > 0 || sent.isLate {
		// A hostile witness must not keep this peer from the others for longer than a start.
		st.busyUntil = max(st.busyUntil, min(now+busyTime+answer.RetryAfter, st.tracker.GetStartTime()+fence.MaxBusyWaitTime))
		st.tracker.HandleBusyWitness()
	}
	if answer.RetryAfter > 0 {
		if sent.Token == nil || sent.Token.Nonce == e.last.token.nonce {
			e.queuedUntil, e.linkRequest.sentCount = now+min(answer.RetryAfter, maxUrgentRetryDelay)+minDatagramDelay, 1
		}
		return nil
	}
	e.sent = slices.DeleteFunc(e.sent, func(other sentRequest) bool {
		return other.Nonce == sent.Nonce || other.isLate && other.sentAt < sent.sentAt
	})
	readAt := min(sent.sentAt+answer.HeldFor, now)
	s.compareGapClaim(now, w, readAt, answer.WallTime)
	head, headErr := chain.DecodeHead(answer.Head)
	hasHead := headErr == nil
	if hasHead {
		s.handleStatement(now, w, sent, head)
	}
	// With the time or a confirmation, and without this witness's rotations, an order of removed keys could run.
	if sent.isDatagram && sent.NeedsHead && (!hasHead || !s.config.Chain.HasRotationsOf(head)) {
		return nil
	}
	if st.clock.NeedsSample(w.key) && (sent.NeedsHead || !sent.isDatagram) && (!sent.isLate || now-readAt <= maxLateRoundTrip) {
		s.addSample(now, w, readAt, answer.WallTime, answer.UnverifiedFor)
	}
	if sent.Token != nil && answer.Token != nil {
		err = s.handleTokenAnswer(now, w, sent.Token, answer.Token)
		e.lacksCertificate = e.lacksCertificate && answer.Token.Status != registration.StatusStored
	}
	if sent.Heads != nil {
		s.handleVerdict(now, w, sent, answer, hasHead && s.config.Chain.HasAllOf(head))
	}
	if answer.Checkpoint != nil {
		s.config.OnCheckpoint(now, w.Address, w.certificate, readAt, answer.Checkpoint)
	}
	return err
}
