package witness

import (
	"bytes"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/record"
)

// After a handover of tokens, either list can confirm a start. So the former witness repeats each step of a registration at
// a majority of the new list before it answers: a read then finds a disk that has moved, and the new list knows a disk that
// could not. That ends for a device once it has the list.
//
// A list that has only the heads confirms no start of a device that moves, and neither does a superseded one. The witness still
// asks it, since the disk may have moved there, but needs no answer.

const (
	// forwardTimeout, plus two timeouts of the slowest link, ends a forward with registration.StatusUnavailable.
	forwardTimeout = 3 * time.Second
	// silentListTime after a timeout, no start waits for that list unless it must.
	silentListTime = time.Minute
	// maxForwardCount limits the forwards that have not timed out. A further request gets that status at once.
	maxForwardCount = 4096
	// forwardOperationCount is the cost of a forward and its answer, in public-key operations.
	forwardOperationCount = 2
)

// forward is one step of a device's registration that waits for the recipients of a handover.
type forward struct {
	registration.Forward
	orderID   record.OrderID
	expiresAt time.Duration
	// links have carried it, and answered lists the devices that have answered.
	links    []*link.Link
	answered []linkKey
	// onFinished answers the latest copy of the request.
	onFinished func(now time.Duration, hasMajority bool)
}

// listCertificates returns the certificate of the stored token of sender if that is another, and then sender.
func (s *Service) listCertificates(sender *record.Certificate) []*record.Certificate {
	if stored, _ := s.server.tokens.FindCertificate(sender.Serial); !bytes.Equal(stored, sender.Encode()) {
		if certificate, err := record.DecodeCertificate(stored); err == nil {
			return []*record.Certificate{certificate, sender}
		}
	}
	return []*record.Certificate{sender}
}

// findHighestList returns the rank of the highest order of record.WitnessesSubject for a device, or the zero rank.
func (s *Service) findHighestList(certificate *record.Certificate) record.Rank {
	for order := range s.config.OrderSet.IterateWitnessLists(certificate.ListTargets()) {
		return order.Rank()
	}
	return record.Rank{}
}

// findForwardedList returns the order whose witnesses must see request first. The token that changes a device's groups still
// goes to the list of the former ones.
func (s *Service) findForwardedList(now time.Duration, sender *record.Certificate, request *registration.Request) (
	id record.OrderID, isForwarded, isOptional bool,
) {
	// A disk without a token fences anyway. It may be that of a new witness, which needs this answer to become one.
	if len(s.handovers.states) == 0 || request == nil || !s.CanServe() || request.Token == nil && request.Seen == 0 {
		return id, false, false
	}
	// A later token causes a fence, and must arrive within the start's wait. The store that follows is forwarded.
	if request.Token == nil && s.server.tokens.GetToken(sender.Serial).Value > request.Seen {
		return id, false, false
	}
	for _, certificate := range s.listCertificates(sender) {
		isHighest := true
		for order := range s.config.OrderSet.IterateWitnessLists(certificate.ListTargets()) {
			if !order.Rank().IsAbove(request.List) {
				break
			} else if s.handovers.states[order.ID].isForwarding && isHighest {
				return order.ID, true, false
			} else if h := s.findHandover(order.ID); h != nil && s.IsHandedOver(order.ID) && now >= h.silentUntil && !isForwarded {
				id, isForwarded = order.ID, true
			}
			isHighest = false
		}
	}
	return id, isForwarded, isForwarded
}

// IsHandedOver reports whether a majority of the list of an order has recorded this peer's handover.
func (s *Service) IsHandedOver(id record.OrderID) bool { return s.handovers.states[id].isHandedOver }

