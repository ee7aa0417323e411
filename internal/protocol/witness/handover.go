package witness

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A peer that keeps all heads hands over to each list of witnesses that is a head, in three steps:
//
//  1. A majority of the list gets its heads. A wrong list never passes this step, so it costs no device its witnesses.
//  2. If the order targets the peer, it saves that it forwards: from then on it answers no registration alone; see forward.go.
//  3. A majority gets its tokens, if it forwards, and records the handover.

const (
	// listKeyPrefix precedes the ID of an order in the journal key of its listState.
	listKeyPrefix = "list/"
	// A witness verifies handoverRate bytes of offered tokens a second, which takes at most a sixth of one core.
	handoverRate  = 256 << 10
	handoverBurst = 1 << 20
	// The end of a comparison's offers causes no event, so it is polled.
	handoverPollInterval = time.Second
	// maxRecipientCount limits ListRecipients. The devices of lower orders wait.
	maxRecipientCount = 256
)

// OrderedList is a list of witnesses whose order is a head, or for which Service.IsHandedOver.
type OrderedList struct {
	OrderID record.OrderID
	Devices []Candidate
	// IsOwn means that the order targets this peer.
	IsOwn bool
}

// listState exists for each order that has been a head at this peer.
type listState struct {
	isForwarding, isHandedOver bool
	// recipientSerials are those of the devices that have recorded the handover.
	recipientSerials []uint32
}

// handovers is the state of a peer as a former witness.
type handovers struct {
	states map[record.OrderID]listState
	// lists descends by rank. recipients is the result of ListRecipients.
	lists      []*handover
	recipients []Candidate
	wasNamed   bool
	// forwards is indexed by serial number. forwardQueue has the same elements, and finished ones, oldest first.
	forwards     map[uint32]*forward
	forwardQueue []*forward
}

type handover struct {
	OrderedList
	// recipients omits this peer. quorum of them complete a majority of the list.
	recipients []*recipient
	quorum     int
	// isPrepared means that step 2 has begun, and isSaved that it has ended.
	isPrepared, isSaved bool
	// The links stay open for further forwards until keptUntil. silentUntil follows a timeout of one.
	keptUntil, silentUntil time.Duration
}

type recipient struct {
	candidate
	// comparedLink carries the comparison of the heads, and pageLink the pages. forwardLink has had all waiting forwards.
	comparedLink, pageLink, forwardLink *link.Link
	// nextSerial is that of the page that the recipient has yet to acknowledge.
	nextSerial       uint32
	hasHeads, isDone bool
}

func loadHandovers(journal map[string][]byte) handovers {
	h := handovers{states: map[record.OrderID]listState{}, forwards: map[uint32]*forward{}}
	for key, value := range journal {
		if idText, isList := strings.CutPrefix(key, listKeyPrefix); isList {
			state, reader := listState{}, wire.NewReader(value)
			for reader.Flags(&state.isForwarding, &state.isHandedOver); reader.Len() >= 4; {
				state.recipientSerials = append(state.recipientSerials, reader.Uint32())
			}
			if id, err := record.ParseOrderID(idText); err == nil {
				h.states[id] = state
			}
		}
	}
	return h
}

func (s *Service) saveListState(id record.OrderID, state listState, onSynced func(time.Duration, error)) {
	value := []byte{wire.EncodeFlags(state.isForwarding, state.isHandedOver)}
	for _, serial := range state.recipientSerials {
		value = binary.BigEndian.AppendUint32(value, serial)
	}
	s.handovers.states[id] = state
	s.config.WriteJournal(onSynced, wire.JournalWrite{Key: listKeyPrefix + id.String(), Value: value})
}

func (s *Service) findHandover(id record.OrderID) *handover {
	if index := slices.IndexFunc(s.handovers.lists, func(h *handover) bool { return h.OrderID == id }); index >= 0 {
		return s.handovers.lists[index]
	}
	return nil
}

// SetLists takes the lists by descending rank, again after each change of their addresses.
func (s *Service) SetLists(now time.Duration, lists []OrderedList) {
	var updated []*handover
	for _, list := range lists {
		h := s.findHandover(list.OrderID)
		if h == nil {
			h = &handover{keptUntil: wire.Past, silentUntil: wire.Past}
		}
		h.OrderedList, h.quorum = list, fence.CountMajority(len(list.Devices))
		for _, device := range list.Devices {
			switch index := slices.IndexFunc(h.recipients, func(r *recipient) bool { return r.Fingerprint == device.Fingerprint }); {
			case device.Fingerprint == s.config.Fingerprint:
				h.quorum--
			case index < 0:
				h.recipients = append(h.recipients, &recipient{candidate: candidate{Candidate: device}, isDone: s.handovers.states[list.OrderID].isHandedOver})
			case !slices.Equal(h.recipients[index].Addresses, device.Addresses):
				h.recipients[index].Candidate, h.recipients[index].attempts = device, backoff{}
			}
		}
		updated = append(updated, h)
		s.wakeAt(now)
	}
	if s.handovers.lists = updated; len(s.handovers.recipients) > 0 {
		s.wakeAt(now)
	}
}

