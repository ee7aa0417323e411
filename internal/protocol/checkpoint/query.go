package checkpoint

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxQueryCount limits the unanswered queries that are remembered for one witness. The oldest is forgotten.
	maxQueryCount = 3
	// maxAnchorAge is the age at which the anchor of the followed witness is renewed. The clocks drift by 0.36 s in it.
	maxAnchorAge = time.Hour
	// After a start, each witness gets up to introductionCount queries, at the time of introductionBytes apart.
	introductionCount = 4
	introductionBytes = 24 << 10
)

// query is an unanswered question to a witness.
type query struct {
	nonce  uint64
	sentAt time.Duration
}

// polling is the state of a peer's direct questions.
type polling struct {
	rounds, crossCheckRounds rounds
	// auditedAt is the time of the latest audit, and auditJitter a factor from 0.5 to 1.5 on the pause after it.
	auditedAt   time.Duration
	auditJitter float64
	// roundTrip is that of the latest answer, or 0. One late answer, such as a retransmission, at most doubles it.
	roundTrip time.Duration
}

// findNewestIssueTime returns when the newest proof was issued that is satisfied, or may yet be.
func (s *Service) findNewestIssueTime(now time.Duration) time.Duration {
	newest := wire.Past
	for _, w := range s.streams {
		if !s.isDiscredited(w) {
			newest = max(newest, w.getIssueTime(w.getNewestProof()))
		}
	}
	return min(newest, now)
}

// isWitnessAlive reports whether a recent proof exists, which honest neighbors would then have too.
func (s *Service) isWitnessAlive(now time.Duration) bool {
	newest := s.findNewestIssueTime(now)
	return newest > s.feed.relayedAt && now < newest+MaxCurrentAge
}

// pollWitnesses asks witnesses directly while no recent proof has arrived, and otherwise audits them in turn.
func (s *Service) pollWitnesses(now time.Duration) {
	if len(s.streams) == 0 || !s.isDue(now, s.config.Witnesses.GetQuietTime()) {
		return
	}
	for _, w := range s.streams {
		if s.isDue(now, w.hintAt) || s.awaitsRecovery(w) && s.isDue(now, w.queriedAt+MaxCurrentAge/2) {
			s.sendQuery(now, w)
			s.wakeAt(now + MaxCurrentAge/2)
		}
	}
	p, timeout := &s.polling, s.getTimeout(2*QuerySize)
	// The neighbors get three rounds, unless the answer of a witness would then be too late to stay current.
	dueAge := s.getOverdueAge(now) + min(3*s.getTimeout(0), 2*SlotDuration)
	switch {
	case s.config.IsCellStation:
		dueAge = s.getStationPollAge()
	case s.isCongested(now):
		dueAge = max(dueAge, MaxCurrentAge)
	case s.countStandbyLinks() >= standbyLinkCount: // Only the status depends on the answer.
		dueAge = max(dueAge, MaxCurrentAge-max(timeout, 2*SlotDuration))
	}
	if !s.isDue(now, s.findNewestIssueTime(now)+dueAge) {
		p.rounds = rounds{}
		s.auditWitness(now)
		return
	}
	if !s.startRound(now, &p.rounds, timeout) {
		return
	}
	s.directory.isFresh = false // The overlay does not report that an address has turned out to be this peer's own.
	if s.refreshStreams(now); len(s.streams) == 0 {
		return
	}
	w := s.selectWitness(func(*stream) bool { return true })
	s.sendQuery(now, w)
	// A flood can exhaust a witness's budget for signals, but not that of a link. Every eighth round opens one.
	if p.rounds.count%8 == 4 && !s.isCongested(now) {
		w.visit.keptUntil = max(w.visit.keptUntil, now+8*timeout)
		s.openVisit(now, w)
	}
}

// awaitsRecovery reports whether this peer lacks a proof, and has a fast link to a witness that has refused one. The rounds
// take minutes to return to that witness, and no proof spreads before a peer has asked for it.
func (s *Service) awaitsRecovery(w *stream) bool {
	access := s.config.Endpoint.GetAccessEstimate()
	return w.hasRefused && s.polling.rounds.count > 0 && w.Link != nil && w.Link.IsResponsive() &&
		!access.IsMetered && !access.IsSlow()
}

// selectWitness returns the next eligible witness to query, of which there must be one.
func (s *Service) selectWitness(isEligible func(*stream) bool) (best *stream) {
	for _, w := range s.streams {
		if isEligible(w) && (best == nil || s.compareWitnesses(w, best) < 0) {
			best = w
		}
	}
	return best
}

func (s *Service) compareWitnesses(a, b *stream) int {
	return cmp.Or(cmp.Compare(s.rankWitness(a), s.rankWitness(b)), cmp.Compare(a.queriedAt, b.queriedAt))
}

