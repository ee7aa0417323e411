// Package checkpoint gives a peer positive evidence that it lacks no order. Witnesses sign what they hold, the
// overlay relays those statements, and a peer whose neighbors bring none, or withhold an order that one covers,
// turns to a witness and to new neighbors.
//
// The package does no I/O and is not safe for concurrent use. docs/protocol.md describes the protocol.
package checkpoint

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxCurrentAge is the age of a satisfied proof up to which a peer is current.
	MaxCurrentAge = 28 * time.Second

	// The clocks of two devices are assumed to differ in rate by at most one part in driftDivisor.
	driftDivisor = 10_000
	// maxClockStep is the largest step of the wall clock between two events that is not taken for a suspension.
	maxClockStep = time.Second
)

// Config holds the dependencies of a Service.
type Config struct {
	// CanVouch returns false while the peer must issue no checkpoint, because it has stopped taking orders.
	CanVouch func() bool

	// IsCellBase and IsCellStation are the roles in a radio cell.
	IsCellBase, IsCellStation bool

	Endpoint    *link.Endpoint
	Overlay     *overlay.Overlay
	Chain       *chain.Synchronizer
	OrderSet    *orderset.OrderSet
	Transfer    *transfer.Transfer
	Reconciler  *reconcile.Reconciler
	Witnesses   *witness.Service
	Certificate *record.Certificate
	DeviceKey   ed25519.PrivateKey
	// Random must be cryptographically strong: hash chains and nonces come from it.
	Random        *rand.Rand
	Logger        *slog.Logger
	PublicKeyCost time.Duration
	// VerifySignature may be nil.
	VerifySignature record.SignatureVerifier
	// WallClock returns Unix milliseconds. Only its steps matter. If it is nil, no suspension is noticed.
	WallClock func(now time.Duration) int64
	// OnSend observes each reply to a signal. It may be nil.
	OnSend func(kind wire.Kind, body, tail []byte)
}

// Service is one peer's part of the protocol.
type Service struct {
	config   Config
	deadline time.Duration
	// wallOffset is the wall clock minus the monotonic clock at the last event, in milliseconds.
	wallOffset int64
	// connectedAt is when the peer started, resumed, or got a link after having none.
	connectedAt time.Duration
	// isQuiet means that no order has arrived for dormancyDelay.
	isQuiet bool
	// isAlert means that a burst is under way, and that the downlink has room for more proofs.
	isAlert bool

	streams     []*stream
	directory   directory
	issuer      issuer
	holdings    holdings
	feed        feed
	polling     polling
	escapeState escapeState
	standby     standby
	cell        cellState
	neighbors   link.Table[neighbor]
	subscribers link.Table[neighbor] // includes every neighbor whose request for proofs is in force
	// latest describes the newest satisfied proof.
	latest        evidence
	counters      Counters
	meteredBudget wire.Budget
}

// evidence dates a satisfied proof on the local monotonic clock.
type evidence struct {
	// signer is nil if there is no evidence.
	signer *record.Certificate
	// issuedAt is a lower bound, if the clocks have not drifted since anchoredAt.
	issuedAt, anchoredAt time.Duration
	// isExact means that the peer held no order that the witness lacked.
	isExact bool
}

// neighbor is the state of a link that has used the protocol.
type neighbor struct {
	subscriber
	standbyClient
	// askedAt and version belong to this peer's latest request on the link.
	askedAt time.Duration
	version uint8
	// offeredPrefix is the latest withheld order that the link has offered.
	offeredPrefix uint64
	// busyUntil keeps a visit open while it queries this peer.
	busyUntil time.Duration
	// budget limits the messages of the link that cause work.
	budget wire.Budget
}

// Counters are totals since New.
type Counters struct {
	// Queries and Visits count the questions and connection attempts to witnesses.
	Queries, Visits uint64
	// Searches counts the failures of the neighbors that have started a search for others.
	Searches uint64
	// Answers counts the replies to other peers' queries, and DroppedQueries those above the budget.
	Answers, DroppedQueries uint64
}

// Status says whether a peer is current.
type Status struct {
	IsCurrent bool
	// WitnessName is empty if no proof has been satisfied since the start. Age is then 0.
	WitnessName string
	// Age is an upper bound on the time since that witness held nothing of which this peer lacks the header.
	Age      time.Duration
	Counters Counters
}

// New returns a Service that starts to ask at its first HandleTimer, and subscribes it to config.OrderSet.
func New(now time.Duration, config Config) *Service {
	if config.VerifySignature == nil {
		config.VerifySignature = ed25519.Verify
	}
	s := &Service{config: config, deadline: now, latest: evidence{issuedAt: wire.Past}}
	s.meteredBudget = wire.NewBudget(1/meteredReplyInterval.Seconds(), meteredReplyBurst)
	s.wallOffset = s.measureClockStep(now).Milliseconds()
	s.feed.relayedAt, s.standby = wire.Past, standby{exposedUntil: wire.Past, weakenedUntil: wire.Past, openAt: wire.Never}
	s.issuer.startRun(now, config.Random)
	s.directory.generation = config.Chain.Chain().Generation()
	s.restartSearch(now)
	config.OrderSet.Subscribe(s.handleAccepted)
	return s
}

func (s *Service) getNeighbor(l *link.Link) *neighbor {
	const messagesPerSecond, messageBurst = 2, 12
	n := s.neighbors.Get(l)
	if n == nil {
		n = s.neighbors.Add(l)
		n.askedAt, n.budget = wire.Past, wire.NewBudget(messagesPerSecond, messageBurst)
	}
	return n
}