// ListRecipients returns the devices of SetLists that need a link now. The overlay must have their addresses among its bootstrap peers.
func (s *Service) ListRecipients() []Candidate { return s.handovers.recipients }

// DescribeHandover returns what the handover for an order of SetLists waits for, or "" once a majority has recorded it.
func (s *Service) DescribeHandover(id record.OrderID) string {
	h := s.findHandover(id)
	if h == nil || s.handovers.states[id].isHandedOver {
		return ""
	}
	var names []string
	for _, r := range h.recipients {
		if !r.isDone && (!r.hasHeads || h.isPrepared) {
			names = append(names, r.Name)
		}
	}
	return fmt.Sprintf("hands over its heads to %s", strings.Join(names, ", "))
}

func (s *Service) advanceHandovers(now time.Duration) {
	state := &s.handovers
	s.expireForwards(now)
	var recipients []Candidate
	for _, h := range state.lists {
		for _, r := range h.recipients {
			if (!r.isDone || now < h.keptUntil) && len(recipients) < maxRecipientCount {
				recipients = append(recipients, r.Candidate)
			}
		}
	}
	isEqual := func(a, b Candidate) bool {
		return a.Fingerprint == b.Fingerprint && slices.Equal(a.Addresses, b.Addresses)
	}
	if !slices.EqualFunc(recipients, state.recipients, isEqual) {
		state.recipients = recipients
		s.config.OnRecipientsChanged(now)
	}
	if !state.wasNamed && s.IsNamed() {
		state.wasNamed = true
		s.config.OnNamed()
	}
	for _, h := range state.lists {
		if !state.states[h.OrderID].isHandedOver || len(recipients) > 0 {
			s.advanceHandover(now, h)
		}
	}
}

func (s *Service) advanceHandover(now time.Duration, h *handover) {
	state, wasInForce := s.handovers.states[h.OrderID]
	isStartAwaited := s.start.tracker.IsStartAwaited() // Until then, the order may be one of removed keys.
	if !wasInForce && !isStartAwaited {
		s.saveListState(h.OrderID, state, nil)
	}
	configured, _ := s.config.Overlay.ListContacts()
	isReady, headCount, doneCount := s.CanServe() && !s.start.needsHeads && !isStartAwaited, 0, 0
	for _, r := range h.recipients {
		switch s.findCandidateLink(&r.candidate, configured); {
		case r.isDone:
			doneCount++
		case !isReady:
			s.wakeAt(now + handoverPollInterval)
		case !r.hasHeads:
			s.sendHeads(now, r)
		default:
			s.sendPage(now, h, r)
		}
		if r.hasHeads {
			headCount++
		}
	}
	s.advanceForwards(now, h)
	switch {
	case state.isHandedOver || !isReady:
	case !h.isPrepared && headCount >= h.quorum:
		h.isPrepared, state.isForwarding = true, state.isForwarding || h.IsOwn
		s.saveListState(h.OrderID, state, func(now time.Duration, err error) {
			if h.isPrepared, h.isSaved = err == nil, err == nil; h.isSaved {
				s.wakeAt(now)
			}
			s.wakeAt(now + handoverPollInterval)
		})
	case h.isSaved && doneCount >= h.quorum:
		state.isHandedOver = true
		s.saveListState(h.OrderID, state, nil)
		s.config.Logger.Info("handover complete", "order_id", h.OrderID.String(), "has_tokens", state.isForwarding)
		s.wakeAt(now)
	}
}

// takeRecipientTurn keeps or opens a link to r, and reports whether that is open and the backoff has ended.
func (s *Service) takeRecipientTurn(now time.Duration, r *recipient, maxDelay time.Duration) bool {
	retryAt := r.attempts.getRetryTime(maxDelay)
	if now >= retryAt && r.link == nil {
		for _, address := range r.Addresses {
			s.config.Overlay.VisitContact(now, address)
		}
		r.attempts.addFailure(now, s.config.Random, 2, maxDelay)
	}
	if s.wakeAt(max(retryAt, now+minRetryDelay)); retryAt < now+candidateLinkRetention {
		r.keptUntil = now + candidateLinkRetention
	}
	return now >= retryAt && r.link != nil
}

// nameAsWitness makes the remote end of l keep the heads of all targets.
func (s *Service) nameAsWitness(l *link.Link) {
	request := starts.Request{Nonce: s.config.Random.Uint64(), IsNamed: true}
	s.send(l, link.Message{Kind: starts.KindRequest, Body: request.Encode(), Unacknowledged: true})
}

