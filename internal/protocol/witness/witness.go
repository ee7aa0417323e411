// Package witness lets a peer ask its witnesses, the peers that its operator named, what it cannot know itself:
// which orders a lost disk may have held, what time it is, and whether a published record has left the device.
// Every peer also answers these questions. A witness has no authority over orders.
//
// The package does no I/O and is not safe for concurrent use. docs/protocol.md describes the protocol.
package witness

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The names of the saved states. Without SnapshotStateName a recovery starts again, and without PublicationsStateName
// every publication is confirmed again.
const (
	SnapshotStateName     = "snapshot"
	PublicationsStateName = "publications"
)

// Clocks are the time sources of a device, apart from the core's monotonic time.
type Clocks struct {
	// WallClock returns the device's Unix time in milliseconds, which may be wrong. If it is nil, no clock expires an order.
	WallClock func(now time.Duration) int64
	// IsWallClockTrusted lets WallClock admit a published order that the witnesses' clocks call postdated.
	IsWallClockTrusted bool
	// IsWallClockSynchronized, unless it is nil, returns whether the kernel reports WallClock as synchronized.
	// The core calls it at most once a second.
	IsWallClockSynchronized func() bool
	// BootID identifies the current boot of the operating system, or is empty. BootTime is the time from that boot to
	// the creation of the core. Together they measure the time between two runs of the program.
	BootID   string
	BootTime time.Duration
	// ReadSuspendedTime, unless it is nil, returns how long the machine has been suspended since the creation of the core.
	ReadSuspendedTime func() time.Duration
}

// Config holds the dependencies of a Service.
type Config struct {
	Endpoint   *link.Endpoint
	Overlay    *overlay.Overlay
	Chain      *chain.Synchronizer
	OrderSet   *orderset.OrderSet
	Successors *successor.Tracker
	Random     *rand.Rand
	Logger     *slog.Logger
	Clocks

	Certificate *record.Certificate
	DeviceKey   ed25519.PrivateKey

	Entries Entries
	// Fingerprint is that of this device.
	Fingerprint record.DeviceFingerprint
	// Pins, unless it is empty, lists the only devices that count as witnesses.
	Pins []record.DeviceFingerprint
	// LogEpoch identifies the latest loss of the log, or is 0 if it needs no recovery.
	LogEpoch uint64
	// IsNeverRun means that the device had no log before LogEpoch.
	IsNeverRun bool
	// HasConsumers means that RecordHandout is called. Without consumers, an old disk repeats nothing.
	HasConsumers bool
	// Published lists the orders on disk that were published at this peer, oldest first.
	Published []record.OrderID
	State     map[string][]byte

	SaveState func(name string, encoded []byte)
	// OnStorageRequested, if set, reports that a publisher on a link holds the record id, and awaits its storage.
	OnStorageRequested func(now time.Duration, l *link.Link, id record.OrderID)
	// IsCaughtUp reports whether the log has everything that the neighbors are known to hold.
	IsCaughtUp func(now time.Duration) bool
	// IsResuming reports that the process has just been suspended, so the packets that arrive may be old.
	IsResuming func(now time.Duration) bool
	// Offer makes the remote end of l fetch a held order.
	Offer func(now time.Duration, l *link.Link, id record.OrderID)
	// Compare makes this peer look for the orders that it lacks at the remote end of l.
	Compare func(now time.Duration, l *link.Link)
	// OnStored reports that the remote peer of l has confirmed the record with the given ID prefix.
	OnStored func(l *link.Link, prefix uint64)
	// OnEligibilityChanged reports that AssessHistory or AssessExpiry may have ended a hold.
	OnEligibilityChanged func()
	// OnWindowChanged reports that a discount may have moved the retention window back.
	OnWindowChanged func(now time.Duration)
}

// Service is one peer's part of the protocol.
type Service struct {
	config    Config
	startedAt time.Duration
	deadline  time.Duration

	contacts       contacts
	directory      directory
	snapshot       *snapshot // nil if the log needs no recovery
	recovery       recovery
	clock          clock
	clockSteps     []clockStep
	postdated      postdatedOrders
	confirmations  confirmations
	republications republications
	counter        counter
	statements     statementTable
	adoptedReports map[record.OrderID]reportedCommand

	// snapshotWrites has the callback, or nil, of each write of the snapshot that is in progress.
	snapshotWrites []func(error)

	clients       link.Table[client]
	listingBudget wire.Budget
	// listingDebtBytes is what listings had taken beyond their share of the uplink at listingDebtAt.
	listingDebtBytes int
	listingDebtAt    time.Duration
}

// client is the state of a link on which this peer answers.
type client struct {
	askedAt       time.Duration
	listingBudget wire.Budget
	watches       []watch
}

// clientTimeout is how long a visit stays open after its last question.
const clientTimeout = time.Minute

