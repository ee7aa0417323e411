package checkpoint

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxNamedCount limits stream.named. The oldest entry is forgotten, and is left to reconciliation.
	maxNamedCount = 64
	// Besides deliveryAllowance, the neighbors have the time of namedAllowanceBytes for an order that a witness names.
	namedAllowanceBytes = 2400
	// See tolerateLateOrder.
	punctualOrderCount = 8
)

// namedOrder is an order that a witness has stated to hold, and that this peer lacks.
type namedOrder struct {
	prefix uint64
	// The order reached the witness between earliestAt and latestAt.
	earliestAt, latestAt time.Duration
	// isOverdue means that the neighbors have had their time for the header.
	isOverdue bool
	// hasNotice means that latestAt is an estimate. That of a checkpoint is only a bound.
	hasNotice bool
	mark      transfer.Mark
}

func (s *Service) isSettled(prefix uint64) bool {
	_, isHeld := s.config.OrderSet.FindByPrefix(prefix)
	return isHeld || s.config.Transfer.IsRefused(prefix)
}

func (w *stream) findNamedOrder(prefix uint64) *namedOrder {
	if index := slices.IndexFunc(w.named, func(order namedOrder) bool { return order.prefix == prefix }); index >= 0 {
		return &w.named[index]
	}
	return nil
}

// IsNamed reports whether a witness has named the missing order with the given ID prefix.
func (s *Service) IsNamed(prefix uint64) bool {
	return slices.ContainsFunc(s.streams, func(w *stream) bool { return w.findNamedOrder(prefix) != nil })
}

// HasLiveWitness reports whether a witness has lately issued a checkpoint.
func (s *Service) HasLiveWitness(now time.Duration) bool {
	return now < s.findNewestIssueTime(now)+MaxCurrentAge
}

// IsNamedByOther is IsNamed without the witness at l.
func (s *Service) IsNamedByOther(prefix uint64, l *link.Link) bool {
	return slices.ContainsFunc(s.streams, func(w *stream) bool { return w.Link != l && w.findNamedOrder(prefix) != nil })
}

// GetNamedTime returns the latest time at which a witness claims to have received the missing order with the given
// ID prefix, or wire.Past without a notice of it.
func (s *Service) GetNamedTime(prefix uint64) time.Duration {
	latestAt := wire.Past
	for _, w := range s.streams {
		if order := w.findNamedOrder(prefix); order != nil && order.hasNotice {
			latestAt = max(latestAt, order.latestAt)
		}
	}
	return latestAt
}

// GetNamedUntil returns the time up to which a standby link should have named all orders, or wire.Past if none works.
func (s *Service) GetNamedUntil() time.Duration {
	heardAt := wire.Past
	for _, w := range s.streams {
		if w.hasWorkingStandby() {
			heardAt = max(heardAt, w.Link.LastHeard())
		}
	}
	if heardAt == wire.Past {
		return wire.Past
	}
	return heardAt - computeNoticePeriod(s.config.Endpoint.GetAccessEstimate().Downlink) - s.getTimeout(0)/2
}

func (s *Service) addNamedOrder(now time.Duration, w *stream, order namedOrder) {
	if known := w.findNamedOrder(order.prefix); known != nil {
		known.earliestAt, known.latestAt = max(known.earliestAt, order.earliestAt), min(known.latestAt, order.latestAt)
		known.mark, known.hasNotice = max(known.mark, order.mark), known.hasNotice || order.hasNotice
		s.wakeAt(now)
	} else if !s.isSettled(order.prefix) {
		w.named = append(w.named[max(0, len(w.named)+1-maxNamedCount):], order)
		s.wakeAt(now)
	}
}

// nameCoveredOrders records the orders that a new checkpoint of w names.
func (s *Service) nameCoveredOrders(now time.Duration, w *stream, c *Checkpoint) {
	issuedAt := min(w.getIssueTime(Proof{Checkpoint: c}), now)
	earliestAt := min(max(issuedAt-prefixLifetime, w.getIssueTime(w.satisfied)), issuedAt)
	for _, prefix := range slices.Backward(c.Prefixes) {
		// A feeder that delays a proof must not gain the whole allowance for its orders on top of that.
		s.addNamedOrder(now, w, namedOrder{prefix: prefix, earliestAt: earliestAt, latestAt: max(issuedAt, now-deliveryAllowance/2)})
	}
}

