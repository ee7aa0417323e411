package checkpoint

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// maxPendingCount limits stream.pending. A further proof replaces the newest, so a peer that lags still satisfies the oldest.
const maxPendingCount = 4

// stream is what a peer knows about the witness at one address.
type stream struct {
	overlay.Contact
	identity
	// origin is a lower bound on the local time at which slot 0 of run began. It is valid if isAnchored.
	run                uint32
	origin, anchoredAt time.Duration
	isAnchored         bool

	// satisfied is the newest proof of which this peer has every header, or the zero value.
	satisfied Proof
	// pending holds later proofs, oldest first.
	pending []pendingProof
	// named holds the missing orders that the witness has named, oldest first.
	named []namedOrder
	// residual is the surplus that a complete reconciliation with the witness has left: orders that one of the two
	// refuses, or whose bodies are pruned.
	residual Digest
	// residualClaims is what the witness claimed in that reconciliation. It lasts until a proof needs no residual.
	residualClaims reconcile.Claims

	queries   []query
	queriedAt time.Duration
	// failureCount is the number of queries since the latest answer.
	failureCount int
	// hasRefused means that its latest reply was a refusal.
	hasRefused bool
	// hintBudget limits the queries that relayed proofs of an unknown run cause, since anybody can replay one.
	hintBudget wire.Budget
	hintAt     time.Duration
	visit      visit
	standby    standbyLink
	// faultedAt is when it last withheld orders or flooded a link, or wire.Past. Other witnesses become standbys first.
	faultedAt time.Duration
}

// pendingProof is a verified proof that covers something that the peer lacks.
type pendingProof struct {
	Proof
	receivedAt, progressAt  time.Duration
	initialDeficit, deficit int
}

func newStream() *stream {
	const hintInterval, hintBurst = 5 * time.Minute, 4
	return &stream{
		queriedAt: wire.Past, faultedAt: wire.Past, hintAt: wire.Never, hintBudget: wire.NewBudget(1/hintInterval.Seconds(), hintBurst),
		visit: visit{keptUntil: wire.Past}, standby: standbyLink{awaitedUntil: wire.Past, retryAt: wire.Past},
	}
}

// dropAnchor forgets everything that depends on the relation of the two clocks.
func (w *stream) dropAnchor() {
	w.isAnchored, w.satisfied, w.pending, w.queries, w.visit.rounds = false, Proof{}, nil, nil, rounds{}
}

func (w *stream) forgetResidual() { w.residual, w.residualClaims = Digest{}, reconcile.Claims{} }

// setAnchor applies an answer to a query that was sent at sentAt. The witness read its clock after that.
func (w *stream) setAnchor(sentAt time.Duration, answer *Answer) {
	origin := sentAt - time.Duration(answer.Proof.GetSlot())*SlotDuration - answer.Elapsed
	if !w.isAnchored || w.run != answer.Proof.Run {
		w.dropAnchor()
	} else {
		origin = max(origin, w.origin-(sentAt-w.anchoredAt).Abs()/driftDivisor)
	}
	w.isAnchored, w.run, w.origin, w.anchoredAt = true, answer.Proof.Run, origin, sentAt
	// Only a witness that has moved its clock back makes an earlier proof lie in the future.
	if newest := w.getNewestProof(); newest.Checkpoint != nil &&
		newest.GetSlot() > answer.Proof.GetSlot()+int(MaxCurrentAge/SlotDuration) {
		w.satisfied, w.pending = Proof{}, nil
	}
}

// getIssueTime returns the local time at which the last slot of proof began, or wire.Past for the zero value.
func (w *stream) getIssueTime(proof Proof) time.Duration {
	if proof.Checkpoint == nil {
		return wire.Past
	}
	return w.origin + time.Duration(proof.GetSlot())*SlotDuration
}

func (w *stream) getNewestProof() Proof {
	if len(w.pending) > 0 {
		return w.pending[len(w.pending)-1].Proof
	}
	return w.satisfied
}

// findProof returns the verified proof that isMatch selects, or nil.
func (w *stream) findProof(isMatch func(Proof) bool) *Proof {
	for index := len(w.pending) - 1; index >= 0; index-- {
		if isMatch(w.pending[index].Proof) {
			return &w.pending[index].Proof
		}
	}
	if w.satisfied.Checkpoint != nil && isMatch(w.satisfied) {
		return &w.satisfied
	}
	return nil
}

