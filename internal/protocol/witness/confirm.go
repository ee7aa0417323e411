package witness

import (
	"cmp"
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
	// maxActiveJobCount limits the records whose holders are sought at once.
	maxActiveJobCount = 1024
	// maxForwardingJobCount of them may be for clients. A further request waits until one of those ends.
	maxForwardingJobCount = maxActiveJobCount / 2
	// maxAskedNeighborCount limits the neighbors that are asked about one record.
	maxAskedNeighborCount = 8
	// A caller waits for confirmationTimeout without progress, plus the time of transferFactor copies of the
	// unconfirmed orders on the uplink while any link answers.
	confirmationTimeout = 10 * time.Second
	transferFactor      = 4
	// batchPeriod is the time within which calls count as one batch, whose orders share the uplink.
	batchPeriod = time.Second
	// A confirmed publication that lacks its second witness for confirmationSaveDelay is saved as confirmed.
	confirmationSaveDelay = 10 * time.Minute
	// assumedRecordSize stands for an envelope, and for a record that is not an order.
	assumedRecordSize = 1 << 10
	// linkRetention keeps the links to witnesses for the next order of a burst.
	linkRetention = 20 * time.Second
	// holderSearchDuration is the deadline of a new order.
	holderSearchDuration = 30 * time.Second
	// Requests and direct offers may take confirmationUplinkShare of the uplink, in bursts of one second.
	confirmationUplinkShare = 0.15
	// maxOfferInterval limits the backoff of direct offers.
	maxOfferInterval = time.Minute
	// Each event can make a pass over all jobs and waiters due. So each of those beyond maxUndelayedCount delays the next pass
	// by passDelayPerJob, which is several times its cost. Their number then does not raise the share of the CPU time.
	maxUndelayedCount = 128
	passDelayPerJob   = 8 * time.Microsecond
	// maxDrainingPause is the longest time without a confirmation during which a backlog counts as draining.
	maxDrainingPause = 250 * time.Millisecond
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
	// updatedAt is the time of the latest request or answer.
	updatedAt time.Duration
	// successors holds the ID prefixes of later orders that a witness has named.
	successors []uint64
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
	// creditedLevels holds the answers that have counted as progress, so that a holder's repetition after a restart does not.
	creditedLevels map[linkKey]storageLevel
	// waiterCount is the number of calls that wait for it, the latest since calledAt.
	waiterCount int
	calledAt    time.Duration
	// isPublication makes the job outlive its waiters and restarts.
	isPublication bool
	// isRestored means that the order was published before this start, so no neighbor has had its offer since.
	isRestored bool
	// wasConfirmed means that it was confirmed before this start.
	wasConfirmed bool
	// wasRequested means that a caller or a client has waited for it. Only then are leaves asked, apart from witnesses.
	wasRequested bool
	// watchedLinks lead to witnesses that were still seeking a further holder when the previous call ended.
	watchedLinks []*link.Link
	// client, unless it is nil, has asked this peer to find one further holder.
	client *link.Link
}

type confirmations struct {
	jobs    []*job   // oldest first
	waiters []waiter // oldest first
	// jobsByPrefix has the same jobs in the same sequence, by the prefix of their IDs. It is nil while there is none.
	jobsByPrefix map[uint64][]*job
	// nextPassAt is the earliest time of the next pass over the jobs. neededContacts had isNeeded after the last one.
	nextPassAt     time.Duration
	neededContacts []*contact
	// answeredAt is the time at which a holder has last confirmed a record.
	answeredAt time.Duration
	// forwardingCount is the number of jobs that have a client.
	forwardingCount int
	// lastSpread and lastConfirmed are the saved state. They and all earlier publications need no more work, or are confirmed.
	lastSpread, lastConfirmed record.OrderID
	// published lists the publications after the saved one, oldest first.
	published []record.OrderID
	// budget keeps requests and offers, which go first, from taking the uplink that the orders themselves need.
	budget wire.Budget
	// chargedLinks have paid for a packet header in the current pass.
	chargedLinks []*link.Link
}

func (j *job) findHolder(key linkKey) *holder {
	if index := slices.IndexFunc(j.holders, func(h *holder) bool { return h.key == key }); index >= 0 {
		return j.holders[index]
	}
	return nil
}

// forgetHolders drops the holders whose links have closed, or that were last heard before cutoff, since they may have
// lost their disks. They are asked again.
func (j *job) forgetHolders(cutoff time.Duration) {
	j.holders = slices.DeleteFunc(j.holders, func(h *holder) bool { return h.link == nil || !h.link.IsOpen() || h.updatedAt < cutoff })
}

