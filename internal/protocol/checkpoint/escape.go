package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/exp"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
)

const (
	// The neighbors have deliveryAllowance, plus some round trips, for each next header that a proof covers.
	// On a busy downlink they also have the time of busyAllowanceBytes.
	deliveryAllowance  = 2500 * time.Millisecond
	busyAllowanceBytes = 24 << 10
	// Each missing order extends the time for all of them by the time of orderAllowanceBytes, and by orderAllowance.
	orderAllowanceBytes = 8 << 10
	orderAllowance      = 50 * time.Millisecond
	// connectionAllowance, plus some round trips, lets a peer find its neighbors after a start or an outage.
	connectionAllowance = 5 * time.Second
	// visitDuration is how long a link to a witness stays open after it was last needed, since orders come in bursts.
	visitDuration = 20 * time.Second
	// discreditRoundCount rounds of a visit that has not satisfied a proof make a peer look to other witnesses.
	discreditRoundCount = 4
	// maxWithheldCount limits escapeState.withheld.
	maxWithheldCount = 2 * MaxPrefixCount
)

var xESC = exp.Get("ESC", 0)

// visit is the state of a peer's attempts to fetch from one witness.
type visit struct {
	rounds    rounds
	keptUntil time.Duration
}

// escapeState records what the neighbors have failed to deliver.
type escapeState struct {
	// withheld names the latest orders that had to be sought at a witness.
	withheld []uint64
	// toleratedPrefix is the latest order that tolerateLateOrder has accepted. It accepts none of the next probationOrderCount.
	toleratedPrefix     uint64
	probationOrderCount int
	// bodyPrefix is an order whose header is verified and whose body is awaited since bodySince, or 0.
	bodyPrefix uint64
	bodySince  time.Duration
	bodyRounds rounds
}

// isDiscredited reports whether a proof of w has stayed unsatisfied although w itself was asked for the orders.
func (s *Service) isDiscredited(w *stream) bool {
	return len(w.pending) > 0 && w.visit.rounds.count >= discreditRoundCount
}

func (s *Service) isCredible(w *stream) bool { return !s.isDiscredited(w) }

// escape turns to a witness for what the neighbors do not deliver, and looks for better neighbors.
func (s *Service) escape(now time.Duration) {
	if !s.isDue(now, s.connectedAt+connectionAllowance+4*s.estimateRoundTrip()) {
		return
	}
	if s.isUnserved() && s.isWitnessAlive(now) && s.feed.rounds.count > quickRoundCount &&
		s.isDue(now, s.config.Witnesses.GetBusyTime()) {
		s.markExposed(now)
	}
	for _, w := range s.streams {
		if s.seekNamedOrders(now, w); len(w.pending) == 0 || !s.isDue(now, s.computeStallTime(now, w)) {
			continue
		}
		if xESC > 0 && s.isCongested(now) && s.countStandbyLinks() > 0 && (xESC == 3 || xESC == 1 && s.config.Transfer.HasOtherBacklog() || xESC == 2 && s.config.Transfer.HasOwnBodyBacklog()) {
			s.wakeAt(now + time.Second)
			continue
		}
		if s.startRound(now, &w.visit.rounds, 4*s.getTimeout(QuerySize)) {
			s.config.Logger.Debug("neighbors do not deliver what a checkpoint covers",
				"witness", w.certificate.Name, "missing_count", w.pending[0].deficit)
			s.fetchFromWitness(now, w)
		}
	}
	s.seekOverdueBody(now)
}

// markExposed follows evidence that the neighbors fail this peer.
func (s *Service) markExposed(now time.Duration) {
	s.standby.exposedUntil = now + exposureDuration
	s.counters.Searches++
	s.startTrials(now)
}

// startTrials looks for better neighbors, unless a slow downlink is needed for orders.
func (s *Service) startTrials(now time.Duration) {
	if !s.isCongested(now) && (s.isQuiet || !s.config.Endpoint.GetAccessEstimate().IsSlow()) {
		s.config.Overlay.StartTrials(now)
	}
}