func (s *Service) handleNotice(now time.Duration, l *link.Link, body []byte) error {
	offer, err := transfer.DecodeOffer(body)
	if w := s.findStandby(l); w != nil && err == nil {
		s.applyNotice(now, w, offer)
	} else {
		l.ChargeWaste(len(body))
	}
	return err
}

func (s *Service) applyNotice(now time.Duration, w *stream, offer transfer.Offer) {
	arrivedAt := now - offer.Age - s.estimateRoundTrip()/2
	w.standby.attemptCount = 0
	s.config.Transfer.HandleHolder(w.standby.link, offer.Prefix)
	s.addNamedOrder(now, w, namedOrder{
		prefix: offer.Prefix, earliestAt: arrivedAt, latestAt: arrivedAt, mark: offer.Mark.Resolve(w.standby.link), hasNotice: true,
	})
}

// seekNamedOrders makes w a source of the orders that it has named, once the neighbors have had their time.
func (s *Service) seekNamedOrders(now time.Duration, w *stream) {
	w.named = slices.DeleteFunc(w.named, func(order namedOrder) bool {
		return s.isSettled(order.prefix) || now > order.latestAt+transfer.MaxAge && !s.config.Transfer.HasHeader(order.prefix)
	})
	if len(w.named) == 0 || s.isDiscredited(w) && !w.hasWorkingStandby() { // A long backlog discredits an honest witness too.
		w.named = nil
		return
	}
	allowance := s.getIdleAllowance() + s.config.Endpoint.GetAccessEstimate().Downlink.ComputeTransmitTime(namedAllowanceBytes)
	for index := range w.named {
		switch order := &w.named[index]; {
		case !s.isDue(now, order.latestAt+allowance):
		case !s.config.Transfer.HasHeader(order.prefix):
			s.seekHeader(now, w, order)
		case w.isStandby():
			if s.wakeAt(now + SlotDuration); s.config.Transfer.IsBodyStalled(order.prefix) {
				s.seekBody(now, w, order.prefix)
			}
		}
	}
}

func (s *Service) seekHeader(now time.Duration, w *stream, order *namedOrder) {
	age := now - order.earliestAt + relayAllowance
	isFirst := !order.isOverdue
	if order.isOverdue = true; isFirst && age < MaxCurrentAge {
		s.escapeState.addWithheld(order.prefix)
		if !s.tolerateLateOrder(now, order.prefix) {
			s.markExposed(now)
		}
	}
	if s.issuer.isActive { // Recovering peers rely on the dates of a witness, so it takes no estimate for a live arrival.
		age = max(age, MaxCurrentAge+SlotDuration)
	}
	if w.Link != nil {
		s.config.Transfer.AddWitnessOffer(now, w.Link, transfer.Offer{Prefix: order.prefix, Age: age, Mark: order.mark})
	} else if isFirst && w == s.feed.source && s.feed.link != nil && s.countStandbyLinks() == 0 {
		s.config.Transfer.AddOffer(now, s.feed.link, transfer.Offer{Prefix: order.prefix, Age: age}) // It has claimed every header.
	}
}

// tolerateLateOrder reports whether loss explains an overdue header, so that a metered peer with standby links saves the
// search for new neighbors, which costs about 13 kB. That needs an offer, and punctualOrderCount orders since the last one.
func (s *Service) tolerateLateOrder(now time.Duration, prefix uint64) bool {
	e := &s.escapeState
	if e.probationOrderCount == 0 && s.isSavingBytes(now) && s.countStandbyLinks() >= standbyLinkCount &&
		s.config.Transfer.IsClaimed(prefix) {
		e.toleratedPrefix = prefix
	}
	e.probationOrderCount = punctualOrderCount + 1
	return prefix == e.toleratedPrefix
}