// recordProgress follows an answer of h.
func (j *job) recordProgress(now time.Duration, h *holder) {
	if j.creditedLevels == nil {
		j.creditedLevels = map[linkKey]storageLevel{}
	}
	if h.level > j.creditedLevels[h.key] {
		j.creditedLevels[h.key], j.progressAt = h.level, now
	}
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
	isRemote := func(w *contact) bool { return w.key == l.Certificate().LinkKey }
	hasOtherWitness := s.contacts.count() > 1 || s.contacts.count() == 1 && !slices.ContainsFunc(s.contacts.list, isRemote)
	return hasOtherWitness || s.config.Overlay.KnowsOtherPeer(l)
}

func (s *Service) restoreConfirmations(now time.Duration, published []record.OrderID, savedState []byte) {
	c := &s.confirmations
	copy(c.lastConfirmed[:], savedState[copy(c.lastSpread[:], savedState):])
	published = published[slices.Index(published, c.lastSpread)+1:]
	confirmedCount := slices.Index(published, c.lastConfirmed) + 1
	for index, id := range published {
		s.AddPublication(now, id)
		j := s.findJob(record.Hash(id))
		j.isRestored, j.wasConfirmed = true, index < confirmedCount
	}
}

// IsSavedPublication reports whether the saved state names the order, so that the next start looks for it among the publications.
func (s *Service) IsSavedPublication(id record.OrderID) bool {
	return id == s.confirmations.lastSpread || id == s.confirmations.lastConfirmed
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
	if !j.wasRequested {
		j.forgetHolders(now - confirmationTimeout)
	} else if j.waiterCount == 0 { // A repeated call relies on no answer to an earlier one.
		j.watchedLinks = slices.DeleteFunc(j.watchedLinks, func(l *link.Link) bool { return !l.IsOpen() })
		for _, h := range j.holders {
			if h.needsForward && h.level == levelStored && !slices.Contains(j.watchedLinks, h.link) {
				j.watchedLinks = append(j.watchedLinks, h.link)
			}
		}
		j.holders, j.creditedLevels = nil, nil
	}
	j.calledAt, j.wasRequested, j.waiterCount = now, true, j.waiterCount+1
	s.confirmations.waiters = append(s.confirmations.waiters, waiter{j, report, now, now})
	for _, h := range j.holders {
		h.offerAt = min(h.offerAt, now+h.offerInterval/2)
	}
	s.contacts.resetBackoff()
	s.wakeAt(now)
	return nil
}

func (s *Service) findJob(id record.Hash) *job {
	for _, j := range slices.Backward(s.confirmations.jobsByPrefix[record.OrderID(id).Prefix()]) {
		if j.id == id && j.client == nil {
			return j
		}
	}
	return nil
}

func (s *Service) addJob(now time.Duration, id record.Hash) *job {
	entry, _ := s.config.OrderSet.Index().Find(record.OrderID(id))
	j := &job{id: id, size: int(entry.PayloadSize) + s.config.Chain.CountPageBytes(id) + assumedRecordSize, startedAt: now, progressAt: now, calledAt: now}
	const minPieceSize = 400
	// A fleet's only relay serves all its neighbors before any has the whole order.
	copyCount := transferFactor + s.config.Overlay.NeighborCount()
	j.progressCredit = 2 * copyCount * (j.size / minPieceSize)
	c, prefix := &s.confirmations, record.OrderID(id).Prefix()
	if c.jobsByPrefix == nil {
		c.jobsByPrefix = map[uint64][]*job{}
	}
	c.jobs, c.jobsByPrefix[prefix] = append(c.jobs, j), append(c.jobsByPrefix[prefix], j)
	s.wakeAt(now)
	return j
}

// HandleOrderDataSent records that a transfer of the order with the given ID prefix is under way.
func (s *Service) HandleOrderDataSent(now time.Duration, prefix uint64) {
	for _, j := range s.confirmations.jobsByPrefix[prefix] {
		if j.progressCredit > 0 {
			j.progressAt = now
			j.progressCredit--
		}
	}
}

// ListUnconfirmed returns the orders that were published here and are not confirmed. Their bodies must be kept.
func (s *Service) ListUnconfirmed() (ids []record.OrderID) {
	for _, j := range s.confirmations.jobs {
		if (j.isPublication || j.client != nil) && !j.wasConfirmed && !s.summarizeJob(j).IsConfirmed {
			ids = append(ids, record.OrderID(j.id))
		}
	}
	return ids
}

// IsBacklogDraining reports whether more records await their holders than are asked about at once, and answers are arriving.
// Further publications would then only lengthen the queues of the neighbors.
func (s *Service) IsBacklogDraining(now time.Duration) bool {
	return len(s.confirmations.jobs) > maxActiveJobCount && now < s.confirmations.answeredAt+maxDrainingPause
}