// verifyProof checks the hash chain of proof, and its signature by certificate unless w has the checkpoint.
func (s *Service) verifyProof(w *stream, certificate *record.Certificate, proof Proof) bool {
	known := w.findProof(func(p Proof) bool { return p.hasCheckpoint(proof.Checkpoint) })
	if known != nil && certificate == w.certificate {
		return known.isExtendedBy(proof.TickCount, proof.Value)
	}
	return proof.Witness == GetWitnessID(certificate) &&
		s.verifySignature(certificate, checkpointContext, proof.encodeContent(), proof.Signature[:]) &&
		Proof{proof.Checkpoint, 0, proof.ChainEnd}.isExtendedBy(proof.TickCount, proof.Value)
}

func (s *Service) verifySignature(certificate *record.Certificate, context string, content, signature []byte) bool {
	message := buildSignedMessage(context, s.config.Chain.Chain().NetworkID(), content)
	return len(signature) > 0 && s.config.VerifySignature(certificate.DeviceKey[:], message, signature)
}

// addProof records a verified proof of the anchored run.
func (s *Service) addProof(now time.Duration, w *stream, proof Proof) {
	known, newest := w.findProof(func(p Proof) bool { return p.hasCheckpoint(proof.Checkpoint) }), w.getNewestProof()
	switch {
	case known != nil && proof.TickCount > known.TickCount:
		known.TickCount, known.Value = proof.TickCount, proof.Value
		if known == &w.satisfied && s.hasLostHeaders(known.Checkpoint, w.residual) {
			if len(w.pending) == 0 {
				w.pending = []pendingProof{{Proof: *known, receivedAt: now, progressAt: now}}
			}
			w.satisfied = Proof{}
		} else if known == &w.satisfied {
			_, isExact := s.countDeficit(known.Checkpoint, w.residual)
			s.acceptProof(now, w, *known, isExact)
		}
	case known == nil && (newest.Checkpoint == nil || proof.Slot > newest.GetSlot()):
		s.nameCoveredOrders(now, w, proof.Checkpoint)
		// A feeder that delays a proof must not gain the whole allowance for its orders on top of that.
		delay := now - w.getIssueTime(Proof{Checkpoint: proof.Checkpoint}) - relayAllowance - s.estimateRoundTrip()
		pending := pendingProof{Proof: proof, receivedAt: now, progressAt: now - min(max(delay, 0), deliveryAllowance/2)}
		w.pending = append(w.pending[:min(len(w.pending), maxPendingCount-1)], pending)
	}
	s.wakeAt(now)
}

// evaluateStream accepts the newest pending proof that is satisfied, and notes the progress of the later ones.
func (s *Service) evaluateStream(now time.Duration, w *stream) {
	s.learnResidual(w)
	for index := len(w.pending) - 1; index >= 0; index-- {
		p := &w.pending[index]
		deficit, isExact := s.countDeficit(p.Checkpoint, w.residual)
		if deficit == 0 {
			s.acceptProof(now, w, p.Proof, isExact)
			w.pending, w.visit.rounds = slices.Delete(w.pending, 0, index+1), rounds{}
			return
		}
		if p.initialDeficit == 0 {
			p.initialDeficit, p.deficit = deficit, deficit
		} else if deficit < p.deficit {
			p.deficit, p.progressAt = deficit, now
		}
	}
}

// learnResidual takes a difference for permanent once reconciliation has compared the very set that the newest
// proof covers with the witness itself, and has left nothing to fetch.
func (s *Service) learnResidual(w *stream) {
	if len(w.pending) == 0 || w.Link == nil || !witness.IsSameDevice(w.Link.Certificate(), w.certificate) {
		return
	}
	c := w.getNewestProof().Checkpoint
	if s.config.Reconciler.HasReconciled(w.Link, c.Digest.Count, c.NewestIssuedAt) && len(s.listMissingPrefixes(c)) == 0 {
		if surplus := s.computeSurplus(c); !s.isExplainedSurplus(c, surplus, w.residual) {
			w.residual = surplus
		}
		w.residualClaims = s.config.Reconciler.GetClaims(w.Link)
	}
}

// ListResidualClaims returns the claims of the configured witnesses whose proofs count only with a residual.
func (s *Service) ListResidualClaims() (claims []*reconcile.Claims) {
	for _, w := range s.streams {
		if !s.directory.usesNeighbors {
			claims = append(claims, &w.residualClaims)
		}
	}
	return claims
}

// acceptProof counts a satisfied proof as evidence, and passes it on.
func (s *Service) acceptProof(now time.Duration, w *stream, proof Proof, isExact bool) {
	if w.satisfied = proof; isExact {
		w.forgetResidual()
	}
	issuedAt := min(w.getIssueTime(proof), now)
	if issuedAt >= s.latest.issuedAt {
		s.latest = evidence{
			w.certificate, issuedAt, w.anchoredAt, isExact && proof.NewestIssuedAt == s.config.OrderSet.NewestIssuedAt(),
		}
	}
	s.relayProof(now, proof, issuedAt)
}
