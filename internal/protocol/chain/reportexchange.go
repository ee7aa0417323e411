package chain

import (
	"encoding/binary"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	maxOfferedReportCount = 16
	// A link gets one offer in each linkOfferInterval. Offers on different links are relayOfferInterval or
	// leafOfferInterval apart, so that most neighbors already have the report when they get its offer.
	linkOfferInterval  = time.Second
	relayOfferInterval = 50 * time.Millisecond
	leafOfferInterval  = 5 * time.Second
	// Reports take reportUplinkShare of the uplink, and at least minReportRate bytes a second, after a burst of reportBurstSize.
	reportUplinkShare = 0.1
	minReportRate     = 100
	reportBurstSize   = 4 << 10
	// Each link's budget for offered keys and reports, in entries. It exceeds what an honest link sends.
	reportEntryBurst, reportEntryRate = 8 * maxOfferedReportCount, 2.5 * maxOfferedReportCount
	// subscriptionInterval is the minimum interval between two subscriptions on a link, in each direction.
	subscriptionInterval = 30 * time.Second
)

// reportPacer paces offers over all links.
type reportPacer struct {
	uplinkBudget wire.Budget
	offerAt      time.Duration
}

func newReportPacer(uplinkKbit float64) reportPacer {
	return reportPacer{uplinkBudget: wire.NewBudget(max(minReportRate, reportUplinkShare*uplinkKbit*1000/8), reportBurstSize)}
}

// chargeReportBudget adapts the budget to the measured uplink, and charges byteCount to it.
func (s *Synchronizer) chargeReportBudget(now time.Duration, byteCount int) {
	s.reportPacer.uplinkBudget.SetLimits(now, newReportPacer(s.config.GetAccess().Uplink.Kbit()).uplinkBudget)
	s.reportPacer.uplinkBudget.Charge(now, float64(byteCount))
}

// reportLink exists for a link once either end has reports.
type reportLink struct {
	// The link has been offered the reports after replaySequence up to offeredSequence, and may request requestCredit of them.
	isNotified, isSubscriber, needsRestart bool
	replaySequence, offeredSequence        uint64
	requestCredit                          int
	offerAt, restartAt                     time.Duration

	isSource, needsSubscription bool
	subscribeAt                 time.Duration
	entryBudget                 wire.Budget
}

func (state *linkState) getReportLink() *reportLink {
	if state.reportLink == nil {
		state.reportLink = &reportLink{entryBudget: wire.NewBudget(reportEntryRate, reportEntryBurst)}
	}
	return state.reportLink
}

func sendReportMessage(l *link.Link, kind wire.Kind, body []byte) bool {
	return l.Send(link.Message{Kind: kind, Priority: link.PriorityCatchUp, Body: body})
}

// isDue reports whether deadline has passed, and otherwise schedules an update for it.
func (s *Synchronizer) isDue(deadline time.Duration) bool {
	if s.now < deadline {
		s.scheduleAt(deadline)
	}
	return s.now >= deadline
}

// exchangeReports sends the notices and subscriptions that are due, and one offer on the link that has waited longest.
func (s *Synchronizer) exchangeReports() {
	if s.isDue(s.reports.refreshAt) {
		s.refreshReports()
		s.scheduleAt(s.reports.refreshAt)
	}
	var target *link.Link
	offerAt, held := wire.Never, s.reports.held
	for l, state := range s.active.All() {
		if len(held) == 0 && state.reportLink == nil || state.isBlocked || state.head.Generation != s.chain.Generation() {
			continue
		}
		exchange := state.getReportLink()
		s.updateSubscriptions(l, exchange)
		if exchange.isSubscriber && exchange.offerAt < offerAt && len(s.listUnofferedReports(exchange)) > 0 {
			target, offerAt = l, exchange.offerAt
		}
	}
	if target != nil && s.isDue(max(offerAt, s.reportPacer.offerAt, s.reportPacer.uplinkBudget.ReadyAt(s.now, 0))) {
		s.offerReports(target, s.links.Get(target).reportLink)
		s.scheduleAt(s.reportPacer.offerAt)
	}
}

func (s *Synchronizer) updateSubscriptions(l *link.Link, exchange *reportLink) {
	if len(s.reports.held) > 0 && !exchange.isNotified {
		exchange.isNotified = l.Send(link.Message{Kind: KindReportNotice, Priority: link.PriorityControl})
	}
	if exchange.needsSubscription && s.isDue(exchange.subscribeAt) {
		exchange.needsSubscription, exchange.subscribeAt = false, s.now+subscriptionInterval
		l.Send(link.Message{Kind: KindReportSubscription, Priority: link.PriorityControl})
	}
	// A restart waits for the end of the previous replay, which would otherwise never reach the oldest reports.
	if exchange.needsRestart && s.reports.countUpTo(exchange.replaySequence) == 0 && s.isDue(exchange.restartAt) {
		exchange.isSubscriber, exchange.needsRestart, exchange.offerAt, exchange.restartAt = true, false, s.now, s.now+subscriptionInterval
		exchange.replaySequence, exchange.offeredSequence = s.reports.lastSequence, s.reports.lastSequence
	}
}

