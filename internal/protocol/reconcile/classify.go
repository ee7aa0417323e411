package reconcile

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A recovering peer must tell the orders that its lost disk may have held from those published since its start.
// Neither the issue time nor the route shows that, so it asks partners how long they have held each order.
const (
	// maxPendingCount limits the orders that await classification. The last in the queue then stays backlog.
	maxPendingCount = 256
	// queriedPartnerCount partners are asked in each poll.
	queriedPartnerCount = 3
	// Polls use at most maxPollShare of the slower direction of the link, after a burst of pollBurstBytes.
	maxPollShare   = 0.05
	pollBurstBytes = 2 * queriedPartnerCount * digestExchangeBytes
	// minPollDelay doubles with each poll that leaves an order undecided.
	minPollDelay = 250 * time.Millisecond
	// An order is decided on weak evidence after maxPollCount polls, or after minPollCount if the backlog is complete.
	minPollCount = 3
	maxPollCount = 8
	// inFlightTime allows for an order that reached the lost disk before it reached the partners.
	inFlightTime = time.Second
	// For vetoDuration after the start, one partner's report makes an order backlog. Later, every synchronized partner
	// holds the backlog, so the majority decides, and one hostile partner cannot withhold live orders from consumers.
	vetoDuration = 2 * time.Minute
)

// pendingOrder is an accepted order that is backlog until partners show otherwise.
type pendingOrder struct {
	id               record.OrderID
	issuedAt         int64
	origin           orderset.Origin
	pollAt           time.Duration
	reports          reportCounts // of the current poll
	pollCount        uint8
	hasWeakMajority  bool
	hasEarlierReport bool
}

// reportCounts counts the partners that held an order before this peer's start, and the others by their arrivalKind.
// An ambiguous answer took so long that the partner may have accepted the order before the start or after it.
type reportCounts struct{ earlier, ambiguous, unknown, uncertain, prompt uint8 }

// poll is one KindArrivalQuery to several partners.
type poll struct {
	orders            []*pendingOrder
	awaited           []*partner
	sentAt, timeoutAt time.Duration
	answerCount       int
}

type classifier struct {
	pending    []*pendingOrder // those from catch-up last, and otherwise newest first
	live       []record.OrderID
	poll       *poll
	pollNumber byte
	budget     wire.Budget // in bytes
}

func newClassifier(class record.LinkClass) classifier {
	return classifier{budget: wire.NewBudget(maxPollShare*link.ConvertToBytesPerSecond(min(class.UplinkKbit, class.DownlinkKbit)), pollBurstBytes)}
}

// IsAwaitingBacklog reports whether an order that is accepted now is backlog until TakeIfLive or TakeLiveOrders revokes that.
func (r *Reconciler) IsAwaitingBacklog() bool {
	return r.recovery.isActive && !r.recovery.isBacklogComplete
}

// TakeIfLive reports whether an order has proved live already, and then leaves it out of TakeLiveOrders.
func (r *Reconciler) TakeIfLive(id record.OrderID) bool {
	r.decideLonePublications()
	index := slices.Index(r.classifier.live, id)
	if index >= 0 {
		r.classifier.live = slices.Delete(r.classifier.live, index, index+1)
	}
	return index >= 0
}

// decideLonePublications takes publications for new while nobody can be asked, or a peer without neighbors could not be commanded.
func (r *Reconciler) decideLonePublications() {
	if c := &r.classifier; r.partners.Len() == 0 && !r.config.IsChainPending() {
		for _, order := range slices.Clone(c.pending) {
			if order.origin == orderset.OriginPublish && !order.hasEarlierReport {
				c.decideOrder(order, true)
			}
		}
	}
}

// TakeLiveOrders returns the orders that were written as backlog, and have proved to be published after this peer's start.
func (r *Reconciler) TakeLiveOrders() (ids []record.OrderID) {
	r.classifier.live = slices.DeleteFunc(r.classifier.live, func(id record.OrderID) bool {
		isDurable := r.orderSet.IsDurable(id)
		if isDurable {
			ids = append(ids, id)
		}
		return isDurable || !r.orderSet.Contains(id)
	})
	return ids
}

