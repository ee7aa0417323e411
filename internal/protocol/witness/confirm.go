package witness

import (
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// requiredHolderCount other peers must have a record on disk, and the peer goes on until as many witnesses do.
	requiredHolderCount = 2
	// maxActiveJobCount limits the records whose holders are sought at once. The newest go first.
	maxActiveJobCount = 1024
	// maxAskedNeighborCount limits the neighbors that are asked about one record.
	maxAskedNeighborCount = 8
	// A caller waits for confirmationTimeout without progress, plus the time of transferFactor copies of the
	// unconfirmed orders on the uplink while any link answers.
	confirmationTimeout = 10 * time.Second
	transferFactor      = 4
	// assumedRecordSize stands for an envelope, and for a record that is not an order.
	assumedRecordSize = 1 << 10
	// linkRetention keeps the links to witnesses for the next order of a burst.
	linkRetention = 20 * time.Second
	// maxOfferInterval limits the backoff of direct offers.
	maxOfferInterval = time.Minute
)

// Confirmation says which other peers have a record on disk.
type Confirmation struct {
	HolderCount, WitnessCount int
	// IsConfirmed means that two other peers have it, one of them a witness, or the only other peer of the network.
	IsConfirmed bool
}

// holder is a peer that was asked about a record.
type holder struct {
	key linkKey
	// link carried the latest request.
	link                    *link.Link
	level                   storageLevel
	isWitness, needsForward bool
	offerAt, offerInterval  time.Duration
}

func (h *holder) getMaxLevel() storageLevel {
	if h.needsForward {
		return levelForwarded
	}
	return levelStored
}

// job is the search for the holders of one record.
type job struct {
	id   record.Hash
	size int
	// progressAt is the time of the start, or of the latest confirmation or transmission.
	startedAt, progressAt time.Duration
	// progressCredit limits the transmissions that count as progress, since any neighbor can cause them.
	progressCredit int
	holders        []*holder
	waiters        []func(Confirmation)
	// isPublication makes the job outlive its waiters and restarts.
	isPublication bool
	// wasRequested means that a caller or a client has waited for it. Only then are leaves asked, apart from witnesses.
	wasRequested bool
	// client, unless it is nil, has asked this peer to find one further holder.
	client *link.Link
}

type confirmations struct {
	jobs []*job // oldest first
	// published lists the publications after the saved one, oldest first.
	published []record.OrderID
}

func (j *job) findHolder(key linkKey) *holder {
	if index := slices.IndexFunc(j.holders, func(h *holder) bool { return h.key == key }); index >= 0 {
		return j.holders[index]
	}
	return nil
}

func (s *Service) summarizeJob(j *job) (c Confirmation) {
	isWholeNetwork, isForwarded := false, false
	for _, h := range j.holders {
		if h.level == levelNone {
			continue
		}
		c.HolderCount++
		if h.isWitness {
			c.WitnessCount++
			isForwarded = isForwarded || h.level == levelForwarded
			isWholeNetwork = isWholeNetwork || h.level == levelAlone && !s.knowsOtherPeer(h.link)
		}
	}
	if isForwarded {
		c.HolderCount = max(c.HolderCount, requiredHolderCount)
	}
	c.IsConfirmed = c.WitnessCount > 0 && c.HolderCount >= requiredHolderCount || isWholeNetwork || j.client != nil && c.HolderCount > 0
	return c
}

// knowsOtherPeer reports whether the network has a peer besides this one and the remote end of l.
func (s *Service) knowsOtherPeer(l *link.Link) bool {
	isOther := func(w *contact) bool { return w.key != l.Certificate().LinkKey }
	return s.contacts.count() > 1 || s.contacts.count() == 1 && !slices.ContainsFunc(s.contacts.list, func(w *contact) bool { return !isOther(w) }) ||
		s.config.Overlay.KnowsOtherPeer(l)
}

func (s *Service) restoreConfirmations(now time.Duration, published []record.OrderID, savedState []byte) {
	var lastSpread record.OrderID
	copy(lastSpread[:], savedState)
	for _, id := range published[slices.Index(published, lastSpread)+1:] {
		s.AddPublication(now, id)
	}
}