// repeatSubscriptions makes every link offer all its reports again.
func (s *Synchronizer) repeatSubscriptions() {
	s.activateAllLinks()
	for _, state := range s.links.All() {
		if exchange := state.reportLink; exchange != nil && exchange.isSource {
			exchange.needsSubscription = true
		}
	}
}

// countUpTo returns the number of held reports whose sequence is at most sequence.
func (t *reportTable) countUpTo(sequence uint64) int {
	return sort.Search(len(t.held), func(index int) bool { return t.held[index].sequence > sequence })
}

// listUnofferedReports returns the link's next offer. New reports precede the replay, which runs from newest to oldest.
func (s *Synchronizer) listUnofferedReports(exchange *reportLink) []heldReport {
	if added := s.reports.held[s.reports.countUpTo(exchange.offeredSequence):]; len(added) > 0 {
		return added[:min(len(added), maxOfferedReportCount)]
	}
	end := s.reports.countUpTo(exchange.replaySequence)
	return s.reports.held[max(0, end-maxOfferedReportCount):end]
}

func (s *Synchronizer) offerReports(l *link.Link, exchange *reportLink) {
	reports := s.listUnofferedReports(exchange)
	var body []byte
	for _, report := range reports {
		body = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(body, report.key.order), report.key.reporter)
	}
	if sendReportMessage(l, KindReportOffer, body) {
		exchange.offeredSequence = max(exchange.offeredSequence, reports[len(reports)-1].sequence)
		exchange.replaySequence = min(exchange.replaySequence, reports[0].sequence-1)
		exchange.requestCredit = min(exchange.requestCredit+len(reports), maxReportCount)
		s.chargeReportBudget(s.now, len(body))
	}
	exchange.offerAt, s.reportPacer.offerAt = s.now+linkOfferInterval, s.now+relayOfferInterval
	if s.config.IsLeaf() {
		s.reportPacer.offerAt = s.now + leafOfferInterval
	}
}

// handleReportMessage processes the five kinds that spread reports.
func (s *Synchronizer) handleReportMessage(l *link.Link, state *linkState, kind wire.Kind, body []byte) error {
	switch exchange := state.getReportLink(); {
	case kind == KindReportNotice && s.collectsReports() && !exchange.isSource:
		exchange.isSource, exchange.needsSubscription = true, true
	case kind == KindReportSubscription:
		exchange.needsRestart = true
	case state.isBlocked:
		exchange.needsSubscription, exchange.needsRestart = exchange.isSource, exchange.isSubscriber
	case kind == KindReportRequest:
		return s.serveReports(l, exchange, body)
	case kind == KindReportOffer && exchange.isSource:
		return s.handleReportOffer(l, exchange, body)
	case kind == KindReport && exchange.isSource && exchange.takeEntries(s.now, 1):
		return s.acceptReport(body)
	}
	return nil
}

// takeEntries reports whether the link's budget covers count entries. If not, they will be offered again.
func (r *reportLink) takeEntries(now time.Duration, count int) bool {
	isCovered := r.entryBudget.Take(now, float64(count))
	r.needsSubscription = r.needsSubscription || !isCovered
	return isCovered
}

// handleReportOffer requests a report from every link that offers it before it arrives, so withholding one gains nothing.
func (s *Synchronizer) handleReportOffer(l *link.Link, exchange *reportLink, body []byte) error {
	prefixes, err := decodePrefixes(body, 2*maxOfferedReportCount)
	if err != nil || !exchange.takeEntries(s.now, len(prefixes)/2) {
		return err
	}
	var request []byte
	for ; len(prefixes) >= 2; prefixes = prefixes[2:] {
		if s.needsReport(reportKey{prefixes[0], prefixes[1]}) {
			request = binary.BigEndian.AppendUint64(request, prefixes[0])
		}
	}
	if len(request) > 0 && !sendReportMessage(l, KindReportRequest, request) {
		exchange.needsSubscription = true
	}
	return nil
}

func (s *Synchronizer) serveReports(l *link.Link, exchange *reportLink, body []byte) error {
	prefixes, err := decodePrefixes(body, maxOfferedReportCount)
	for _, prefix := range prefixes[:min(len(prefixes), exchange.requestCredit)] {
		exchange.requestCredit--
		index := s.reports.findIndex(prefix)
		if index < 0 {
			continue
		}
		s.loadReport(s.reports.held[index], func(now time.Duration, encoded []byte) {
			if sendReportMessage(l, KindReport, encoded) {
				s.chargeReportBudget(now, len(encoded))
			} else {
				exchange.needsRestart = true
			}
		})
	}
	return err
}
