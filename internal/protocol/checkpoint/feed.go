package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// The strides of hubs, of other peers, and of those that are metered or slow. Each divides the next.
	hubStride     = 1
	defaultStride = 2
	sparseStride  = 6
	// relayAllowance is the time that a proof may need through the overlay, apart from the last hop.
	relayAllowance = 1200 * time.Millisecond
	// quickRoundCount rounds of questions follow each other after one timeout. Then the rounds back off.
	quickRoundCount = 5
	// unservedRoundCount rounds of requests, the last of them just sent, mean that the neighbors have no proof.
	unservedRoundCount = 4
	// maxRoundTrip bounds the round trip that neighbors can feign by delaying their acknowledgements.
	maxRoundTrip = 4 * time.Second
)

// feed is a peer's subscription to the proofs that one neighbor relays.
type feed struct {
	// link is nil while the peer has no subscription.
	link *link.Link
	// stride and isReliable are what the peer has subscribed to. isOutdated means that it must subscribe again.
	stride                 int
	isReliable, isOutdated bool
	// source, heldTag and relayedAt describe the newest proof that a neighbor has brought.
	source    *stream
	heldTag   uint32
	relayedAt time.Duration
	rounds    rounds
}

// rounds is the retry state of a question.
type rounds struct {
	count             int
	startedAt, nextAt time.Duration
	// isRefused means that a recovering witness has replied.
	isRefused bool
}

// startRound reports whether the next round of r is due, and counts it. The pauses after the quick rounds follow the
// time that has passed. They may be long, since the subscription announces the return of a witness.
func (s *Service) startRound(now time.Duration, r *rounds, timeout time.Duration) bool {
	if r.count == 0 {
		r.startedAt = now
	} else if !s.isDue(now, r.nextAt) {
		return false
	}
	if r.count++; r.count >= quickRoundCount {
		pause, isQuery := now-r.startedAt, r == &s.polling.rounds || r == &s.polling.crossCheckRounds
		switch {
		case r.isRefused, !s.isQuiet && isQuery && pause < MaxCurrentAge/2: // A deadline may depend on the answer.
			pause = min(pause/6, time.Minute)
		case pause < time.Minute:
			pause /= 2
		case s.config.Endpoint.GetAccessEstimate().IsMetered:
			pause *= 2
		}
		timeout = wire.AddJitter(s.config.Random, max(timeout, min(pause, s.getMaxPause())))
	}
	if s.isCongested(now) {
		timeout = max(timeout, s.getInterval()/2)
	}
	r.nextAt = now + timeout
	s.wakeAt(r.nextAt)
	return true
}

// getMaxPause returns the longest pause between rounds, which is also the interval of audits.
func (s *Service) getMaxPause() time.Duration {
	switch access := s.config.Endpoint.GetAccessEstimate(); {
	case access.IsMetered || access.IsSlow():
		return 30 * time.Minute
	case access.IsHub:
		return time.Minute
	}
	return 10 * time.Minute
}

// getStride returns the stride that this peer subscribes to.
// Behind NAT, bytes usually cost money, so it is sparse between bursts.
func (s *Service) getStride() int {
	access := s.config.Endpoint.GetAccessEstimate()
	if s.isQuiet && !access.IsPublic && !s.feed.isReliable {
		return sparseStride
	} else if s.isAlert {
		return min(selectStride(access), defaultStride)
	}
	return selectStride(access)
}

func selectStride(access link.AccessEstimate) int {
	switch {
	case access.IsMetered || access.IsSlow():
		return sparseStride
	case access.IsHub:
		return hubStride
	}
	return defaultStride
}

func (s *Service) getInterval() time.Duration { return time.Duration(s.getStride()) * SlotDuration }

// estimateRoundTrip returns the shortest current round trip of a few links, within a factor of two of that to a witness.
func (s *Service) estimateRoundTrip() time.Duration {
	const maxSampleCount, initialRoundTrip = 12, time.Second
	roundTrip, sampleCount := maxRoundTrip, 0
	if s.polling.roundTrip > 0 && !s.config.Endpoint.IsDownlinkBusy() {
		roundTrip = min(roundTrip, 2*s.polling.roundTrip)
	}
	for l := range s.config.Endpoint.Links() {
		roundTrip = min(roundTrip, l.RoundTrip())
		if sampleCount++; sampleCount == maxSampleCount {
			break
		}
	}
	if sampleCount == 0 {
		return min(roundTrip, initialRoundTrip)
	}
	return min(max(roundTrip, s.polling.roundTrip/2), maxRoundTrip)
}

