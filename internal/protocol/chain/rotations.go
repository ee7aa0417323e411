package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// typicalRotationSize is a rotation that seals 30 days of ordinary traffic. It sizes timers and reservations.
	typicalRotationSize = 1536
	// maxSharingAnswers bounds how much links that never answer can lengthen the wait for the next one.
	maxSharingAnswers = 4
	// maxDuplicateAnswers bounds the decoding work that a link can cause without progress.
	maxDuplicateAnswers = 4
)

// getCommitted returns the chain that this peer can no longer abandon.
func (s *Synchronizer) getCommitted() *record.Chain { return cmp.Or(s.saving, s.chain) }

// getTip returns the longest verified chain.
func (s *Synchronizer) getTip() *record.Chain { return cmp.Or(s.staged, s.saving, s.chain) }

// isUnproven reports whether fetching from the link could still extend the chain or reveal a new fork.
func (s *Synchronizer) isUnproven(state *linkState) bool {
	if state.isStuck || state.head.isIn(s.getTip()) {
		return false
	}
	return state.head.Generation > s.getCommitted().Generation() || s.forks.isNews(state.head.Generation)
}

// requestRotations asks one link at a time, and adds another whenever an answer is late. A link that
// never answers is never asked again, and every other request goes to the oldest link, so that reconnecting gains little.
// The rest go to the link that was heard last, which is the most likely to be up.
func (s *Synchronizer) requestRotations() {
	rank := (*link.Link).OpenedAt
	if s.lateRequestCount%2 == 1 {
		rank = func(l *link.Link) time.Duration { return -l.LastHeard() }
	}
	var next *link.Link
	for l, state := range s.active.All() {
		if state.isRequested || !l.IsOpen() || !s.isUnproven(state) {
			continue
		}
		if !s.scheduleRotation(l, state) && (next == nil || rank(l) < rank(next)) {
			next = l
		}
	}
	if next == nil {
		return
	}
	if s.now >= s.nextFetchAt || s.now >= computeSilentAt(s.fetchSource, s.fetchedAt) {
		s.sendRotationRequest(next, s.links.Get(next))
	}
	s.scheduleAt(min(s.nextFetchAt, computeSilentAt(s.fetchSource, s.fetchedAt)))
}

func (s *Synchronizer) sendRotationRequest(l *link.Link, state *linkState) {
	if state.isHeadQueried = state.head.isIn(s.getTip()); state.isHeadQueried {
		state.nextGeneration = s.getTip().Generation() + 1
	} else if state.stepBack == 0 {
		state.nextGeneration = max(2, min(state.head.Generation, s.getTip().Generation()+1))
	}
	first := state.nextGeneration
	body := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(first)), uint64(s.getResponseSize()))
	s.sendExchange(l, link.Message{Kind: KindRotationRequest, Priority: link.PriorityControl, Body: body, Copies: 1})
	missingCount := int(state.head.Generation-min(first, state.head.Generation)) + 1
	expectedSize := max(typicalRotationSize, min(missingCount*typicalRotationSize, s.getResponseSize()))
	s.config.ReserveDownlink(2 * typicalRotationSize)
	s.fetchedAt = s.now
	s.lateRequestCount++ // all their answers may be sharing the downlink
	state.isRequested, s.fetchSource, s.nextFetchAt = true, l, s.now+s.estimateResponseTime(l, min(s.lateRequestCount, maxSharingAnswers)*expectedSize)
}

// serveRotations answers a request. Rotations that the link has not had yet are free of its budget.
func (s *Synchronizer) serveRotations(l *link.Link, state *linkState, body []byte) error {
	reader := wire.NewReader(body)
	first, sizeLimit := uint32(reader.Count(record.MaxGeneration)), min(reader.Uvarint(), maxResponseSize)
	if first < 2 {
		reader.Fail()
	}
	if err := reader.Err(); err != nil {
		return err
	}
	isRepeated := first <= state.servedGeneration
	if isRepeated && state.servingBudget.Available(s.now) <= 0 {
		return nil
	}
	var response []byte
	next := first
	for ; next <= s.chain.Generation(); next++ {
		encoded := s.chain.At(next).Encode()
		if next > first && uint64(len(response)+len(encoded)) > sizeLimit {
			break
		}
		response = wire.AppendLengthPrefixed(response, encoded)
	}
	if first > s.chain.Generation() {
		s.headQueries.Put(l, state)
		s.scheduleAt(s.now)
	}
	l.RecordRequest()
	priority := link.PriorityOrder
	if len(response) > maxUnpacedSize {
		priority = link.PriorityBody
	}
	if isRepeated {
		state.servingBudget.Charge(s.now, float64(len(response)))
		priority = link.PriorityCatchUp
	}
	state.servedGeneration = max(state.servedGeneration, min(next-1, s.chain.Generation()))
	if !isRepeated && next > s.chain.Generation() && l.GetRemoteAccess().IsSlow() {
		s.sendNewestSealPages(l)
	}
	s.sendExchange(l, link.Message{Kind: KindRotations, Priority: priority, Body: response})
	return nil
}

// handleRotations processes the answer to this peer's request. Anything else costs no signature check.
func (s *Synchronizer) handleRotations(l *link.Link, state *linkState, body []byte) error {
	if !state.isRequested {
		return nil
	}
	isHeadConfirmed := len(body) == 0 && state.isHeadQueried
	state.isRequested, state.isStuck, s.lateRequestCount = false, len(body) == 0 && !isHeadConfirmed, 0
	if isHeadConfirmed {
		state.headStatedAt = s.now
	}
	if s.fetchSource == l {
		s.nextFetchAt = s.now
	}
	previousTip := s.getTip()
	err := s.applyRotations(l, state, wire.NewReader(body))
	if state.nextGeneration > state.head.Generation && !state.head.isIn(s.getTip()) {
		state.isStuck = true // its rotations do not lead to the head that it claims
	}
	if s.staged != nil && s.staged.Generation() > previousTip.Generation() {
		s.extendBlockedTimeout(state)
		s.commitAt, s.supplier = s.now, l
		if s.isUnproven(state) {
			s.sendRotationRequest(l, state)
			s.commitAt = s.nextFetchAt + minComparisonDuration
		}
	}
	return err
}

