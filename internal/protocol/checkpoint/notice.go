package checkpoint

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// The notices to one peer share a packet once in the time that its downlink needs for noticePeriodBytes, within these bounds.
const (
	noticePeriodBytes = 7200
	minNoticePeriod   = SlotDuration
	maxNoticePeriod   = 6 * time.Second
)

func computeNoticePeriod(downlink link.Rate) time.Duration {
	return min(max(downlink.ComputeTransmitTime(noticePeriodBytes), minNoticePeriod), maxNoticePeriod)
}

// standbyClient is a witness's record of a peer whose standby it is.
type standbyClient struct {
	isStandbyClient bool
	// noticeAt is when the latest packet with notices leaves.
	noticeAt time.Duration
}

// handleStandby starts the notices on l, with those of the orders that are still due.
func (s *Service) handleStandby(now time.Duration, l *link.Link, n *neighbor) {
	if n.isStandbyClient || !s.mayReply(now) {
		return
	}
	if !s.config.Overlay.AdmitStandby(now, l) {
		l.CancelKind(KindStandbyRefusal, link.MaxMessageSize)
		l.Send(link.Message{Kind: KindStandbyRefusal})
		return
	}
	n.standbyClient = standbyClient{true, now}
	for _, a := range s.holdings.arrivals {
		if a.isNew && a.acceptedAt > now-MaxCurrentAge {
			s.sendNotice(now, l, a, link.Message{})
		}
	}
}

// sendNotices names a new order on all standby links. No later packet reveals the loss of the notice of a lone
// order, so that one has a copy.
func (s *Service) sendNotices(now time.Duration, a arrival) {
	for l, n := range s.neighbors.All() {
		if !n.isStandbyClient {
			continue
		}
		var message link.Message
		period := computeNoticePeriod(l.GetRemoteAccess().Downlink)
		if now > n.noticeAt+2*maxNoticePeriod {
			message.Copies = 1
		}
		if now >= n.noticeAt { // The random part lets the pushes to the neighbors go first.
			n.noticeAt = max(n.noticeAt+period, now+wire.AddJitter(s.config.Random, minNoticePeriod/2))
		}
		message.Delay = n.noticeAt - now
		s.sendNotice(now, l, a, message)
	}
}

// sendNotice completes message, and sends it unless the client has no room for orders that do not target it.
func (s *Service) sendNotice(now time.Duration, l *link.Link, a arrival, message link.Message) {
	offer, hasRoom := s.config.Transfer.MarkOffer(now, l, transfer.Offer{Prefix: a.key.Prefix})
	if !hasRoom {
		return
	}
	message.RebuildBody = func(now time.Duration) []byte {
		offer.Age = now - a.acceptedAt
		return offer.Encode()
	}
	message.Kind, message.Priority, message.Body = KindNotice, link.PriorityOrder, message.RebuildBody(now)
	l.Send(message)
}