// rankWitness is lower for a witness that is more likely to give a useful answer.
func (s *Service) rankWitness(w *stream) int {
	rank := 2 * min(w.failureCount, 1) // Old failures must not keep a witness from its turn.
	if s.isDiscredited(w) {
		rank = 2
	} else if w.Link != nil && w.Link.LastHeard() > w.Link.OpenedAt() && // A full witness may be refusing a newer link.
		(w.failureCount < introductionCount || w.Link.IsResponsive() && s.polling.rounds.count%2 == 1) {
		rank -= 3
		if w.hasWorkingStandby() {
			rank--
		}
	}
	return rank
}

// auditWitness queries the witnesses in turn. That anchors their clocks before their proofs are needed, and
// limits how long a hostile one can hide an order. Witnesses audit each other in every slot.
func (s *Service) auditWitness(now time.Duration) {
	p, pause := &s.polling, s.getMaxPause()
	needsIntroduction := func(w *stream) bool { return !w.isAnchored && w.failureCount < introductionCount }
	var selected *stream
	for _, w := range s.streams {
		if selected == nil || needsIntroduction(w) && !needsIntroduction(selected) ||
			needsIntroduction(w) == needsIntroduction(selected) && w.queriedAt < selected.queriedAt {
			selected = w
		}
	}
	if access := s.config.Endpoint.GetAccessEstimate(); needsIntroduction(selected) || s.directory.isListed && !access.IsMetered {
		pause = SlotDuration + min(access.Uplink, access.Downlink).ComputeTransmitTime(introductionBytes)
		if s.config.IsCellStation {
			pause = cellIntroductionPause
		}
	} else if w := s.feed.source; w != nil && now > w.queriedAt+maxAnchorAge && slices.Contains(s.streams, w) {
		selected = w
	}
	if p.auditJitter > 0 {
		if !s.isDue(now, p.auditedAt+time.Duration(p.auditJitter*float64(pause))) {
			return
		}
		if !s.isCongested(now) && !s.config.Endpoint.IsDownlinkBusy() {
			s.sendQueryAs(now, selected, !needsIntroduction(selected))
		}
	}
	p.auditedAt, p.auditJitter = now, 0.5+s.config.Random.Float64()
	s.wakeAt(now + pause/2)
}

// scheduleHintedQuery queries w within maxDelay, because it may answer now. The delay spreads the queries of a
// fleet over which the proofs of a restarted witness pass.
func (s *Service) scheduleHintedQuery(now time.Duration, w *stream, maxDelay time.Duration) {
	isNewLink := maxDelay == 0 && w.Link != nil // Nobody can replay that hint.
	if isNewLink || w.hintAt == wire.Never && w.hintBudget.Take(now, 1) {
		w.hintAt, w.failureCount = now+time.Duration(s.config.Random.Int64N(int64(maxDelay)+1)), 0
		s.wakeAt(w.hintAt)
		if r := &s.polling.rounds; maxDelay > 0 && r.count > 0 { // The whole fleet gets this hint, so its retries must be slow.
			r.count, r.startedAt = min(r.count, quickRoundCount), max(r.startedAt, now-MaxCurrentAge/2)
			r.nextAt = min(r.nextAt, w.hintAt+MaxCurrentAge/4)
		} else if r.count > 0 {
			*r = rounds{count: 1, startedAt: now, nextAt: w.hintAt + s.getTimeout(2*QuerySize)}
		}
	}
}

func (s *Service) sendQuery(now time.Duration, w *stream) { s.sendQueryAs(now, w, false) }

// sendQueryAs uses a link if there is one, and otherwise a signal, which costs the witness one signature.
// A busy witness drops an optional query first.
func (s *Service) sendQueryAs(now time.Duration, w *stream, isOptional bool) {
	q := query{s.config.Random.Uint64(), now}
	w.queries = append(w.queries[max(0, len(w.queries)+1-maxQueryCount):], q)
	w.queriedAt, w.hintAt = now, wire.Never
	w.failureCount++
	s.counters.Queries++
	body := binary.BigEndian.AppendUint64(make([]byte, 0, CertificateQuerySize), q.nonce)
	isLinkUsable := w.Link != nil && w.Link.IsResponsive()
	// An audit of a witness that has moved first checks who answers at its address.
	if isLinkUsable && w.Link.Address() != w.Address && w.certificate != nil &&
		w.failureCount == 1 && (isOptional || w.applicant != nil) {
		isLinkUsable, w.isDoubted = false, w.applicant == nil
	}
	switch {
	case isLinkUsable && w.failureCount%3 != 0: // The link may have ended without notice.
		w.Link.Send(link.Message{Kind: KindQuery, Body: body, Unacknowledged: true})
		if isOptional { // No round repeats an audit, so a visit of the overlay must not end before the answer.
			w.visit.keptUntil = max(w.visit.keptUntil, now+2*s.getTimeout(2*QuerySize))
		}
	case w.isDoubted || w.certificate == nil && w.applicant == nil:
		s.config.Overlay.SendSignal(w.Address, EncodeSignal(KindCertificateQuery, body[:CertificateQuerySize]))
	default:
		s.config.Overlay.SendSignal(w.Address, EncodeSignal(KindQuery, append(body, wire.EncodeFlags(isOptional))[:QuerySize]))
	}
}

