package witness

import (
	"encoding/binary"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// refusalReportTime is how long a peer with a disk cap reports that a station has named it as a witness.
	refusalReportTime = 24 * time.Hour
	// Pages of tokens for others than this peer's own witnesses may take pageUplinkShare of the uplink.
	pageUplinkShare = 0.25
)

// server is the state of a peer as a witness.
type server struct {
	tokens     *registration.Table
	pageBudget wire.Budget
	// refusedName is the latest station that the disk cap has kept this peer from serving.
	refusedName string
	refusedAt   time.Duration
}

func newServer(tokens *registration.Table) server {
	return server{tokens: tokens, refusedAt: wire.Past}
}

// CanServe reports whether the peer may answer a registration or a request for heads.
func (s *Service) CanServe() bool {
	return !s.config.HasDiskCap && !s.start.tracker.IsRecovering() && !s.start.tracker.IsCopying()
}

func (s *Service) handleTimeRequest(now time.Duration, l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	reply := binary.BigEndian.AppendUint64(nil, reader.Uint64())
	if l.RecordRequest(); reader.Finish() == nil {
		reply = binary.BigEndian.AppendUint64(reply, uint64(s.start.clock.ReadWallClock(now)))
		l.Send(link.Message{Kind: KindTime, Body: reply, Unacknowledged: true})
	}
	return reader.Finish()
}

func (s *Service) handleTokenRequest(now time.Duration, l *link.Link, body []byte) error {
	request, err := registration.DecodeRequest(body)
	if err != nil {
		return err
	}
	l.RecordRequest()
	reply := func(answer registration.Answer) {
		l.Send(link.Message{Kind: registration.KindAnswer, Body: answer.Encode(), Unacknowledged: true})
	}
	if s.config.HasDiskCap {
		if request.IsNamed {
			s.server.refusedName, s.server.refusedAt = l.Certificate().Name, now
		}
		reply(registration.Answer{Nonce: request.Nonce, Status: registration.StatusCapped})
		return nil
	}
	if request.IsNamed && !s.IsNamed() {
		s.start.tracker.HandleNamed(now)
		s.wakeAt(now)
	}
	if !s.CanServe() {
		reply(registration.Answer{Nonce: request.Nonce, Status: registration.StatusRecovering})
		return nil
	}
	if s.isDiskUnchecked() && s.contacts.findByLink(l) == nil { // The station repeats its request.
		return nil
	}
	return s.server.tokens.HandleRequest(now, l.Certificate(), request, reply)
}

// isDiskUnchecked reports whether a start still waits for the first witness that could expose this disk as an image.
func (s *Service) isDiskUnchecked() bool {
	st := &s.start
	return st.tracker.IsStartAwaited() && st.registrar.CountAnswers() == 0 && !st.wasUnregistered && !s.contacts.usesNeighbors()
}

func (s *Service) servePage(now time.Duration, l *link.Link, request registration.Page) {
	uplink := float64(s.config.Endpoint.GetAccessEstimate().Uplink)
	budget := &s.server.pageBudget
	budget.SetLimits(now, wire.NewBudget(uplink*pageUplinkShare, uplink))
	isOverBudget := budget.Available(now) < 0 && s.contacts.findByLink(l) == nil
	if !s.CanServe() || isOverBudget || l.QueuedBytes(link.PriorityCatchUp) > registration.MaxPageSize {
		return
	}
	s.getClient(now, l)
	body := s.server.tokens.BuildPage(request).Encode()
	budget.Charge(now, float64(len(body)))
	l.Send(link.Message{Kind: registration.KindPage, Priority: link.PriorityCatchUp, Body: body})
}
