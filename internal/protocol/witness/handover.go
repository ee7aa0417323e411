package witness

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A witness verifies handoverRate bytes of offered tokens a second, which takes at most a sixth of one core.
	handoverRate  = 256 << 10
	handoverBurst = 1 << 20
	// The end of a comparison's offers causes no event, so it is polled.
	handoverPollInterval = time.Second
)

// handover gives a candidate the tokens and heads of a witness or an operator's peer that is moving itself. A candidate that
// has other witnesses, or has copied long ago, would otherwise lack those of the stations that are offline.
type handover struct {
	// nextSerial is that of the page that the candidate has yet to acknowledge. It is sent again at retryAt.
	nextSerial uint32
	retryAt    time.Duration
	hasTokens  bool
	// comparedLink carries the comparison of the heads.
	comparedLink *link.Link
	hasHeads     bool
}

func (s *Service) isHandoverDone(c *candidate) bool {
	return c.handover.hasTokens && c.handover.hasHeads || !s.config.Heads.NeedsFleetHeads() || !s.CanServe()
}

// advanceHandover requires a link to c, and reports whether c may get this peer's own token. The sync of that token then
// covers all others.
func (s *Service) advanceHandover(now time.Duration, c *candidate) (isDone bool) {
	h := &c.handover
	if s.isHandoverDone(c) {
		return true
	}
	h.hasHeads = h.hasHeads || s.contacts.findByLink(c.link) != nil // A present witness compares them routinely.
	if !h.hasHeads && h.comparedLink != c.link {
		h.comparedLink = c.link
		s.config.Heads.Compare(now, c.link, s.config.Heads.GetRoutineScope(now, true))
	}
	_, isCompared := s.config.Heads.GetProgress(c.link)
	if h.hasHeads = h.hasHeads || isCompared && !s.config.Heads.IsBusy(now, c.link); !h.hasTokens && now >= h.retryAt {
		sizeLimit := min(s.config.Endpoint.GetAccessEstimate().Uplink.ComputeBytesIn(pageTime), registration.MaxPageSize)
		page := s.server.tokens.BuildPage(registration.Page{FirstSerial: h.nextSerial, SizeLimit: sizeLimit})
		page.IsHandover, page.OrderID, h.retryAt = true, s.move.orderID, now+pageTimeout+2*c.link.GetEstimate().Timeout
		c.link.Send(link.Message{Kind: registration.KindPage, Priority: link.PriorityCatchUp, Body: page.Encode()})
	}
	s.wakeAt(now + handoverPollInterval)
	c.obstacle = "is getting this peer's records"
	return h.hasTokens && h.hasHeads
}

// handleHandoverPage merges the tokens that a witness offers, or takes the acknowledgement of this peer's.
func (s *Service) handleHandoverPage(now time.Duration, l *link.Link, page registration.Page, size int) {
	if page.IsRequest {
		if c := s.findCandidate(l); c != nil && (page.IsLast || page.FirstSerial > c.handover.nextSerial) {
			c.handover.nextSerial, c.handover.hasTokens, c.handover.retryAt = page.FirstSerial, page.IsLast, now
			s.wakeAt(now)
		}
		return
	}
	budget := &s.server.handoverBudget
	if budget.SetLimits(now, wire.NewBudget(handoverRate, handoverBurst)); s.IsNamed() && budget.Take(now, float64(size)) {
		if s.server.tokens.MergePage(page); page.IsLast {
			s.server.tokens.RecordHandover(l.Certificate().Serial, page.OrderID)
		}
		acknowledgement := registration.Page{IsRequest: true, IsHandover: true, IsLast: page.IsLast, FirstSerial: page.NextSerial}
		s.send(l, link.Message{Kind: registration.KindPage, Body: acknowledgement.Encode()})
	}
}