// AddPublication makes sure that an order that was published here, and is on disk, reaches two witnesses.
func (s *Service) AddPublication(now time.Duration, id record.OrderID) {
	s.confirmations.published = append(s.confirmations.published, id)
	s.addJob(now, record.Hash(id)).isPublication = true
}

// Confirm calls report once a record on this peer's disk is confirmed, or makes no more progress.
func (s *Service) Confirm(now time.Duration, id record.Hash, report func(Confirmation)) error {
	if !s.isStored(id) {
		return fmt.Errorf("record %s is not on this peer's disk; publish it first", id)
	}
	j := s.findJob(id)
	if j == nil {
		j = s.addJob(now, id)
	}
	j.progressAt, j.wasRequested, j.waiters = now, true, append(j.waiters, report)
	for _, h := range j.holders {
		h.offerAt = min(h.offerAt, now+h.offerInterval/2)
	}
	s.contacts.resetBackoff()
	s.wakeAt(now)
	return nil
}

func (s *Service) findJob(id record.Hash) *job {
	for _, j := range slices.Backward(s.confirmations.jobs) {
		if j.id == id && j.client == nil {
			return j
		}
	}
	return nil
}

func (s *Service) addJob(now time.Duration, id record.Hash) *job {
	entry, _ := s.config.OrderSet.Index().Find(record.OrderID(id))
	j := &job{id: id, size: int(entry.PayloadSize) + assumedRecordSize, startedAt: now, progressAt: now}
	const minPieceSize = 400
	j.progressCredit = 2 * transferFactor * j.size / minPieceSize
	s.confirmations.jobs = append(s.confirmations.jobs, j)
	s.wakeAt(now)
	return j
}

// HandleOrderDataSent records that a transfer of the order with the given ID prefix is under way.
func (s *Service) HandleOrderDataSent(now time.Duration, prefix uint64) {
	for _, j := range s.confirmations.jobs {
		if record.OrderID(j.id).Prefix() == prefix && j.progressCredit > 0 {
			j.progressAt = now
			j.progressCredit--
		}
	}
}

// ListUnconfirmed returns the orders that were published here and are not confirmed. Their bodies must be kept.
func (s *Service) ListUnconfirmed() (ids []record.OrderID) {
	for _, j := range s.confirmations.jobs {
		if (j.isPublication || j.client != nil) && !s.summarizeJob(j).IsConfirmed {
			ids = append(ids, record.OrderID(j.id))
		}
	}
	return ids
}

func (s *Service) advanceConfirmations(now time.Duration) {
	c := &s.confirmations
	if len(c.jobs) == 0 {
		return
	}
	timeoutAt := s.computeConfirmationDeadline()
	for _, j := range c.jobs {
		if confirmation := s.summarizeJob(j); confirmation.IsConfirmed || now >= timeoutAt {
			for _, report := range j.waiters {
				report(confirmation)
			}
			j.waiters = nil
		} else if len(j.waiters) > 0 {
			s.wakeAt(timeoutAt)
		}
	}
	c.jobs = slices.DeleteFunc(c.jobs, s.isJobFinished)
	s.saveSpreadPublications()
	if len(c.jobs) > 0 {
		s.askHolders(now, c.jobs[max(0, len(c.jobs)-maxActiveJobCount):])
	}
}

// computeConfirmationDeadline returns when all callers stop waiting. Their orders share the uplink, so progress of
// any counts for all.
func (s *Service) computeConfirmationDeadline() time.Duration {
	progressAt, byteCount := wire.Past, 0
	for _, j := range s.confirmations.jobs {
		if len(j.waiters) > 0 {
			progressAt, byteCount = max(progressAt, j.progressAt), byteCount+j.size
		}
	}
	deadline, minTimeout := progressAt+confirmationTimeout, wire.Never
	for l := range s.config.Endpoint.Links() {
		if l.IsResponsive() {
			minTimeout = min(minTimeout, l.GetEstimate().Timeout)
		}
	}
	if minTimeout == wire.Never {
		return deadline
	}
	return deadline + transferFactor*(minTimeout+s.config.Endpoint.GetAccessEstimate().Uplink.ComputeTransmitTime(byteCount))
}