// takeQuery removes the query with the given nonce, and returns its stream or nil. So one query admits one signature check.
func (s *Service) takeQuery(nonce uint64) (*stream, query) {
	for _, w := range s.streams {
		if index := slices.IndexFunc(w.queries, func(q query) bool { return q.nonce == nonce }); index >= 0 {
			q := w.queries[index]
			w.queries = slices.Delete(w.queries, index, index+1)
			return w, q
		}
	}
	return nil, query{}
}

// handleRefusal shortens the backoff, since the witness is alive and will answer soon.
func (s *Service) handleRefusal(now time.Duration, body []byte) {
	w, _ := s.takeQuery(wire.NewReader(body).Uint64())
	if w == nil {
		return
	}
	w.hasRefused = true
	s.wakeAt(w.queriedAt + MaxCurrentAge/2)
	if r := &s.polling.rounds; r.count > 0 && !r.isRefused {
		r.isRefused, r.startedAt, r.nextAt = true, now, min(r.nextAt, now+SlotDuration)
		s.wakeAt(r.nextAt)
	}
}

func (s *Service) handleCertificate(now time.Duration, body []byte) {
	reader := wire.NewReader(body)
	w, _ := s.takeQuery(reader.Uint64())
	if w == nil || !w.isDoubted && (w.certificate != nil || w.applicant != nil) {
		return
	}
	certificate, err := record.DecodeCertificate(slices.Clone(reader.Rest()))
	if err != nil || !s.isAcceptable(certificate) {
		return
	}
	if !witness.IsSameDevice(certificate, w.certificate) {
		w.applicant = certificate
	}
	if w.isDoubted = false; w.applicant != nil {
		s.scheduleHintedQuery(now, w, 0) // restarts the rounds, in case this query is lost
		s.sendQuery(now, w)
	}
}

// handleAnswer processes an answer that came on l, or as a signal if l is nil.
func (s *Service) handleAnswer(now time.Duration, l *link.Link, body []byte) error {
	answer, err := DecodeAnswer(body)
	if err != nil {
		return err
	}
	w, q := s.takeQuery(answer.Nonce)
	if w == nil {
		return nil
	}
	signer := s.findSigner(w, l, &answer)
	if w.isDoubted = signer == nil; !w.isDoubted {
		s.applyAnswer(now, w, l, signer, q.sentAt, &answer)
	}
	return nil
}

// applyAnswer takes an authentic answer that signer has built after sentAt.
func (s *Service) applyAnswer(
	now time.Duration, w *stream, l *link.Link, signer *record.Certificate, sentAt time.Duration, answer *Answer,
) {
	if !s.verifyProof(w, signer, answer.Proof) || !s.confirmIdentity(now, w, l, signer) {
		return
	}
	if !s.isDiscredited(w) && now > s.findNewestIssueTime(now)+MaxCurrentAge { // The neighbors may have had nothing to relay.
		s.feed.rounds = rounds{}
		for _, other := range s.streams {
			other.failureCount = 0
		}
	}
	w.hasRefused = false
	w.failureCount, s.polling.roundTrip = 0, min(now-sentAt, cmp.Or(2*s.polling.roundTrip, maxRoundTrip))
	if l == nil && s.isUnserved() { // Idle links do not show that the access link has slowed down.
		s.polling.roundTrip = min(now-sentAt, maxRoundTrip)
		s.config.Overlay.RaiseRoundTrip(s.polling.roundTrip)
	}
	w.setAnchor(sentAt, answer)
	s.config.Witnesses.HandleWitnessRun(now, signer, w.origin+(now-sentAt))
	s.addProof(now, w, answer.Proof)
}

// findSigner returns the certificate of w, or that of its applicant, if it authenticates the answer.
func (s *Service) findSigner(w *stream, l *link.Link, answer *Answer) *record.Certificate {
	if l != nil && l == w.Link && !witness.IsSameDevice(l.Certificate(), w.certificate) {
		w.applicant = l.Certificate()
	}
	for _, certificate := range []*record.Certificate{w.certificate, w.applicant} {
		if l != nil && witness.IsSameDevice(l.Certificate(), certificate) ||
			l == nil && certificate != nil && s.verifySignature(certificate, answerContext, answer.encodeContent(), answer.Signature) {
			return certificate
		}
	}
	return nil
}