// addPending leaves out the bulk of a catch-up: unless it is one-shot, a live order in it only waits for the end of recovery.
// It also leaves out superseded generations, whose orders a supplement can adopt long after their publication.
func (r *Reconciler) addPending(now time.Duration, write orderset.Write) {
	header, isCatchUp := write.Order.Header(), write.Origin == orderset.OriginCatchUp
	if !write.IsBacklog || isCatchUp && !header.OneShot || header.Generation < r.orderSet.Chain().Generation() {
		return
	}
	c := &r.classifier
	index := sort.Search(len(c.pending), func(i int) bool {
		if isOtherCatchUp := c.pending[i].origin == orderset.OriginCatchUp; isOtherCatchUp != isCatchUp {
			return isOtherCatchUp
		}
		return c.pending[i].issuedAt < header.IssuedAt
	})
	c.pending = slices.Insert(c.pending, index, &pendingOrder{id: write.Order.ID(), issuedAt: header.IssuedAt, origin: write.Origin, pollAt: now})
	c.pending = c.pending[:min(len(c.pending), maxPendingCount)]
	r.wakeAt(now)
}

func (r *Reconciler) classifyOrders(now time.Duration) {
	c := &r.classifier
	if c.poll != nil && (len(c.poll.awaited) == 0 || r.isDue(now, c.poll.timeoutAt)) {
		r.finishPoll(now)
	}
	if c.poll != nil || len(c.pending) == 0 {
		return
	}
	if r.decideLonePublications(); r.partners.Len() > 0 {
		r.startPoll(now)
	}
}

func (c *classifier) decideOrder(order *pendingOrder, isLive bool) {
	c.pending = slices.DeleteFunc(c.pending, func(other *pendingOrder) bool { return other == order })
	if isLive {
		c.live = append(c.live, order.id)
	}
}

func (r *Reconciler) startPoll(now time.Duration) {
	c, class := &r.classifier, &r.config.Link
	if !r.isDue(now, c.budget.ReadyAt(now, 0)) {
		return
	}
	next, body := poll{sentAt: now}, []byte{c.pollNumber + 1}
	countLimit := min(max(computeBytesIn(messageTime, class.UplinkKbit)/(8*queriedPartnerCount), minEntryLimit), maxArrivalQueryCount)
	for _, order := range c.pending {
		if len(next.orders) < countLimit && r.isDue(now, order.pollAt) {
			order.reports = reportCounts{}
			next.orders, body = append(next.orders, order), binary.BigEndian.AppendUint64(body, order.id.Prefix())
		}
	}
	if len(next.orders) == 0 {
		return
	}
	for range min(queriedPartnerCount, r.partners.Len()) {
		p := r.drawPartner(func(p *partner) int {
			if slices.Contains(next.awaited, p) {
				return -1
			}
			return 4*encodeBool(!p.hasMissedPoll) + 2*encodeBool(p.digest.Sender.Completeness == CompletenessFull) + encodeBool(p.hasDigest && !p.digest.Sender.IsRecovering)
		})
		next.awaited, next.timeoutAt = append(next.awaited, p), max(next.timeoutAt, now+time.Second+4*p.link.RetransmitTimeout())
		c.budget.Charge(now, float64(digestExchangeBytes+len(body)))
		r.sendUrgent(p, KindArrivalQuery, body)
	}
	c.poll = &next
	c.pollNumber++
	r.wakeAt(next.timeoutAt)
}

// drawPartner returns a random partner of the highest rank, or nil if all ranks are negative.
// Responsive partners precede all others, and relays precede leaves of the same rank.
func (r *Reconciler) drawPartner(rankPartner func(*partner) int) (best *partner) {
	bestScore := -1.0
	for _, p := range r.partners.All() {
		if rank := rankPartner(p); rank >= 0 {
			score := float64(16*encodeBool(p.link.IsResponsive())+2*rank+encodeBool(overlay.IsRelay(*p.getClass()))) + r.config.Random.Float64()
			if score > bestScore {
				best, bestScore = p, score
			}
		}
	}
	return best
}

func encodeBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

// handleArrivalAnswer knows only that the partner measured each age between the sending of the query and now.
func (r *Reconciler) handleArrivalAnswer(now time.Duration, p *partner, body []byte) error {
	reader, current := wire.NewReader(body), r.classifier.poll
	p.hasMissedPoll = false
	if reader.Byte() != r.classifier.pollNumber || current == nil || !slices.Contains(current.awaited, p) {
		return reader.Err()
	}
	for _, order := range current.orders {
		report := reader.Uvarint()
		kind := arrivalKind(report & (1<<arrivalKindBits - 1))
		age := time.Duration(min(report>>arrivalKindBits, uint64(maxArrivalAge/time.Millisecond))) * time.Millisecond
		if order.origin != orderset.OriginPublish { // this peer's own push is prompt
			age += inFlightTime
		}
		switch {
		case kind == arrivalNotHeld:
		case now-age < r.config.StartedAt:
			order.reports.earlier++
			order.hasEarlierReport = true
		case current.sentAt-age < r.config.StartedAt:
			order.reports.ambiguous++
			order.hasEarlierReport = true
		case kind == arrivalPrompt:
			order.reports.prompt++
		case kind == arrivalUncertain:
			order.reports.uncertain++
		case kind != arrivalLate:
			order.reports.unknown++
		}
	}
	current.answerCount++
	current.awaited = slices.DeleteFunc(current.awaited, func(other *partner) bool { return other == p })
	// A single report of a live arrival may be false, so the last answer then gets the full timeout.
	hasSingleLiveReport := func(order *pendingOrder) bool { return order.reports.prompt+order.reports.uncertain == 1 }
	if len(current.awaited) == 1 && current.answerCount > 1 && !slices.ContainsFunc(current.orders, hasSingleLiveReport) {
		// The full timeout is over 25 s on a slow link, and a stopped partner would delay every order by it.
		current.timeoutAt = min(current.timeoutAt, now+time.Second+current.awaited[0].link.RetransmitTimeout())
	}
	r.wakeAt(now)
	return reader.Finish()
}

func (r *Reconciler) finishPoll(now time.Duration) {
	c := &r.classifier
	finished := c.poll
	c.poll = nil
	for _, p := range finished.awaited {
		p.hasMissedPoll = true
	}
	if finished.answerCount == 0 {
		return
	}
	for _, order := range finished.orders {
		order.pollAt = now + minPollDelay<<order.pollCount
		order.pollCount++
		// A partner that has restarted counts against a liar. An order from catch-up is probably backlog, so one that
		// has not answered counts against it too: a partner that was cut off takes an old push for prompt.
		reports := order.reports
		contraryCount := reports.earlier + reports.ambiguous + reports.unknown
		hasVeto := finished.sentAt < r.config.StartedAt+vetoDuration
		if order.origin == orderset.OriginCatchUp || order.hasEarlierReport { // a missing answer does not revoke an ambiguous one
			contraryCount += uint8(len(finished.awaited))
		}
		order.hasWeakMajority = order.hasWeakMajority || reports.prompt+reports.uncertain > contraryCount
		switch {
		case reports.earlier > reports.prompt || reports.earlier > 0 && hasVeto:
			c.decideOrder(order, false)
		case reports.prompt > contraryCount && (reports.ambiguous == 0 || !hasVeto):
			c.decideOrder(order, true)
		case order.pollCount >= maxPollCount || order.pollCount >= minPollCount && r.recovery.isBacklogComplete:
			c.decideOrder(order, !order.hasEarlierReport && (order.hasWeakMajority || order.origin == orderset.OriginPublish))
		}
	}
}