// getIdleAllowance returns the time that the neighbors have for one header on an idle downlink.
func (s *Service) getIdleAllowance() time.Duration {
	if s.isUnserved() {
		return s.estimateRoundTrip()
	}
	return s.estimateRoundTrip() + deliveryAllowance
}

// getAllowance is getIdleAllowance for the present load.
func (s *Service) getAllowance(now time.Duration) time.Duration {
	allowance := s.getIdleAllowance()
	if s.config.Endpoint.IsDownlinkBusy() || s.isCongested(now) {
		allowance += s.config.Endpoint.GetAccessEstimate().Downlink.ComputeTransmitTime(busyAllowanceBytes)
	}
	return allowance
}

// computeStallTime returns when the neighbors have had their time for the oldest pending proof of w. Progress
// extends it, but only in proportion to what was missing, so that a trickle of orders does not.
func (s *Service) computeStallTime(now time.Duration, w *stream) time.Duration {
	p, downlink := &w.pending[0], s.config.Endpoint.GetAccessEstimate().Downlink
	allowance := s.getAllowance(now)
	perOrder := orderAllowance + downlink.ComputeTransmitTime(orderAllowanceBytes)
	transferTime := time.Duration(min(p.initialDeficit, transfer.MaxListedCount)) * perOrder
	return allowance + min(p.progressAt, p.receivedAt+allowance+transferTime)
}

// fetchFromWitness reconciles with w, on a new link if need be, and starts the search for other neighbors.
func (s *Service) fetchFromWitness(now time.Duration, w *stream) {
	if w.visit.keptUntil = now + visitDuration; w.Link != nil {
		s.config.Reconciler.Compare(now, w.Link)
	}
	s.openVisit(now, w)
	if w.visit.rounds.count == discreditRoundCount {
		s.feed.isOutdated = true
		s.wakeAt(now)
	}
	if !s.isDiscredited(w) {
		s.startTrials(now)
	}
}

// openVisit reports whether it has started an attempt.
func (s *Service) openVisit(now time.Duration, w *stream) bool {
	if w.Link != nil || s.directory.usesNeighbors || !s.config.Overlay.VisitContact(now, w.Address) {
		return false
	}
	s.counters.Visits++
	return true
}

func (w *stream) needsLink(now time.Duration) bool {
	return now < max(w.visit.keptUntil, w.standby.awaitedUntil)
}

// resumeVisit follows the refusal of l by a full witness. No visit could start while the overlay applied for a neighbor link.
func (s *Service) resumeVisit(now time.Duration, l *link.Link) {
	for _, w := range s.streams {
		isNeeded := w.needsLink(now) || w.standby.link == l
		if w.Address == l.Address() && l.Purpose()&overlay.PurposeNeighbor != 0 && isNeeded && !s.directory.usesNeighbors {
			s.config.Overlay.VisitContact(now, w.Address)
		}
	}
}

// addWithheld remembers an order as a test for new neighbors.
func (e *escapeState) addWithheld(prefix uint64) {
	if !slices.Contains(e.withheld, prefix) {
		e.withheld = append(e.withheld[max(0, len(e.withheld)+1-maxWithheldCount):], prefix)
	}
}

// seekBody makes w a source of an order whose header is verified.
func (s *Service) seekBody(now time.Duration, w *stream, prefix uint64) {
	s.escapeState.addWithheld(prefix)
	if w.Link != nil && !s.isDiscredited(w) {
		s.config.Transfer.AddOffer(now, w.Link, transfer.Offer{Prefix: prefix, Age: transfer.MaxAge})
	}
}