// restartSearch forgets the failures of an outage.
func (s *Service) restartSearch(now time.Duration) {
	s.connectedAt, s.feed.rounds, s.polling.rounds = now, rounds{}, rounds{}
	s.wakeAt(now)
}

// HandleLinkUp takes a new link into account. Call it after the overlay has.
func (s *Service) HandleLinkUp(now time.Duration, l *link.Link) {
	if s.config.Overlay.NeighborCount() == 1 && s.config.Overlay.IsNeighbor(l) && now > s.connectedAt+MaxCurrentAge {
		s.restartSearch(now)
	}
	s.handleContactChange(now, l)
	if s.feed.link == nil {
		s.wakeAt(now)
	}
	if s.feed.rounds.count > 0 && l.IsInitiator() && s.config.Overlay.IsNeighbor(l) && s.isWitnessAlive(now) {
		s.requestProof(now, l)
	}
}

// HandleLinkDown forgets l.
func (s *Service) HandleLinkDown(now time.Duration, l *link.Link, reason link.CloseReason) {
	s.neighbors.Delete(l)
	s.subscribers.Delete(l)
	if w := s.findStandby(l); w != nil && reason == link.ReasonOverload {
		w.faultedAt = now
	}
	if reason.Cause() == link.ReasonFull {
		s.resumeVisit(now, l)
	}
	s.handleContactChange(now, l)
	if s.feed.link == l {
		s.feed.link = nil
		s.wakeAt(now)
	}
}

// HandleMessage processes one message. It ignores unknown kinds.
func (s *Service) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	s.CheckWallClock(now)
	if kind == KindNotice { // Orders set their rate.
		return s.handleNotice(now, l, body)
	}
	n := s.getNeighbor(l)
	if !n.budget.Take(now, 1) {
		l.ChargeWaste(len(body))
		return nil
	}
	switch kind {
	case KindRequest:
		return s.handleRequest(now, l, n, body)
	case KindRepeat:
		return s.handleRepeat(now, l, &n.subscriber, body)
	case KindProof, KindTick:
		return s.handleRelayed(now, l, n, kind, body)
	case KindQuery:
		return s.handleLinkQuery(now, l, body)
	case KindAnswer:
		return s.handleAnswer(now, l, body)
	case KindRefusal:
		s.handleRefusal(now, body)
	case KindStandby:
		s.handleStandby(now, l, n)
	case KindStandbyRefusal:
		s.handleStandbyRefusal(now, l)
	}
	return nil
}

// HandleSignal processes one datagram outside a link, whose source address proves nothing.
func (s *Service) HandleSignal(now time.Duration, from netip.AddrPort, kind wire.Kind, body []byte) {
	s.CheckWallClock(now)
	switch kind {
	case KindQuery, KindCertificateQuery:
		s.handleSignalQuery(now, from, kind, body)
	case KindAnswer:
		_ = s.handleAnswer(now, nil, body) // There is no link to close.
	case KindRefusal:
		s.handleRefusal(now, body)
	case KindCertificate:
		s.handleCertificate(now, body)
	}
}

func (s *Service) wakeAt(deadline time.Duration) { s.deadline = min(s.deadline, deadline) }

// isDue reports whether deadline has passed. If not, it schedules HandleTimer for then.
func (s *Service) isDue(now, deadline time.Duration) bool {
	if now < deadline {
		s.wakeAt(deadline)
	}
	return now >= deadline
}

// NextDeadline returns the time at which HandleTimer must be called.
func (s *Service) NextDeadline() time.Duration { return s.deadline }

// HandleTimer derives all work from the state.
func (s *Service) HandleTimer(now time.Duration) {
	s.CheckWallClock(now)
	s.refreshStreams(now)
	for _, w := range s.streams {
		s.evaluateStream(now, w)
	}
	if s.deadline = wire.Never; s.config.IsCellStation {
		s.handleStationTimer(now)
		return
	}
	s.updateDormancy(now)
	s.serveOwnProof(now)
	s.askNeighbors(now)
	s.pollWitnesses(now)
	s.crossCheck(now)
	s.escape(now)
	s.maintainStandbyLinks(now)
}

// measureClockStep returns how far the wall clock has moved against the monotonic one since the last event.
func (s *Service) measureClockStep(now time.Duration) time.Duration {
	if s.config.WallClock == nil {
		return 0
	}
	return time.Duration(s.config.WallClock(now)-now.Milliseconds()-s.wallOffset) * time.Millisecond
}

// CheckWallClock discards every anchor after a step of the wall clock, since the monotonic clock stops during a suspension.
func (s *Service) CheckWallClock(now time.Duration) {
	step := s.measureClockStep(now)
	s.wallOffset += step.Milliseconds()
	if step.Abs() <= maxClockStep {
		return
	}
	s.latest.issuedAt = max(s.latest.issuedAt-step.Abs(), wire.Past)
	s.feed.relayedAt = wire.Past
	for _, w := range s.streams {
		w.dropAnchor()
	}
	s.issuer.startRun(now, s.config.Random)
	s.restartSearch(now)
}

// GetStatus returns the current state.
func (s *Service) GetStatus(now time.Duration) Status {
	status := Status{Counters: s.counters}
	if s.latest.signer != nil {
		status.WitnessName = s.latest.signer.Name
		status.Age = now - s.latest.issuedAt + (now-s.latest.anchoredAt)/driftDivisor + s.measureClockStep(now).Abs()
		status.IsCurrent = status.Age >= 0 && status.Age <= MaxCurrentAge
	}
	return status
}

// IsExact reports whether the peer is current, and held exactly what the witness held.
func (s *Service) IsExact(now time.Duration) bool {
	return s.latest.isExact && s.GetStatus(now).IsCurrent
}
