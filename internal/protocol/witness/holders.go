package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

func (s *Service) askHolders(now time.Duration, jobs []*job) {
	startedAt, isUrgent := jobs[0].startedAt, false
	unconfirmedSince := now
	for _, j := range jobs {
		if !isUrgent && !s.summarizeJob(j).IsConfirmed {
			isUrgent, unconfirmedSince = true, j.startedAt
		}
	}
	lacksRecord := func(w *contact) bool {
		return slices.ContainsFunc(jobs, func(j *job) bool {
			h := j.findHolder(w.key)
			return j.client == nil && (h == nil || h.level == levelNone || isUrgent && h.level == levelStored)
		})
	}
	d := demand{count: requiredHolderCount, progressAt: startedAt, maxRetryDelay: 10 * time.Minute, isEligible: lacksRecord}
	if isUrgent {
		d.maxRetryDelay = 15 * time.Second
		if s.config.Endpoint.GetAccessEstimate().IsRelay { // A third handshake hides the loss of one.
			d.count++
		}
	}
	uplink := float64(s.config.Endpoint.GetAccessEstimate().Uplink)
	s.confirmations.budget.SetLimits(now, wire.NewBudget(uplink*confirmationUplinkShare, uplink))
	s.confirmations.chargedLinks = nil
	witnesses := s.acquireWitnesses(now, d)
	for _, w := range witnesses {
		w.keptUntil = now + linkRetention
	}
	neighbors := s.selectNeighbors(now, unconfirmedSince)
	for _, isBackground := range []bool{false, true} { // New records get the budget first.
		for _, j := range jobs {
			if isBackground == (j.isRestored && j.waiterCount == 0) {
				s.askAboutJob(now, j, witnesses, neighbors)
				s.seekOtherHolders(now, j)
			}
		}
	}
}

// seekOtherHolders opens further links while too few peers have a new publication, because its neighbors may be
// hostile and its witnesses dead. Each new neighbor is offered the order.
func (s *Service) seekOtherHolders(now time.Duration, j *job) {
	if !j.isPublication || now > j.startedAt+holderSearchDuration || s.summarizeJob(j).HolderCount >= requiredHolderCount {
		return
	}
	transmitTime := s.config.Endpoint.GetAccessEstimate().Uplink.ComputeTransmitTime(escalationBytes + transferFactor*j.size)
	if searchAt := j.startedAt + confirmationTimeout/2 + transmitTime; now < searchAt {
		s.wakeAt(searchAt)
	} else {
		s.config.Overlay.StartTrials(now)
		s.wakeAt(now + time.Second)
	}
}

// selectNeighbors returns the neighbors that should have an order first.
func (s *Service) selectNeighbors(now, startedAt time.Duration) (neighbors []*link.Link) {
	for l := range s.config.Endpoint.Links() {
		if s.config.Overlay.IsNeighbor(l) && l.IsResponsive() {
			neighbors = append(neighbors, l)
		}
	}
	estimateDelay := func(l *link.Link) time.Duration {
		return l.RoundTrip() + l.GetRemoteAccess().Downlink.ComputeTransmitTime(record.MaxPayloadSize)
	}
	slices.SortStableFunc(neighbors, func(a, b *link.Link) int { return int((estimateDelay(a) - estimateDelay(b)).Milliseconds()) })
	return neighbors[:s.escalate(now, startedAt, requiredHolderCount+1, min(len(neighbors), maxAskedNeighborCount))]
}

func (s *Service) askAboutJob(now time.Duration, j *job, witnesses []*contact, neighbors []*link.Link) {
	var links []*link.Link
	if j.client == nil {
		for _, w := range witnesses {
			links = append(links, w.Link)
		}
	}
	isConfirmed := s.summarizeJob(j).IsConfirmed
	if !isConfirmed {
		j.forgetHolders(wire.Past)
	}
	for _, l := range neighbors {
		if !isConfirmed && l != j.client && !slices.Contains(links, l) {
			links = append(links, l)
		}
	}
	// A peer on a spur reaches only its gateway, and one whose neighbors are hostile only its witnesses.
	forwardAt := max(j.progressAt, j.calledAt) + confirmationTimeout/2
	needsForward := !isConfirmed && j.client == nil && (len(links) < requiredHolderCount || now >= forwardAt)
	if !isConfirmed && now < forwardAt {
		s.wakeAt(forwardAt)
	}
	for _, l := range links {
		isWitness := s.contacts.findByLink(l) != nil
		if j.wasRequested || l.GetRemoteAccess().IsRelay || isWitness && !s.contacts.usesNeighbors() {
			s.askHolder(now, j, l, needsForward && isWitness)
		}
	}
}

