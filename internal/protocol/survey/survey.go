// Package survey collects device-signed receipts for a set of orders at an operator's peer.
//
// The operator signs a round every few seconds, which lists the stations that are still pending. Rounds spread among
// the forwarders, which are mostly relays. A forwarder polls its pending neighbors, verifies every receipt, and passes
// it to a parent. The next round shows whether it arrived; if not, the forwarder changes parents.
//
// Nothing else depends on this package. It never bans a peer, and closes a link only for a message that does not parse.
// It does no I/O and is not safe for concurrent use. docs/protocol.md describes the protocol.
package survey

import (
	"crypto/ed25519"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A peer takes part in maxSessionCount surveys at one time, and in maxOperatorSessionCount of one operator.
	// A new one suspends another until its next round.
	maxSessionCount         = 12
	maxOperatorSessionCount = 4
	// Verifying receipts takes at most cpuShare of the time, in slices of cpuSlice, so that an order never waits long.
	cpuShare = 0.5
	cpuSlice = 2 * time.Millisecond
	// downlinkShare is the part of the downlink for which a peer grants credit.
	downlinkShare = 0.5
	// A reply of up to maxShortReplySize bytes fits one packet at any MTU.
	maxShortReplySize = 450
)

// Config holds the dependencies of a Surveyor.
type Config struct {
	Endpoint      *link.Endpoint
	OrderSet      *orderset.OrderSet
	Certificate   *record.Certificate
	DeviceKey     ed25519.PrivateKey
	Random        *rand.Rand
	PublicKeyCost time.Duration
	// Version is that of the program.
	Version string
	Channel Channel

	IsNeighbor        func(*link.Link) bool
	IsBootstrapPeer   func(*link.Link) bool
	VerifyCertificate func(*record.Certificate) error
	IsRevoked         func(record.DeviceKey) bool
	// IsWitnessLink reports whether a link serves a witness, as a standby link does. It may be the only path to a slow peer's site.
	IsWitnessLink func(*link.Link) bool
	// GetWallTime returns the Unix time in milliseconds, or 0.
	GetWallTime func(now time.Duration) int64
	// ListAbandonedOrders returns the orders that are on disk, but that a pin has removed from OrderSet.
	ListAbandonedOrders func() []record.OrderID
	// GetSavedChain returns the chain on disk. If it is nil, that is the chain of OrderSet.
	GetSavedChain func() *record.Chain
	// GetAlarms receives the surveyed orders that are on disk.
	GetAlarms func(now time.Duration, ids []record.OrderID) Alarms
	// GetOfferRate returns the share of recent orders that a neighbor has offered.
	GetOfferRate func(*link.Link) float64
	// MayBeOnlyPath reports whether a neighboring relay seems to get orders through this leaf.
	MayBeOnlyPath func(*link.Link) bool
	// NewResultReader returns a function that gives the state of an order on disk, and is valid during the present event.
	NewResultReader func(now time.Duration) func(record.OrderID) (state State, reason string)
	// ListHeads returns the heads of this device. One that is not on disk has StateMissing.
	ListHeads func(now time.Duration) []Head

	// VerifySignature and DecodeCertificate are nil except in the simulator.
	VerifySignature   record.SignatureVerifier
	DecodeCertificate func([]byte) (*record.Certificate, error)
}

// Counters are totals since New.
type Counters struct {
	// WireBytes is the size of the survey messages sent and received, each with the headers of one packet.
	// That is exact for polls and answers. It omits the retransmissions and acknowledgements of forwarders and detours.
	WireBytes uint64
	// JoinedSurveys counts the surveys in which this peer was a forwarder or the operator, and again each time that it resumed one.
	JoinedSurveys uint64
	// RefusedRounds were invalid, replayed, above the rate limit, or not from an operator.
	RefusedRounds   uint64
	InvalidReceipts uint64
}

// Surveyor is one peer's part in all surveys.
type Surveyor struct {
	config   Config
	links    link.Table[linkState]
	sessions []*session // oldest first
	history  history
	counters Counters
	// leafSurveys and ownReceipts are oldest first.
	leafSurveys []*leafSurvey
	ownReceipts []ownReceipt
	revision    revision
	// statedHeads serves the state surveys until headsExpireAt.
	statedHeads   *Receipt
	headsExpireAt time.Duration

	cpuBudget, downlinkBudget, startBudget wire.Budget
	inboxBytes                             int
	turns                                  []turn

	fetchAt, verifyAt, sendAt, tickAt, leafAt time.Duration
	// At a base, channelAt is the time of the next pollNextStation, which is not before channelFreeAt.
	channelAt, channelFreeAt time.Duration
}