// New returns a Service that starts to ask at its first HandleTimer.
func New(now time.Duration, config Config) *Service {
	s := &Service{config: config, startedAt: now, deadline: now, listingDebtAt: now, listingBudget: newListingBudget(totalListingFactor)}
	s.config.State, s.config.Published = nil, nil
	s.adoptedReports = map[record.OrderID]reportedCommand{}
	s.postdated.reviewAt, s.postdated.disputeRoundAt = now, wire.Never
	s.restoreDirectory(config.State[DirectoryStateName])
	s.statements.restore(config.State)
	s.startCounter(now, config.State)
	s.startRecovery(now, config.State[SnapshotStateName])
	s.resetClock(now)
	if s.isIssueTimeDoubtful(now, config.OrderSet.NewestIssuedAt()) {
		s.startDoubtRound(now)
	}
	s.restoreConfirmations(now, config.Published, config.State[PublicationsStateName])
	s.restoreRepublications(now, config.State[republicationsStateName])
	s.HandleCertificatesChanged(now)
	return s
}

func (s *Service) getClient(now time.Duration, l *link.Link) *client {
	c := s.clients.Get(l)
	if c == nil {
		c = s.clients.Add(l)
		c.listingBudget = newListingBudget(1)
	}
	c.askedAt = now
	return c
}

// HandleLinkUp takes a new link into account. Call it after the overlay has.
func (s *Service) HandleLinkUp(now time.Duration, l *link.Link) {
	s.wakeAt(now) // A witness gets the counter on any link.
	if !s.hasResponsiveLink(l) {
		s.contacts.resetBackoff()
		s.handleReconnection(now)
		s.holdForClocks(now)
	}
}

// HandleLinkDown moves the questions on l to other links.
func (s *Service) HandleLinkDown(now time.Duration, l *link.Link, _ link.CloseReason) {
	s.clients.Delete(l)
	s.contacts.forgetLink(l)
	s.Wake(now)
}

// hasResponsiveLink reports whether a link other than excluded answers.
func (s *Service) hasResponsiveLink(excluded *link.Link) bool {
	for l := range s.config.Endpoint.Links() {
		if l != excluded && l.IsResponsive() {
			return true
		}
	}
	return false
}

// HandleMessage processes one message. It ignores unknown kinds.
func (s *Service) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	if kind == KindListingRequest || kind == KindInquiry || kind == KindCounter || kind == KindTimeRequest {
		l.RecordRequest()
	}
	switch kind {
	case KindListingRequest:
		return s.handleListingRequest(now, l, body)
	case KindListing:
		return s.handleListing(now, l, body)
	case KindInquiry:
		return s.handleInquiry(now, l, body)
	case KindVerdict:
		return s.handleVerdict(l, body)
	case KindRefusal:
		return s.handleRefusal(l, body)
	case KindCounter:
		return s.handleCounter(now, l, body)
	case KindCounterAnswer:
		return s.handleCounterAnswer(now, l, body)
	case KindTimeRequest:
		return s.handleTimeRequest(now, l, body)
	case KindTime:
		return s.handleTime(now, l, body)
	case KindDiscounts:
		s.handleDiscounts(l, body)
	case KindCorrections:
		s.handleCorrections(now, l, body)
	case KindStorageRequest:
		return s.handleStorageRequest(now, l, body)
	case KindStored:
		return s.handleStored(now, l, body)
	}
	return nil
}

// IsBusy reports whether a visit must stay open for this protocol.
func (s *Service) IsBusy(now time.Duration, l *link.Link) bool {
	if c := s.clients.Get(l); c != nil && now < c.askedAt+clientTimeout {
		return true
	}
	return slices.ContainsFunc(s.contacts.list, func(w *contact) bool {
		return (w.Link == l || w.Address == l.Address()) && (w.isNeeded || now < w.keptUntil)
	})
}

// Wake makes the Service reconsider unfinished work, after a change of the links, the chain or the log.
func (s *Service) Wake(now time.Duration) {
	if s.needsHead() || s.needsAnswers() || now >= s.counter.roundAt || s.clock.isAsking || len(s.confirmations.jobs) > 0 || s.clients.Len() > 0 {
		s.wakeAt(now)
	}
}

func (s *Service) wakeAt(deadline time.Duration) { s.deadline = min(s.deadline, deadline) }

// NextDeadline returns the time at which HandleTimer must be called.
func (s *Service) NextDeadline() time.Duration { return s.deadline }

// HandleTimer derives all work from the state.
func (s *Service) HandleTimer(now time.Duration) {
	s.deadline = wire.Never
	s.refreshContacts()
	s.advanceHeadComparison(now)
	s.advanceConfirmations(now)
	s.saveRepublications()
	s.answerWatches(now)
	s.saveStatements(now)
	s.advanceCounter(now)
	s.advanceRecovery(now)
	s.advanceDisputes(now)
	s.advanceClock(now)
}

// send sends a message that the remote peer waits for, with a second copy if that is cheap for both.
func (s *Service) send(l *link.Link, message link.Message) {
	estimate := l.GetEstimate()
	rate := min(s.config.Endpoint.GetAccessEstimate().Uplink, estimate.Remote.Downlink)
	if rate.ComputeTransmitTime(l.ComputeWireSize(len(message.Body))) <= estimate.Timeout/8 {
		message.Copies = 1
	}
	l.Send(message)
}