// getTimeout returns the time after which an exchange of byteCount bytes counts as lost.
func (s *Service) getTimeout(byteCount int) time.Duration {
	access := s.config.Endpoint.GetAccessEstimate()
	return 200*time.Millisecond + s.estimateRoundTrip()*5/4 + min(access.Uplink, access.Downlink).ComputeTransmitTime(byteCount)
}

// isCongested reports whether orders fill a slow downlink. Proofs are then late, and questions would delay the orders.
func (s *Service) isCongested(now time.Duration) bool {
	return s.config.Endpoint.GetAccessEstimate().IsSlow() &&
		(s.hasAcceptedSince(now-s.getInterval()) || s.config.Endpoint.IsDownlinkBusy() && s.escapeState.bodyPrefix != 0)
}

// getOverdueAge returns the age of the newest relayed proof at which a peer asks for another. With short strides
// it is cheaper to wait for the next tick than to ask for a lost one.
func (s *Service) getOverdueAge(now time.Duration) time.Duration {
	stride := s.getStride()
	if s.feed.link != nil { // No peer relays more often than it receives.
		stride = max(stride, selectStride(s.feed.link.GetRemoteAccess()))
	}
	age := time.Duration(stride)*SlotDuration + relayAllowance + s.estimateRoundTrip()
	if stride == defaultStride && !s.feed.isReliable {
		age += s.getInterval()
	} else if s.isCongested(now) {
		age += s.getInterval() / 2
	}
	return age
}

// isUnserved reports whether the neighbors have been asked for a proof in vain.
func (s *Service) isUnserved() bool { return s.feed.rounds.count >= unservedRoundCount }

// askNeighbors asks more and more neighbors while none has brought a recent proof.
func (s *Service) askNeighbors(now time.Duration) {
	const exchangeBytes = 200
	f := &s.feed
	if f.link != nil && (f.isOutdated || f.stride != s.getStride() || f.isReliable != s.isFeeder()) {
		s.subscribe(now, f.link)
	}
	if f.link != nil && !s.isDue(now, f.relayedAt+s.getOverdueAge(now)) {
		f.rounds = rounds{}
		return
	}
	canVerify := slices.ContainsFunc(s.streams, func(w *stream) bool {
		return w.isAnchored || w.certificate != nil && s.polling.rounds.count > quickRoundCount
	})
	if !canVerify || s.config.Overlay.NeighborCount() == 0 {
		f.rounds = rounds{}
		return
	}
	if !s.startRound(now, &f.rounds, max(s.getTimeout(exchangeBytes), s.getRepeatTimeout(now))) {
		return
	}
	if !s.isQuiet && f.rounds.count <= quickRoundCount && !s.isRepeatRound(now) {
		s.expectNotices(now, 0)
	}
	count := 1
	if f.rounds.count <= quickRoundCount && !s.isCongested(now) {
		count = [quickRoundCount]int{1, 1, 3, 4, 4}[f.rounds.count-1]
	} else if s.isWitnessAlive(now) {
		count = 2
	}
	for _, l := range s.selectNeighbors(count, &f.rounds) {
		if f.link == nil && f.rounds.count > quickRoundCount && !s.isWitnessAlive(now) {
			s.subscribe(now, l)
		} else {
			s.requestProof(now, l)
		}
	}
}

// selectNeighbors returns the feeder in the first rounds, and those neighbors that were asked longest ago.
func (s *Service) selectNeighbors(count int, r *rounds) []*link.Link {
	type choice struct {
		link    *link.Link
		askedAt time.Duration
		score   float64
	}
	f, choices := &s.feed, []choice{}
	for l := range s.config.Endpoint.Links() {
		if !s.config.Overlay.IsNeighbor(l) {
			continue
		}
		c := choice{l, r.startedAt - 1, s.config.Random.Float64() + s.config.Transfer.GetOfferRate(l)}
		remote := l.GetRemoteAccess()
		for _, isBetter := range []bool{
			remote.IsRelay, remote.IsRelay && l.IsResponsive(), remote.IsRelay && remote.IsPublic, remote.IsHub,
		} {
			if isBetter {
				c.score++
			}
		}
		// A feeder that pays for its bytes is asked second, so that another relieves it.
		if l == f.link && f.rounds.count < unservedRoundCount && (f.rounds.count > 1 || remote.IsRelay && remote.IsPublic) {
			c.askedAt = wire.Past
		} else if n := s.neighbors.Get(l); n != nil {
			c.askedAt = max(c.askedAt, n.askedAt)
		}
		choices = append(choices, c)
	}
	slices.SortFunc(choices, func(a, b choice) int {
		return cmp.Or(cmp.Compare(a.askedAt, b.askedAt), cmp.Compare(b.score, a.score))
	})
	selected := make([]*link.Link, min(count, len(choices)))
	for index := range selected {
		selected[index] = choices[index].link
	}
	return selected
}