func (s *Service) sendHeads(now time.Duration, r *recipient) {
	comparer, maxDelay := s.config.Heads, s.getMoveRetryDelay()
	switch isComparing := r.link != nil && r.comparedLink == r.link; {
	case isComparing && comparer.HasRemoteAllHeads(r.link):
		r.hasHeads, r.attempts = true, backoff{}
		comparer.RequestComparison() // That with a recipient must not postpone the next one with a witness.
		s.wakeAt(now)
		return
	case isComparing && comparer.IsBusy(now, r.link):
		r.keptUntil = now + candidateLinkRetention
	case s.takeRecipientTurn(now, r, maxDelay):
		s.nameAsWitness(r.link)
		r.comparedLink = r.link
		comparer.Compare(now, r.link, comparer.GetRoutineScope(now, true))
		r.attempts.addFailure(now, s.config.Random, 2, maxDelay)
	default:
		return
	}
	s.wakeAt(now + handoverPollInterval)
}

func (s *Service) sendPage(now time.Duration, h *handover, r *recipient) {
	maxDelay := s.getMoveRetryDelay()
	if !h.isSaved || !s.takeRecipientTurn(now, r, maxDelay) {
		return
	} else if r.pageLink != r.link { // The recipient may have lost its disk since the earlier pages.
		r.pageLink, r.nextSerial = r.link, 0
	}
	page := registration.Page{IsLast: true, OmitsTokens: true}
	if s.handovers.states[h.OrderID].isForwarding {
		sizeLimit := min(s.config.Endpoint.GetAccessEstimate().Uplink.ComputeBytesIn(pageTime), registration.MaxPageSize)
		page = s.server.tokens.BuildPage(registration.Page{FirstSerial: r.nextSerial, SizeLimit: sizeLimit})
	}
	if page.IsHandover, page.OrderID = true, h.OrderID; r.nextSerial == 0 {
		s.nameAsWitness(r.link)
		s.config.Offer(now, r.link, h.OrderID)
	}
	r.link.Send(link.Message{Kind: registration.KindPage, Priority: link.PriorityCatchUp, Body: page.Encode()})
	r.attempts.delay = max(r.attempts.delay, pageTime+r.link.GetEstimate().Timeout)
	r.attempts.addFailure(now, s.config.Random, 2, maxDelay)
}

// handleHandoverPage merges the tokens that a witness offers, or takes the acknowledgement of this peer's.
func (s *Service) handleHandoverPage(now time.Duration, l *link.Link, page registration.Page) {
	if h := s.findHandover(page.OrderID); page.IsRequest && h != nil {
		for _, r := range h.recipients {
			if r.pageLink == l && !r.isDone && (page.IsLast || page.FirstSerial > r.nextSerial) {
				r.nextSerial, r.isDone, r.attempts = page.FirstSerial, page.IsLast, backoff{}
				s.wakeAt(now)
				if state, serial := s.handovers.states[h.OrderID], l.Certificate().Serial; r.isDone && !slices.Contains(state.recipientSerials, serial) {
					state.recipientSerials = append(state.recipientSerials, serial)
					s.saveListState(h.OrderID, state, nil)
				}
			}
		}
	}
	order, _ := s.config.OrderSet.Index().Find(page.OrderID)
	if page.IsRequest || !s.IsNamed() || !order.IsWitnessList() || !s.mergeOfferedTokens(now, page.Tokens) {
		return
	}
	if page.IsLast {
		s.server.tokens.RecordHandover(l.Certificate().Serial, page.OrderID, !page.OmitsTokens)
	}
	acknowledgement := registration.Page{IsRequest: true, IsHandover: true, IsLast: page.IsLast, OrderID: page.OrderID, FirstSerial: page.NextSerial}
	s.server.tokens.CallAfterSync(func() { s.send(l, link.Message{Kind: registration.KindPage, Body: acknowledgement.Encode()}) })
}

// mergeOfferedTokens returns false if the budget for their verification is used up.
func (s *Service) mergeOfferedTokens(now time.Duration, tokens []registration.Token) (isMerged bool) {
	budget := &s.server.handoverBudget
	if budget.SetLimits(now, wire.NewBudget(handoverRate, handoverBurst)); budget.Available(now) < 0 {
		return false
	}
	budget.Charge(now, float64(s.server.tokens.MergePage(registration.Page{Tokens: tokens})))
	return true
}

// completeHandovers adds what only the orders show to an answer for sender, whose witnesses are witnessSerials.
func (s *Service) completeHandovers(stated *registration.Handovers, sender *record.Certificate, witnessSerials []uint32) {
	// The former witnesses forward only while the order is the highest one, for the groups of the device's last token.
	for _, certificate := range s.listCertificates(sender) {
		if s.findHighestList(certificate).ID != stated.OrderID {
			stated.TokenSerials = nil
		}
	}
	for order := range s.config.OrderSet.IterateWitnessLists(sender.ListTargets()) {
		state, wasInForce := s.handovers.states[order.ID]
		isAbsent := func(serial uint32) bool { return !slices.Contains(state.recipientSerials, serial) }
		if order.ID == stated.OrderID {
			stated.WasInForce = wasInForce
			return
		} else if len(slices.DeleteFunc(slices.Clone(witnessSerials), isAbsent)) >= fence.CountMajority(len(witnessSerials)) {
			return // A later list has returned to the device's witnesses, so they have not been stopped.
		}
	}
}