func (s *Service) isJobFinished(j *job) bool {
	confirmation := s.summarizeJob(j)
	if j.client != nil {
		return !j.client.IsOpen()
	} else if len(j.waiters) > 0 {
		return false
	}
	entry, isHeld := s.config.OrderSet.Index().Find(record.OrderID(j.id))
	canSpread := isHeld && entry.IssuedAt >= s.config.OrderSet.WindowStart()
	return !j.isPublication || !canSpread || confirmation.IsConfirmed && confirmation.WitnessCount >= min(requiredHolderCount, s.contacts.count())
}

// saveSpreadPublications records the last publication that, like all before it, needs no more work.
func (s *Service) saveSpreadPublications() {
	c := &s.confirmations
	spreadCount := slices.IndexFunc(c.published, func(id record.OrderID) bool { return s.findJob(record.Hash(id)) != nil })
	if spreadCount < 0 {
		spreadCount = len(c.published)
	}
	if spreadCount > 0 {
		lastSpread := c.published[spreadCount-1]
		s.config.SaveState(PublicationsStateName, lastSpread[:])
		c.published = slices.Delete(c.published, 0, spreadCount)
	}
}

func (s *Service) askHolders(now time.Duration, jobs []*job) {
	startedAt, isUrgent := jobs[0].startedAt, false
	for _, j := range jobs {
		isUrgent = isUrgent || !s.summarizeJob(j).IsConfirmed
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
	witnesses := s.acquireWitnesses(now, d)
	for _, w := range witnesses {
		w.keptUntil = now + linkRetention
	}
	neighbors := s.selectNeighbors(now, startedAt)
	for _, j := range jobs {
		s.askAboutJob(now, j, witnesses, neighbors)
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
	for _, l := range neighbors {
		if !isConfirmed && l != j.client && !slices.Contains(links, l) {
			links = append(links, l)
		}
	}
	// A peer on a spur reaches only its gateway, and one whose neighbors are hostile only its witnesses.
	forwardAt := j.progressAt + confirmationTimeout/2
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
		j.holders = slices.DeleteFunc(j.holders, func(h *holder) bool { return h.level == levelNone && !h.link.IsOpen() })
		h = &holder{key: l.Certificate().LinkKey}
		j.holders = append(j.holders, h)
	}
	h.isWitness = s.contacts.findByLink(l) != nil
	if h.link != l && (h.level == levelNone || needsForward) || needsForward && !h.needsForward {
		s.send(l, link.Message{Kind: KindStorageRequest, Body: append(j.id[:], wire.EncodeFlags(needsForward))})
		h.offerInterval = 2 * l.RoundTrip()
		if !s.config.Overlay.IsNeighbor(l) { // Neighbors get the uplink first.
			h.offerInterval += requiredHolderCount * s.config.Endpoint.GetAccessEstimate().Uplink.ComputeTransmitTime(j.size)
		}
		h.link, h.needsForward, h.offerAt = l, needsForward, now+h.offerInterval
	}
	if h.level != levelNone || !s.config.OrderSet.Contains(record.OrderID(j.id)) {
		return
	}
	if now >= h.offerAt {
		s.config.Offer(now, l, record.OrderID(j.id))
		h.offerInterval = min(max(2*h.offerInterval, l.GetEstimate().Timeout), maxOfferInterval)
		h.offerAt = now + h.offerInterval
	}
	s.wakeAt(h.offerAt)
}

func (s *Service) handleStored(now time.Duration, l *link.Link, body []byte) error {
	id, level, err := decodeStorageMessage(body)
	for _, j := range s.confirmations.jobs {
		if j.id != id || err != nil {
			continue
		}
		if h := j.findHolder(l.Certificate().LinkKey); h != nil && min(storageLevel(level), h.getMaxLevel()) > h.level {
			h.level, j.progressAt = min(storageLevel(level), h.getMaxLevel()), now
			s.wakeAt(now)
		}
	}
	return err
}