// linkState exists only for links that have carried a poll or an announcement.
type linkState struct {
	answerBudget, offerBudget wire.Budget
	offers                    []offer
	standbys                  []standby
	// isGateway is set for a leaf that has fetched or announced a round. Any other is told of a survey from nextProbeAt on.
	isGateway   bool
	nextProbeAt time.Duration
}

// New returns a Surveyor, which is idle until a survey starts.
func New(config Config) *Surveyor {
	if config.VerifySignature == nil {
		config.VerifySignature = ed25519.Verify
	}
	if config.DecodeCertificate == nil {
		config.DecodeCertificate = record.DecodeCertificate
	}
	return &Surveyor{
		revision: revision{process: uint16(config.Random.Uint32())},
		config:   config, cpuBudget: wire.NewBudget(cpuShare, cpuSlice.Seconds()), startBudget: wire.NewBudget(1/StartInterval.Seconds(), StartBurst),
		downlinkBudget: newDownlinkBudget(config.Endpoint.GetAccessEstimate()),
		headsExpireAt:  wire.Past,
		fetchAt:        wire.Never, verifyAt: wire.Never, sendAt: wire.Never, tickAt: wire.Never, leafAt: wire.Never, channelAt: wire.Never,
	}
}

// Counters returns the totals.
func (s *Surveyor) Counters() Counters { return s.counters }

// HandleMessage processes one survey message.
func (s *Surveyor) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	if kind > KindChange || !s.carriesSurveys(l) {
		return nil
	}
	s.counters.WireBytes += uint64(l.ComputeWireSize(len(body)))
	reader := wire.NewReader(body)
	nonce := reader.Uint64()
	current := s.findSession(nonce)
	if (kind == KindFetch || kind == KindAnnounce) && !l.GetRemoteAccess().IsRelay {
		s.getLinkState(l).isGateway = true
	}
	switch {
	case reader.Err() != nil:
	case kind == KindPoll:
		if p := readPoll(nonce, reader); reader.Err() == nil {
			s.handlePoll(now, l, p, len(body))
		}
	case kind == KindAnnounce:
		if number := reader.Byte(); reader.Err() == nil {
			if !s.isForwarding(nonce) {
				s.getLeafSurvey(nonce).wireBytes += l.ComputeWireSize(len(body))
			}
			s.handleOffer(now, l, nonce, number)
		}
	case kind == KindRound:
		return s.handleRound(now, l, nonce, body)
	case kind == KindDetour:
		s.handleDetour(now, l, nonce, reader.Rest())
	case kind == KindHint:
		s.handleHint(now, l, nonce, reader.Len() > 0 && reader.Byte()&flagStandby != 0)
	case current == nil && kind == KindFetch:
		s.handleHintedFetch(now, l, nonce)
	case current == nil:
	case kind == KindDetouredReceipt:
		s.handleDetouredReceipt(now, l, current, reader)
	case kind == KindFetch:
		s.handleFetch(l, current)
	case kind == KindListRequest:
		s.handleListRequest(now, l, current)
	case kind == KindAnswer || kind == KindChange:
		s.handleAnswer(now, l, current, reader.Rest(), kind == KindChange)
	case kind == KindReceipts:
		s.handleBatch(now, l, current, reader.Rest())
	case kind == KindCredit:
		s.handleCredit(now, l, current)
	}
	return reader.Err()
}

// HandleLinkDown releases the state of l.
func (s *Surveyor) HandleLinkDown(now time.Duration, l *link.Link, _ link.CloseReason) {
	s.links.Delete(l)
	for _, current := range s.sessions {
		if state := current.neighbors.Get(l); state != nil {
			s.releaseInbox(state)
			current.neighbors.Delete(l)
		}
		if index := current.findParent(l); index >= 0 {
			current.parents = slices.Delete(current.parents, index, index+1)
			s.addParents(now, current, 1, nil)
		}
	}
}

// HandleTimer runs the timers that are due.
func (s *Surveyor) HandleTimer(now time.Duration) {
	if now >= s.fetchAt {
		s.fetchAlternatives(now)
	}
	if now >= s.tickAt {
		s.tickSessions(now)
	}
	if now >= s.verifyAt {
		s.verifyInboxes(now)
	}
	if now >= s.leafAt {
		s.runLeafTimers(now)
	}
	if now >= max(s.channelAt, s.channelFreeAt) {
		s.channelAt = s.pollNextStation(now)
	}
	if now >= s.sendAt {
		s.sendBatches(now)
	}
}