func (s *Synchronizer) applyRotations(l *link.Link, state *linkState, reader *wire.Reader) error {
	for reader.Len() > 0 {
		encoded := reader.LengthPrefixed()
		if err := reader.Err(); err != nil {
			return err
		}
		rotation, err := record.DecodeRotation(s.chain.NetworkID(), encoded)
		if err == nil && rotation.Number < state.nextGeneration { // a duplicate of an earlier answer
			state.duplicateCount++
			state.isRequested, state.isStuck = state.duplicateCount <= maxDuplicateAnswers, state.duplicateCount > maxDuplicateAnswers
			return nil
		}
		if err == nil {
			err = s.applyRotation(rotation, s.config.VerifySignature, l.Certificate().Name)
		}
		switch {
		case errors.Is(err, record.ErrWrongParent) && rotation.Number > 2 && state.stepBack < record.MaxGeneration:
			// The branches diverge earlier.
			state.stepBack = max(1, 2*state.stepBack)
			state.nextGeneration = rotation.Number - min(state.stepBack, rotation.Number-2)
			return nil
		case err != nil:
			state.isStuck = true
			return err
		}
		state.nextGeneration = rotation.Number + 1
	}
	return nil
}

// applyRotation stages rotation if it extends the tip, and records a fork if it validly contradicts it.
// It returns nil for a rotation that is already known. It does not retain rotation.
func (s *Synchronizer) applyRotation(rotation *record.SignedRotation, verify record.SignatureVerifier, source string) error {
	tip := s.getTip()
	if rotation.Number <= tip.Generation() {
		if tip.Contains(rotation.Number, rotation.Hash()) {
			return nil
		}
		return s.examineFork(rotation, verify, source)
	}
	if s.forks.isUndecided() && rotation.Number >= s.forks.alarm.Generation {
		return s.forks.alarm.toError()
	}
	if _, err := tip.ExtendDecoded(rotation, verify); err != nil {
		return err
	}
	extended, err := tip.Extend(s.config.Intern(rotation.Encode()), skipSignature)
	if err == nil {
		s.staged = extended
	}
	return err
}

// commitStaged saves the staged chain once no competing branch is expected. Waiting for the source to
// finish makes a long catch-up one write.
func (s *Synchronizer) commitStaged() {
	switch {
	case s.staged == nil || s.saving != nil || s.comparison.isActive:
	case s.now < s.commitAt:
		s.scheduleAt(s.commitAt)
	default:
		s.saveChain(s.staged)
	}
	// A peer whose disk has failed must still relay the orders of the new generation. It delivers none: see IsChainUnsaved.
	if s.saving != nil && s.saver.failure != nil && !s.isLeavingBranch() {
		s.adoptSavedChain()
	}
}

func (s *Synchronizer) saveChain(chain *record.Chain) {
	s.saving, s.staged = chain, nil
	s.saveUpgradeState()
	s.saver.add(save{name: chainStateName, encode: func() []byte { return s.config.Intern(chain.Encode()) }, onSaved: func() {
		if s.saving == chain {
			s.adoptSavedChain()
		} else { // It was announced as unsaved.
			s.announceHead()
		}
	}})
}

// adoptSavedChain puts the chain whose write has ended into use.
func (s *Synchronizer) adoptSavedChain() {
	isOtherBranch, forkGeneration := s.isLeavingBranch(), s.findForkGeneration()
	s.chain, s.saving = s.saving, nil
	s.invalidateUnsealedOrders()
	if isOtherBranch { // neighbors would ban this peer for orders that the abandoned branch signed
		s.reports.deleteFunc(func(heldReport) bool { return true })
	}
	s.config.Logger.Info("administrator generation changed", "generation", s.chain.Generation(), "head_hash", s.chain.HeadHash())
	s.endAmendments(forkGeneration)
	s.restoreAmendments()
	s.activateAllLinks()
	for l, state := range s.links.All() {
		// A link never learns of another branch: its head cannot move back, and the remote peer
		// would check this peer's earlier offers against the new branch.
		if isOtherBranch {
			l.Close(link.ReasonChain)
		}
		state.noteClaim(s.now)
		s.resetPageSource(state)
	}
	s.announceHead()
	s.createSets(nil)
	s.applyRevocations(s.amendments.current)
	s.applyEarlyPages()
	s.unknownPeers.noteChainChange(s.now)
	s.recheckCertificates()
	s.config.OnChainChanged(s.now)
}

// loadChain continues from the saved chain, unless enrollment has since installed an extension of it.
func (s *Synchronizer) loadChain() {
	s.chain = s.config.Chain
	encoded := s.config.State[chainStateName]
	if len(encoded) == 0 {
		return
	}
	saved, err := record.DecodeChain(encoded, skipSignature)
	switch {
	case err != nil || saved.NetworkID() != s.chain.NetworkID():
		s.config.Logger.Error("saved chain is unusable; rotations will be fetched again", "error", cmp.Or(err, record.ErrWrongNetwork))
	case !s.chain.Contains(saved.Generation(), saved.HeadHash()):
		s.chain = saved
	}
}