// askHolder asks the remote end of l about j, once, and offers it the order if it has not confirmed within a few round trips.
func (s *Service) askHolder(now time.Duration, j *job, l *link.Link, needsForward bool) {
	h := j.findHolder(l.Certificate().LinkKey)
	if h == nil {
		j.holders = slices.DeleteFunc(j.holders, func(h *holder) bool { return h.level == levelNone && (h.link == nil || !h.link.IsOpen()) })
		h = &holder{key: l.Certificate().LinkKey}
		j.holders = append(j.holders, h)
	}
	h.isWitness = s.contacts.findByLink(l) != nil
	if h.link != l && (h.level == levelNone || needsForward) || needsForward && !h.needsForward {
		if !s.takeBudget(now, l) {
			return
		}
		s.send(l, link.Message{Kind: KindStorageRequest, Body: append(j.id[:], wire.EncodeFlags(needsForward, h.isWitness && j.client == nil))})
		uploadTime := s.config.Endpoint.GetAccessEstimate().Uplink.ComputeTransmitTime(j.size)
		h.offerInterval = 2*l.RoundTrip() + requiredHolderCount*uploadTime
		h.link, h.needsForward, h.updatedAt, h.offerAt = l, needsForward, now, now+h.offerInterval
		if j.isRestored && s.config.Overlay.IsNeighbor(l) {
			h.offerAt = now
		}
	}
	if h.level == levelNone && slices.Contains(j.watchedLinks, l) {
		s.replaceSilentLink(now, h)
	}
	if h.level != levelNone || !s.config.OrderSet.Contains(record.OrderID(j.id)) {
		return
	}
	if now >= h.offerAt {
		if !s.takeBudget(now, l) {
			return
		}
		s.config.Offer(now, l, record.OrderID(j.id))
		h.offerInterval = min(max(2*h.offerInterval, l.GetEstimate().Timeout), maxOfferInterval)
		h.offerAt = now + h.offerInterval
	}
	s.wakeAt(h.offerAt)
}

// replaceSilentLink closes the link of a witness that leaves a repeated request unanswered. The second release ignores
// it on a link on which it still seeks a further holder, but answers on a new one.
func (s *Service) replaceSilentLink(now time.Duration, h *holder) {
	const timeoutCount = 4
	if closeAt := h.updatedAt + max(minEscalationDelay, timeoutCount*h.link.GetEstimate().Timeout); now < closeAt {
		s.wakeAt(closeAt)
	} else {
		h.link.Close(link.ReasonFinished)
	}
}

// takeBudget reports whether one more request or offer, with its copy, may be sent on l. If not, it sets the timer.
func (s *Service) takeBudget(now time.Duration, l *link.Link) bool {
	c, size := &s.confirmations, len(record.Hash{})
	if c.budget.Available(now) < 0 {
		s.wakeAt(c.budget.ReadyAt(now, 1))
		return false
	}
	if !slices.Contains(c.chargedLinks, l) {
		c.chargedLinks, size = append(c.chargedLinks, l), l.ComputeWireSize(size)
	}
	c.budget.Charge(now, float64(2*size))
	return true
}

func (s *Service) handleStored(now time.Duration, l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	id, level := readStorageMessage(reader)
	var successors []uint64
	for reader.Len() > 0 && len(successors) < maxNamedSuccessorCount {
		successors = append(successors, reader.Uint64())
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	for _, j := range s.confirmations.jobsByPrefix[record.OrderID(id).Prefix()] {
		if j.id != id {
			continue
		}
		h := j.findHolder(l.Certificate().LinkKey)
		if h == nil || min(storageLevel(level), h.getMaxLevel()) <= h.level {
			continue
		}
		if !s.summarizeJob(j).IsConfirmed { // The holders must have the record at one time.
			j.forgetHolders(h.updatedAt - confirmationTimeout)
		}
		s.config.OnStored(l, record.OrderID(id).Prefix())
		h.level, h.updatedAt = min(storageLevel(level), h.getMaxLevel()), now
		j.recordProgress(now, h)
		s.confirmations.answeredAt = now
		if h.isWitness {
			h.successors = successors
		}
		if len(h.successors) > 0 && s.awaitsSuccessor(j) {
			s.config.Compare(now, l)
		}
		s.wakeAt(now)
	}
	return nil
}