// seekOverdueBody watches the oldest order that has only a header. When all missing bodies could have arrived
// several times, it looks for other neighbors and asks a witness.
func (s *Service) seekOverdueBody(now time.Duration) {
	e := &s.escapeState
	oldest, byteCount, mayHold := uint64(0), 0, s.buildHoldingTest()
	for listing := range s.config.Transfer.Listings(orderset.Range{To: orderset.MaxKey}) {
		if prefix := listing.ID.Prefix(); s.config.Transfer.HasHeader(prefix) && (s.IsNamed(prefix) || mayHold(listing.Key())) {
			oldest, byteCount = prefix, byteCount+listing.PayloadSize
		}
	}
	if oldest != e.bodyPrefix {
		e.bodyPrefix, e.bodySince, e.bodyRounds = oldest, now, rounds{}
	}
	if oldest == 0 || len(s.streams) == 0 {
		return
	}
	timeout := deliveryAllowance + 2*s.estimateRoundTrip()
	transmitTime := s.config.Endpoint.GetAccessEstimate().Downlink.ComputeTransmitTime(byteCount)
	w := s.findHolder(oldest, e.bodySince)
	if slices.Contains(e.withheld, oldest) { // The neighbors have withheld its header already.
		for _, visited := range s.streams {
			if now < visited.visit.keptUntil {
				s.seekBody(now, visited, oldest)
			}
		}
	}
	if w == nil || !s.isDue(now, e.bodySince+2*timeout+4*transmitTime) || s.isCongested(now) {
		return
	}
	if s.startRound(now, &e.bodyRounds, timeout) {
		s.config.Overlay.StartTrials(now)
		s.fetchFromWitness(now, w)
	}
	s.seekBody(now, w, oldest)
}

// findHolder returns a witness that has named an order, preferably one with a link. Otherwise it returns that of the
// newest satisfied proof, if that was issued after since, or else nil.
func (s *Service) findHolder(prefix uint64, since time.Duration) (holder *stream) {
	for _, w := range s.streams {
		if w.findNamedOrder(prefix) != nil && (holder == nil || w.Link != nil) {
			holder = w
		}
	}
	newest := slices.MaxFunc(s.streams, func(a, b *stream) int {
		return cmp.Compare(a.getIssueTime(a.satisfied), b.getIssueTime(b.satisfied))
	})
	if holder == nil && newest.getIssueTime(newest.satisfied) > since {
		return newest
	}
	return holder
}

// HandleOffer takes the offer of a witness for its notice, and keeps a link on trial that offers an order which the
// other neighbors have withheld.
func (s *Service) HandleOffer(now time.Duration, l *link.Link, body []byte) {
	offer, err := transfer.DecodeOffer(body)
	if err != nil {
		return
	}
	if w := s.findStandby(l); w != nil {
		s.applyNotice(now, w, offer)
	}
	if slices.Contains(s.escapeState.withheld, offer.Prefix) {
		s.getNeighbor(l).offeredPrefix = offer.Prefix
		s.creditOffers(now, offer.Prefix)
	}
}

// creditOffers ends the trials of the links that have offered a withheld order, once that order has proved real.
func (s *Service) creditOffers(now time.Duration, prefix uint64) {
	if _, isHeld := s.config.OrderSet.FindByPrefix(prefix); !isHeld || !slices.Contains(s.escapeState.withheld, prefix) {
		return
	}
	for l, n := range s.neighbors.All() {
		if n.offeredPrefix == prefix {
			s.config.Overlay.EndTrial(now, l)
		}
	}
}

// IsBusy reports whether a visit must stay open for this protocol.
func (s *Service) IsBusy(now time.Duration, l *link.Link) bool {
	if n := s.neighbors.Get(l); n != nil && (n.isStandbyClient || now < n.busyUntil) {
		return true
	}
	return slices.ContainsFunc(s.streams, func(w *stream) bool {
		isFetchingBody := w.Link == l && slices.Contains(s.escapeState.withheld, s.escapeState.bodyPrefix) &&
			s.config.Transfer.IsBusy(now, l)
		isStandby := w.standby.link == l
		isUndecided := !s.directory.isFresh // The overlay asks about a new link before HandleTimer has seen it.
		return isFetchingBody || isStandby || (w.Link == l || w.Address == l.Address()) && (w.needsLink(now) || isUndecided)
	})
}