// forwardRequest calls onFinished once, unless a further request of sender replaces this one.
func (s *Service) forwardRequest(
	now time.Duration, orderID record.OrderID, sender *record.Certificate, request *registration.Request, onFinished func(time.Duration, bool),
) {
	state, h := &s.handovers, s.findHandover(orderID)
	message := registration.Forward{Serial: sender.Serial, Nonce: s.config.Random.Uint32(), Value: s.server.tokens.GetToken(sender.Serial).Value}
	if request.Token != nil {
		message.Token = new(*request.Token)
		message.Token.Certificate = sender.Encode()
	}
	if f := state.forwards[sender.Serial]; f != nil && f.orderID == orderID && f.GetTokenValue() == message.GetTokenValue() {
		f.onFinished = onFinished
		return
	} else if h == nil || h.quorum == 0 || len(state.forwardQueue) >= maxForwardCount {
		onFinished(now, h != nil && h.quorum == 0)
		return
	}
	f := &forward{Forward: message, orderID: orderID, expiresAt: now + forwardTimeout, onFinished: onFinished}
	for _, r := range h.recipients {
		if r.link != nil && r.link.IsOpen() {
			f.expiresAt = max(f.expiresAt, now+forwardTimeout+2*r.link.GetEstimate().Timeout)
			s.sendForward(f, r.link)
		}
	}
	state.forwards[sender.Serial], state.forwardQueue, h.keptUntil = f, append(state.forwardQueue, f), now+clientTimeout
	s.wakeAt(now)
}

func (s *Service) sendForward(f *forward, l *link.Link) {
	if !slices.Contains(f.links, l) {
		f.links = append(f.links, l)
		s.send(l, link.Message{Kind: registration.KindPage, Body: f.Encode()})
	}
}

// advanceForwards opens the links that the forwards for h need.
func (s *Service) advanceForwards(now time.Duration, h *handover) {
	if now >= h.keptUntil {
		return
	}
	s.wakeAt(h.keptUntil)
	for _, r := range h.recipients {
		switch {
		case r.link == nil && len(s.handovers.forwards) > 0:
			s.takeRecipientTurn(now, r, 2*maxStartRetryDelay)
		case r.link != nil && r.link != r.forwardLink:
			r.forwardLink = r.link
			for _, f := range s.handovers.forwardQueue {
				if f.orderID == h.OrderID && s.handovers.forwards[f.Serial] == f {
					s.sendForward(f, r.link)
				}
			}
		}
		r.keptUntil = max(r.keptUntil, h.keptUntil)
	}
}

func (s *Service) finishForward(now time.Duration, f *forward, hasMajority bool) {
	delete(s.handovers.forwards, f.Serial)
	s.server.starts.SetTime(now)
	f.onFinished(now, hasMajority)
}

func (s *Service) expireForwards(now time.Duration) {
	for queue := &s.handovers.forwardQueue; len(*queue) > 0; (*queue)[0], *queue = nil, (*queue)[1:] {
		if f := (*queue)[0]; s.handovers.forwards[f.Serial] != f {
			continue
		} else if now < f.expiresAt {
			s.wakeAt(f.expiresAt)
			return
		}
		if h := s.findHandover((*queue)[0].orderID); h != nil {
			h.silentUntil = now + silentListTime
		}
		s.finishForward(now, (*queue)[0], false)
	}
}

// handleForward answers the forward of a former witness, or takes the answer to this peer's.
func (s *Service) handleForward(now time.Duration, l *link.Link, message registration.Forward) {
	tokens, offered := s.server.tokens, []registration.Token{}
	if message.Token != nil {
		offered = append(offered, *message.Token)
	}
	if message.IsAnswer {
		f, key := s.handovers.forwards[message.Serial], l.Certificate().LinkKey
		if f == nil || f.Nonce != message.Nonce || !slices.Contains(f.links, l) || slices.Contains(f.answered, key) {
			return
		}
		tokens.MergePage(registration.Page{Tokens: offered})
		f.answered = append(f.answered, key)
		if h := s.findHandover(f.orderID); h != nil && len(f.answered) >= h.quorum {
			s.finishForward(now, f, true)
		}
		return
	}
	previous := tokens.GetToken(message.Serial)
	if !s.IsNamed() || !s.CanServe() || s.isDiskUnchecked() || !s.mergeOfferedTokens(now, offered) ||
		tokens.GetToken(message.Serial).Value < message.GetTokenValue() {
		return
	}
	answer := registration.Forward{IsAnswer: true, Serial: message.Serial, Nonce: message.Nonce}
	if s.getClient(now, l); previous.Value > message.Value {
		answer.Token = &previous
	}
	sendAnswer := func() { s.send(l, link.Message{Kind: registration.KindPage, Body: answer.Encode()}) }
	if message.Token == nil {
		sendAnswer()
	} else {
		tokens.CallAfterSync(sendAnswer)
	}
}