func (s *Service) advanceConfirmations(now time.Duration) {
	c := &s.confirmations
	if len(c.jobs) == 0 {
		return
	} else if now < c.nextPassAt {
		for _, w := range c.neededContacts {
			w.isNeeded = true
		}
		s.wakeAt(c.nextPassAt)
		return
	}
	s.answerWaiters(now)
	s.removeJobs(s.isJobFinished)
	s.savePublications(now)
	if len(c.jobs) > 0 {
		s.askHolders(now, s.selectActiveJobs())
	}
	c.neededContacts = nil
	if delayingCount := len(c.jobs) + len(c.waiters) - maxUndelayedCount; delayingCount > 0 {
		c.nextPassAt = now + time.Duration(delayingCount)*passDelayPerJob
		c.neededContacts = slices.DeleteFunc(slices.Clone(s.contacts.list), func(w *contact) bool { return !w.isNeeded })
	}
}

func (s *Service) removeJobs(isSelected func(*job) bool) {
	c := &s.confirmations
	c.jobs = slices.DeleteFunc(c.jobs, func(j *job) bool {
		if !isSelected(j) {
			return false
		} else if j.client != nil {
			c.forwardingCount--
		}
		prefix := record.OrderID(j.id).Prefix()
		others := slices.DeleteFunc(c.jobsByPrefix[prefix], func(other *job) bool { return other == j })
		if c.jobsByPrefix[prefix] = others; len(others) == 0 {
			delete(c.jobsByPrefix, prefix)
		}
		return true
	})
	if len(c.jobs) == 0 {
		c.jobsByPrefix = nil
	}
}

// selectActiveJobs returns up to maxActiveJobCount jobs, oldest first. It prefers those that somebody waits for, earliest
// call first, since only their progress prolongs the later calls. Unconfirmed ones follow, and then the newest.
func (s *Service) selectActiveJobs() []*job {
	if len(s.confirmations.jobs) <= maxActiveJobCount {
		return s.confirmations.jobs
	}
	var awaited, unconfirmed, confirmed []*job
	for _, j := range slices.Backward(s.confirmations.jobs) {
		switch {
		case j.waiterCount > 0 || j.client != nil:
			awaited = append(awaited, j)
		case !j.wasConfirmed && !s.summarizeJob(j).IsConfirmed:
			unconfirmed = append(unconfirmed, j)
		default:
			confirmed = append(confirmed, j)
		}
	}
	slices.SortStableFunc(awaited, func(a, b *job) int { return cmp.Compare(a.calledAt, b.calledAt) })
	jobs := slices.Concat(awaited, unconfirmed, confirmed)
	for _, j := range jobs[maxActiveJobCount:] { // The requests of the active jobs displace theirs at the remote peers.
		j.holders = slices.DeleteFunc(j.holders, func(h *holder) bool { return h.level == levelNone })
	}
	jobs = jobs[:maxActiveJobCount]
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(a.startedAt, b.startedAt) })
	return jobs
}

func (s *Service) isJobFinished(j *job) bool {
	if j.client != nil {
		return !j.client.IsOpen()
	} else if j.waiterCount > 0 {
		return false
	}
	entry, isHeld := s.config.OrderSet.Index().Find(record.OrderID(j.id))
	canSpread := isHeld && s.config.OrderSet.IsRetained(&entry)
	confirmation := s.summarizeJob(j)
	return !j.isPublication || !canSpread || confirmation.IsConfirmed && confirmation.WitnessCount >= min(requiredHolderCount, s.contacts.count())
}

// savePublications advances lastSpread and lastConfirmed.
func (s *Service) savePublications(now time.Duration) {
	c := &s.confirmations
	lastSpread, lastConfirmed := c.lastSpread, c.lastConfirmed
	spreadCount := slices.IndexFunc(c.published, func(id record.OrderID) bool { return s.findJob(record.Hash(id)) != nil })
	if spreadCount < 0 {
		spreadCount = len(c.published)
	}
	if spreadCount > 0 {
		c.lastSpread, c.published = c.published[spreadCount-1], c.published[spreadCount:]
	}
	for _, j := range c.jobs {
		if !j.isPublication {
			continue
		} else if !j.wasConfirmed && (now < j.startedAt+confirmationSaveDelay || !s.summarizeJob(j).IsConfirmed) {
			break
		}
		c.lastConfirmed = record.OrderID(j.id)
	}
	if c.lastSpread != lastSpread || c.lastConfirmed != lastConfirmed {
		s.config.SaveState(PublicationsStateName, slices.Concat(c.lastSpread[:], c.lastConfirmed[:]))
	}
}