// buildRequest returns the next request for l. That for the feeder repeats the subscription.
func (s *Service) buildRequest(now time.Duration, l *link.Link, isAccepted func(*stream) bool) Request {
	f, n := &s.feed, s.getNeighbor(l)
	n.askedAt = now
	n.version++
	request := Request{Version: n.version, Age: now - f.relayedAt, HeldTag: f.heldTag}
	if l == f.link {
		request.Stride, request.IsReliable = f.stride, f.isReliable
	}
	for _, w := range s.streams {
		if w.certificate != nil && isAccepted(w) {
			request.Witnesses = append(request.Witnesses, GetWitnessID(w.certificate))
		}
	}
	return request
}

// requestProof asks l for one proof that is newer than the latest relayed one.
func (s *Service) requestProof(now time.Duration, l *link.Link) {
	if !s.requestRepeat(now, l) {
		sendRequest(now, l, s.buildRequest(now, l, s.isCredible))
	}
}

func sendRequest(now time.Duration, l *link.Link, request Request) {
	l.Send(link.Message{
		Kind: KindRequest, Priority: link.PriorityOrder, Body: request.Encode(), Unacknowledged: true, ExpiresAt: now + requestLifetime,
	})
}

// subscribe makes l the feeder.
func (s *Service) subscribe(now time.Duration, l *link.Link) {
	f := &s.feed
	old := f.link
	f.link, f.isOutdated, f.isReliable = l, false, s.isFeeder()
	f.stride = s.getStride()
	for _, target := range slices.Compact([]*link.Link{old, l}) {
		if target == nil {
			continue
		}
		request := s.buildRequest(now, target, s.isCredible)
		if request.Age = 0; target != l {
			request.Witnesses = nil
		}
		target.CancelKind(KindRequest, link.MaxMessageSize)
		target.Send(link.Message{Kind: KindRequest, Priority: link.PriorityOrder, Body: request.Encode()})
	}
}

// handleRelayed processes a proof or a tick.
// An invalid one causes no ban: its sender may follow another witness with the same ID.
func (s *Service) handleRelayed(now time.Duration, l *link.Link, n *neighbor, kind wire.Kind, body []byte) error {
	if l != s.feed.link && now > n.askedAt+MaxCurrentAge {
		l.ChargeWaste(len(body))
		return nil
	}
	resolve := s.resolveProof
	if kind == KindTick {
		resolve = s.resolveTick
	}
	w, proof, err := resolve(body)
	if w == nil {
		l.ChargeWaste(len(body))
		return err
	}
	if !w.isAnchored || w.run != proof.Run || w.getIssueTime(proof) > now+SlotDuration/2 {
		s.scheduleHintedQuery(now, w, s.getInterval())
		return nil
	}
	s.addProof(now, w, proof)
	f, issuedAt := &s.feed, min(w.getIssueTime(proof), now)
	isServed := f.link != nil && now < f.relayedAt+s.getOverdueAge(now)
	if issuedAt <= f.relayedAt || s.isDiscredited(w) || l != f.link && isServed {
		return nil
	}
	f.source, f.heldTag, f.relayedAt = w, proof.GetTag(), issuedAt
	if now >= issuedAt+s.getOverdueAge(now) {
		return nil
	}
	if s.config.Overlay.HandleProofRelayed(now, l); l != f.link {
		s.subscribe(now, l)
		s.config.Overlay.EndTrial(now, l)
	}
	return nil
}

// resolveProof returns the stream of the witness that has signed the proof in body, or nil. A device with
// several addresses has several streams, of which an anchored one is preferred.
func (s *Service) resolveProof(body []byte) (*stream, Proof, error) {
	proof, err := DecodeProof(body)
	if err != nil {
		return nil, Proof{}, err
	}
	for _, isAnchored := range []bool{true, false} {
		for _, w := range s.streams {
			if w.certificate != nil && isAnchored == (w.isAnchored && w.run == proof.Run) && s.verifyProof(w, w.certificate, proof) {
				return w, proof, nil
			}
		}
	}
	return nil, Proof{}, nil
}

// resolveTick returns the stream whose checkpoint the tick in body extends, or nil.
func (s *Service) resolveTick(body []byte) (*stream, Proof, error) {
	tick, err := DecodeTick(body)
	if err != nil {
		return nil, Proof{}, err
	}
	isExtended := func(p Proof) bool { return p.GetTick().Tag == tick.Tag && p.isExtendedBy(tick.TickCount, tick.Value) }
	for _, w := range s.streams {
		if known := w.findProof(isExtended); known != nil {
			return w, Proof{known.Checkpoint, tick.TickCount, tick.Value}, nil
		}
	}
	return nil, Proof{}, nil
}