// NextDeadline returns the time at which to call HandleTimer, or wire.Never.
func (s *Surveyor) NextDeadline() time.Duration {
	return min(s.fetchAt, s.tickAt, s.verifyAt, s.sendAt, s.leafAt, max(s.channelAt, s.channelFreeAt))
}

func (s *Surveyor) findSession(nonce uint64) *session {
	for _, current := range s.sessions {
		if current.nonce == nonce {
			return current
		}
	}
	return nil
}

func (s *Surveyor) getLinkState(l *link.Link) *linkState {
	state := s.links.Get(l)
	if state == nil {
		state = s.links.Add(l)
		state.answerBudget, state.offerBudget = wire.NewBudget(answerRate, answerBurst), wire.NewBudget(offerRate, offerBurst)
	}
	return state
}

// carriesSurveys reports whether l is a neighbor link, or a link between a slow peer and its witness.
func (s *Surveyor) carriesSurveys(l *link.Link) bool {
	return s.config.IsNeighbor(l) || (s.getAccess().IsSlow() || l.GetRemoteAccess().IsSlow()) && s.config.IsWitnessLink(l)
}

// listNeighbors returns the links that carry surveys.
func (s *Surveyor) listNeighbors() iter.Seq[*link.Link] {
	return func(yield func(*link.Link) bool) {
		for l := range s.config.Endpoint.Links() {
			if s.carriesSurveys(l) && !yield(l) {
				return
			}
		}
	}
}

// isForwarder reports whether this peer fetches the rounds of every survey. A leaf does only where relays are scarce, or for another leaf.
func (s *Surveyor) isForwarder() bool {
	if s.getAccess().IsRelay {
		return true
	}
	relayCount := 0
	for l := range s.listNeighbors() {
		if !s.config.IsNeighbor(l) || s.config.Channel.leadsToBase(l) {
			continue
		}
		isRelay := l.GetRemoteAccess().IsRelay
		if l.IsResponsive() && !isRelay {
			return true
		}
		if isRelay && l.IsInitiator() {
			relayCount++
		}
	}
	return relayCount < minRelayLinkCount && !s.config.Channel.isAtStation()
}

// selectPriority returns the lowest priority, except for a station's reply to a poll. Receipts can be routed around
// a busy forwarder, but not around the station's own uplink, which one neighbor's requests can keep full.
// answerBudget bounds what the replies take from orders.
func selectPriority(message link.Message) link.Priority {
	switch {
	case message.Kind != KindAnswer && message.Kind != KindChange && message.Kind != KindListRequest:
		return link.PrioritySurvey
	case len(message.Body) > maxShortReplySize:
		return link.PriorityBody
	}
	return link.PriorityOrder
}

// sendMessage ignores a refusal by the link, since the next round makes up for the message.
func (s *Surveyor) sendMessage(l *link.Link, message link.Message) {
	// The link of a leaf that forwards is too quiet to reveal a loss before the timeout, which then doubles.
	isGatewayLink := !s.getAccess().IsRelay && !s.config.Certificate.Operator || s.links.Get(l) != nil && s.links.Get(l).isGateway
	if isGatewayLink && !message.Unacknowledged && slices.Contains([]wire.Kind{KindAnnounce, KindFetch, KindPoll, KindCredit}, message.Kind) && !l.Certificate().Operator {
		message.Copies = 1
	}
	if message.Priority = selectPriority(message); l.Send(message) {
		s.counters.WireBytes += uint64((1 + message.Copies) * l.ComputeWireSize(len(message.Body)))
	}
}

// appendBounded appends element, after it has removed the first elements that would make the length exceed limit.
func appendBounded[T any](elements []T, element T, limit int) []T {
	return append(slices.Delete(elements, 0, max(0, len(elements)+1-limit)), element)
}

// drawDelay returns a uniform random duration below limit.
func (s *Surveyor) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(s.config.Random.Int64N(int64(limit)))
}

func (s *Surveyor) getAccess() link.AccessEstimate { return s.config.Endpoint.GetAccessEstimate() }

func newDownlinkBudget(access link.AccessEstimate) wire.Budget {
	return wire.NewBudget(downlinkShare*float64(access.Downlink), float64(access.MTU))
}
