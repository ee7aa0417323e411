// Package witness connects a peer with its witnesses, the peers that its operator named. It asks them for the time and
// the chain head, registers, requests the heads for a fence, and confirms published records.
// Every peer also answers these questions. A witness has no authority over orders.
//
// The package does no I/O and is not safe for concurrent use. docs/protocol.md describes the protocol.
package witness

import (
	"cmp"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/knowntime"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The kinds of messages, apart from those of packages starts and registration. Earlier releases have used the other kinds of this range.
const (
	KindTimeRequest    = wire.KindWitness + 2 // the sender's monotonic time (8 bytes)
	KindTime           = wire.KindWitness + 3 // that time, and the sender's Unix time in milliseconds (8 bytes each)
	KindStorageRequest = wire.KindWitness + 4 // record ID, and flags: find a further holder, name successors
	KindStored         = wire.KindWitness + 5 // record ID, a storageLevel, and the ID prefixes of successors
)

// PublicationsStateName names the saved progress of the publications. Without it, every one is confirmed again.
const PublicationsStateName = "publications"

// Clocks are the time sources of a device.
type Clocks = knowntime.Sources

// Config holds the dependencies of a Service.
type Config struct {
	Endpoint      *link.Endpoint
	Overlay       *overlay.Overlay
	Chain         *chain.Synchronizer
	OrderSet      *orderset.OrderSet
	Successors    *successor.Tracker
	Heads         *heads.Comparer
	Random        *rand.Rand
	Logger        *slog.Logger
	Clocks        knowntime.Sources
	PublicKeyCost time.Duration
	// VerifySignature may be nil.
	VerifySignature record.SignatureVerifier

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
	HasDiskCap bool
	// Published lists the orders on disk that were published at this peer, oldest first.
	Published      []record.OrderID
	State, Journal map[string][]byte

	WriteJournal wire.JournalWriter
	SaveState    func(name string, encoded []byte)
	// OnStorageRequested, if set, reports that a publisher on a link holds the record id, and awaits its storage.
	OnStorageRequested func(now time.Duration, l *link.Link, id record.OrderID)
	// IsAskingDeferred is chain.Config.IsAskingDeferred.
	IsAskingDeferred func(now, since time.Duration) bool
	// IsCaughtUp reports whether the log has everything that the neighbors are known to hold.
	IsCaughtUp func(now time.Duration) bool
	// IsOrderWaiting reports whether an order of this device waits for the time, the fence or the confirmation.
	IsOrderWaiting func() bool
	// GetTokenNote and OnTokenNote are GetNote and OnNote of registration.Config.
	GetTokenNote func() []byte
	OnTokenNote  func(now time.Duration, note []byte)
	// ListFloorWrites returns the journal's entries for what OnTokenNote and the heads of a fence have supplied.
	ListFloorWrites func() []wire.JournalWrite
	// NeedsCheckpoint reports whether a request to that witness should ask for one. BuildCheckpoint returns this peer's, or nil.
	NeedsCheckpoint func(now time.Duration, address netip.AddrPort) bool
	BuildCheckpoint func(now time.Duration) []byte
	// OnCheckpoint takes the result of BuildCheckpoint at a witness, which was after builtAfter.
	OnCheckpoint func(now time.Duration, address netip.AddrPort, signer *record.Certificate, builtAfter time.Duration, encoded []byte)
	// Offer makes the remote end of l fetch a held order.
	Offer func(now time.Duration, l *link.Link, id record.OrderID)
	// Compare makes this peer look for the orders that it lacks at the remote end of l.
	Compare func(now time.Duration, l *link.Link)
	// OnStored reports that the remote peer of l has confirmed the record with the given ID prefix.
	OnStored func(l *link.Link, prefix uint64)
	// OnRecipientsChanged reports a change of ListRecipients, and OnNamed that IsNamed has become true.
	OnRecipientsChanged func(now time.Duration)
	OnNamed             func()
	// OnMoveCompleted reports that DescribeMove now returns "".
	OnMoveCompleted func()
	// OnEvidenceChanged reports a change of GetEvidence other than by the passing of time. isTimeChanged includes its Time.
	OnEvidenceChanged func(now time.Duration, isTimeChanged bool)
}

// Service is one peer's part of the protocol.
type Service struct {
	config   Config
	deadline time.Duration

	contacts       contacts
	directory      directory
	start          start
	move           *move // nil unless another list of witnesses is due
	handovers      handovers
	server         server
	confirmations  confirmations
	republications republications
	clients        link.Table[client]

	unverifiedMoveUntil time.Duration
}

// client is the state of a link on which this peer answers requests of KindStorageRequest or pages.
type client struct {
	askedAt time.Duration
	watches []watch
}

// clientTimeout is how long a visit stays open after its last question.
const clientTimeout = time.Minute

// New returns a Service that starts to ask at its first HandleTimer.
func New(now time.Duration, config Config) *Service {
	s := &Service{config: config, deadline: now, handovers: loadHandovers(config.Journal), unverifiedMoveUntil: wire.Past}
	s.config.State, s.config.Journal, s.config.Published = nil, nil, nil
	s.restoreDirectory(config.State[DirectoryStateName])
	s.restoreStart(now, config.Journal)
	s.restoreConfirmations(now, config.Published, config.State[PublicationsStateName])
	s.restoreRepublications(now, config.State[republicationsStateName])
	s.HandleCertificatesChanged(now)
	return s
}

func (s *Service) getClient(now time.Duration, l *link.Link) *client {
	c := s.clients.Add(l)
	c.askedAt = now
	return c
}

// HandleLinkUp takes a new link into account. Call it after the overlay has.
func (s *Service) HandleLinkUp(now time.Duration, l *link.Link) {
	s.wakeAt(now) // A witness gets the token on any link.
	if !s.hasResponsiveLink(l) {
		s.contacts.resetBackoff()
		s.start.tracker.HandleFirstLink(now)
		s.reportEvidence(now)
	}
	s.beginProbe(now)
}

// HandleLinkDown moves the questions on l to other links.
func (s *Service) HandleLinkDown(now time.Duration, l *link.Link, _ link.CloseReason) {
	s.clients.Delete(l)
	s.contacts.forgetLink(l)
	s.probeAfterClose(now, l)
	s.Wake(now)
}

// HandleDialRefused records that the peer at address has refused this device's certificate. Nothing authenticates that,
// so it is only reported.
func (s *Service) HandleDialRefused(address netip.AddrPort) {
	for _, w := range s.contacts.list {
		w.hasRefused = w.hasRefused || w.Address == address
	}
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
	switch kind {
	case starts.KindRequest:
		l.RecordRequest()
		return s.server.starts.HandleMessage(now, l, body)
	case starts.KindAnswer:
		return s.handleLinkAnswer(now, l, body)
	case registration.KindPage:
		return s.handlePage(now, l, body)
	case KindTimeRequest:
		return s.handleTimeRequest(now, l, body)
	case KindTime:
		return s.handleTime(now, l, body)
	case KindStorageRequest:
		return s.handleStorageRequest(now, l, body)
	case KindStored:
		return s.handleStored(now, l, body)
	}
	return nil
}

// IsBusy reports whether a visit must stay open for this protocol.
func (s *Service) IsBusy(now time.Duration, l *link.Link) bool {
	if c := s.clients.Get(l); c != nil && now < c.askedAt+clientTimeout || s.isCandidateBusy(now, l) {
		return true
	}
	return slices.ContainsFunc(s.contacts.list, func(w *contact) bool {
		return (w.Link == l || w.Address == l.Address()) && (w.isNeeded || now < max(w.keptUntil, w.exchange.keptUntil))
	})
}

// Wake makes the Service reconsider unfinished work, after a change of the links, the chain or the log.
func (s *Service) Wake(now time.Duration) {
	if s.needsHead() || s.start.isActive || s.start.areAmendmentsAwaited || s.move != nil || len(s.handovers.recipients) > 0 ||
		s.config.Heads.IsDue(now) || len(s.confirmations.jobs) > 0 || s.clients.Len() > 0 {
		s.wakeAt(now)
	}
}

func (s *Service) wakeAt(deadline time.Duration) { s.deadline = min(s.deadline, deadline) }

// NextDeadline returns the time at which HandleTimer must be called.
func (s *Service) NextDeadline() time.Duration {
	return min(s.getClientDeadline(), s.server.starts.NextDeadline(), s.server.tokens.NextDeadline())
}

func (s *Service) getClientDeadline() time.Duration {
	if s.start.isChainAwaited && !s.config.Chain.IsDeliveryHeld() {
		return wire.Past
	}
	return s.deadline
}

// HandleTimer derives all work from the state.
func (s *Service) HandleTimer(now time.Duration) {
	s.server.starts.HandleTimer(now)
	s.server.tokens.CheckDeferred(now, cmp.Or(s.config.PublicKeyCost, defaultPublicKeyCost))
	if s.server.tokens.WriteBatch(now); now < s.getClientDeadline() {
		return
	}
	s.deadline = wire.Never
	s.refreshContacts()
	s.advanceConfirmations(now)
	s.saveRepublications()
	s.answerWatches(now)
	s.advanceStart(now)
	s.advanceHandovers(now)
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
