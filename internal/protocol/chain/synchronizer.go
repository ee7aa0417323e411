// Package chain keeps a peer's administrator chain current, and decides from it which certificates and
// which orders of superseded generations the peer accepts.
//
// Peers exchange chain heads in the handshake and whenever a head changes. A link whose head is not in
// the local chain carries no orders until its rotations have been fetched, verified and saved. The
// package also spreads revocations and seal supplements, the pages that rotations commit to, and reports of unsealed orders.
//
// It does no I/O and is not safe for concurrent use. docs/protocol.md describes the protocol.
package chain

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The message kinds of this package.
const (
	KindHead               = wire.KindChain + iota // the sender's Head
	KindRotationRequest                            // first generation, size limit
	KindRotations                                  // length-prefixed consecutive rotations
	KindPageRequest                                // generation, set index, size limit, bitmap of pages
	KindPages                                      // generation, set index, then page index and page, repeated
	KindAmendmentRequest                           // ID prefixes of the amendments that the sender holds
	KindAmendment                                  // one revocation or supplement
	KindAmendmentOffer                             // empty: the sender holds amendments that it has not sent
	KindAmendmentFetch                             // as KindAmendmentRequest, for one amendment of any size
	KindFetchedAmendment                           // one amendment, or empty
	KindReportNotice                               // empty: the sender holds reports of unsealed orders
	KindReportSubscription                         // empty: the sender asks for offers of all reports, present and future
	KindReportOffer                                // order ID prefix and reporter key prefix, repeated
	KindReportRequest                              // order ID prefixes
	KindReport                                     // signature, length-prefixed certificate, envelope
)

const (
	// maxResponseSize limits a response, unless its first rotation or page alone is larger.
	maxResponseSize = 32 << 10
	// maxUnpacedSize is the largest response that may overtake bulk traffic. The link sends such a message
	// in one burst, which must fit the queue of a slow downlink.
	maxUnpacedSize = 2560
	// responseDuration is the time that one response may occupy the requester's downlink.
	responseDuration = 2 * time.Second
	// minBlockedTimeout is how long a link may stay blocked without progress, plus transfer time. It is
	// long enough for the other side of a fork to fetch the evidence too.
	minBlockedTimeout = 30 * time.Second
	// handshakeLifetime bounds the time from BuildHello or AuthorizeCertificate to HandleLinkUp.
	handshakeLifetime = 2 * time.Minute

	// Each link's budget for amendments, and for rotations and pages that it has had before, in bytes.
	servingBurst, servingRate = 1 << 20, 4 << 10
)

// Config holds the dependencies of a Synchronizer. Only Logger, VerifySignature, Intern, LoadState and ReadState may be nil.
type Config struct {
	Chain       *record.Chain // as enrolled
	Certificate *record.Certificate
	DeviceKey   ed25519.PrivateKey
	GetAccess   func() link.AccessEstimate
	// IsLeaf makes the peer fetch a retirement's pages only for the certificates that it meets, and limits its reports.
	IsLeaf func() bool
	// Index is the order set's index. It is only read.
	Index *orderset.Index
	// IsFirstLog means that the device has had no log before Index.
	IsFirstLog bool
	// State holds the result of earlier SaveState calls, by name. Other names are ignored.
	State map[string][]byte
	// LoadState returns a state that is nil in State, which only those of IsPageState may be. It is called only before the first event.
	LoadState func(name string) []byte
	// ReadState starts a read of the named state. HandleStateRead must follow. Without it, no page is evicted.
	ReadState func(name string)

	VerifySignature record.SignatureVerifier
	Intern          func([]byte) []byte // returns an immutable copy
	Logger          *slog.Logger

	// IsDialing reports whether a handshake that this peer started is in progress.
	IsDialing func() bool
	// IsAskingDeferred reports whether a lack of air time keeps the peer from asking its witnesses, and it has asked too
	// rarely from since on to count them as unreachable. It may be nil.
	IsAskingDeferred func(now, since time.Duration) bool
	// GetWitnessContact describes the contact with the witnesses from the given time on.
	GetWitnessContact func(since time.Duration) WitnessContact
	// ReserveDownlink makes bulk transfers leave room for so many bytes.
	ReserveDownlink func(size int)
	// ReadOrder is orderset.OrderSet.Read.
	ReadOrder func(now time.Duration, id record.OrderID, callback orderset.ReadCallback)
	// SaveState replaces the named state, or removes it if data is empty. HandleSaved must follow.
	SaveState func(name string, data []byte)
	// OnVerified is called when the certificate of a provisional link has proved valid.
	OnVerified func(now time.Duration, l *link.Link)
	// OnUnblocked is called when a link that was blocked may carry orders.
	OnUnblocked func(now time.Duration, l *link.Link)
	// OnPageWaitEnded is called when IsPageAwaited has turned false for an open link.
	OnPageWaitEnded func(now time.Duration, l *link.Link)
	// OnChainChanged is called when Chain returns another chain.
	OnChainChanged func(now time.Duration)
	// OnPagesServed is called when a link gets pages of the given rotation that it has not had before. It may be nil.
	OnPagesServed func(now time.Duration, rotation record.Hash)
	// OnSealChanged is called when CheckSealed may accept an order that it has refused.
	OnSealChanged func(now time.Duration)
	// OnCertificatesChanged is called when the result of IsExcluded may have changed. It may be nil.
	OnCertificatesChanged func(now time.Duration)
}

// Synchronizer holds the chain and everything that derives from it. It implements orderset.Authority.
type Synchronizer struct {
	config Config
	now    time.Duration // of the latest event

	// chain is on disk and in use. saving is being written, and staged is verified but could still be
	// abandoned. Each is nil or extends the one before it, except that Pin may save another branch.
	chain, saving, staged *record.Chain
	// commitAt is when staged is saved even if its source has not finished.
	commitAt time.Duration
	// fetchSource was the last link asked for rotations. Another may be asked at nextFetchAt, even without its answer.
	fetchSource *link.Link
	fetchedAt   time.Duration // when fetchSource was asked
	nextFetchAt time.Duration
	// supplier sent the newest rotation, so it is the first to be asked for its pages.
	supplier *link.Link
	// lateRequestCount counts the rotation requests since the last answer.
	lateRequestCount int
	// announceUntil is when no handshake with an outdated hello can complete any more.
	announceUntil time.Duration
	// scheduler may be nil. Until pagesScheduledUntil, it fetches the seal pages of the rotation that it has fetched.
	scheduler           Scheduler
	pagesScheduledUntil time.Duration
	// pagesOverdueAt is wire.Never unless pages are being fetched.
	pagesOverdueAt time.Duration
	// heldAt is the last update at which delivery was held.
	heldAt           time.Duration
	witnessRoundTrip time.Duration
	// resumedAt is the end of the latest suspension that the monotonic clock omits, or wire.Past.
	resumedAt time.Duration
	// failedLinkTimes are the times at which the latest outageLinkCount unresponsive links have closed.
	failedLinkTimes []time.Duration
	// wasInOutage means that an outage was seen, and that HandleOutageEnded has not followed yet.
	wasInOutage bool
	// heardLink has last refuted an outage. It spares each packet a search through a witness's idle links.
	heardLink *link.Link
	// wasInitial is isInitial at the start of the latest comparison.
	wasInitial bool

	links link.Table[linkState]
	// active holds every link for which hasWork is true.
	active link.Table[linkState]
	// wasHeld is IsDeliveryHeld at the latest update. No link is asked for amendments meanwhile.
	wasHeld bool
	// headQueries holds the links that have asked for a rotation beyond the tip, until they get a confirmed head.
	headQueries link.Table[linkState]
	comparison  comparison
	// hasCurrentChain means that any further rotation is newer than the latest start or outage. See updateCurrency.
	hasCurrentChain           bool
	forks                     forkState
	abandoned                 []abandonedBranch
	abandonedAmendments       []abandonedAmendments
	unexaminedOrders          []record.OrderID      // of the branch that is being left
	getScope                  func() orderset.Scope // may be nil
	upgrade                   upgradeState
	amendments                amendmentSet
	sets                      []*pageSet
	pageFetch, amendmentFetch outstandingFetch
	reports                   reportTable
	reportPacer               reportPacer
	unknownPeers              unknownIssuerLimit
	relayedPageBudget         wire.Budget // for pages that only a neighbor needs
	saver                     saver
	unsealed                  unsealedCache
	deadline                  time.Duration
}

type linkState struct {
	head Head
	// headStatedAt is when the link last showed that it has no rotation beyond the tip or head.
	headStatedAt time.Duration
	// headQueriedAt is the time of the latest queryHead, or wire.Past.
	headQueriedAt time.Duration
	// isChainOnly marks a certificate from an unknown issuer, which proves no identity.
	isChainOnly bool
	// isProvisional marks a link that was opened after its issuer was retired, while the page that must list
	// its certificate is missing.
	isProvisional bool
	// awaitsPage is the result of IsPageAwaited. pageTimeoutAt is 0 unless the page is missing, and may be wire.Never.
	awaitsPage    bool
	pageTimeoutAt time.Duration
	isBlocked     bool
	closeAt       time.Duration // while blocked

	// isStuck marks a head that the link has failed to prove, or that is on another branch.
	isRequested, isStuck bool
	// isHeadQueried means that the latest request only asked whether the link has a rotation beyond the tip.
	isHeadQueried bool
	// nextGeneration is the rotation expected next. stepBack is not 0 during the search for a fork, and
	// doubles while the link's rotations have unknown parents.
	nextGeneration, stepBack uint32
	duplicateCount           uint8
	// Until scheduledUntil, the scheduler fetches the rotation to scheduledGeneration.
	scheduledGeneration uint32
	scheduledUntil      time.Duration

	// awaitsRevocations keeps orders from being taken from the link, for a limited time from claimedAt.
	awaitsRevocations bool
	claimedAt         time.Duration
	// ignoresOrders is the result of IsBlocked.
	ignoresOrders bool

	needsAmendments bool
	amendmentSource amendmentSource
	reportLink      *reportLink // nil until either end has reports
	pageSource      pageSource
	earlyPages      []byte // a KindPages for a rotation that is not in use yet, or nil
	// deferredPageRequest is a KindPageRequest that waits for HandleStateRead, or nil.
	deferredPageRequest []byte

	unfilledRequestCount int // for needed pages of a retirement
	servedGeneration     uint32
	servedPageBytes      int
	servingBudget        wire.Budget
}

// New returns a Synchronizer that continues from config.State, and begins the comparison of heads.
func New(now time.Duration, config Config) *Synchronizer {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Intern == nil {
		config.Intern = bytes.Clone
	}
	s := &Synchronizer{config: config, now: now, pagesScheduledUntil: now, unknownPeers: newUnknownIssuerLimit(), saver: saver{retryAt: wire.Never}}
	s.relayedPageBudget = wire.NewBudget(1/relayedPageInterval.Seconds(), relayedPageBurst)
	s.pagesOverdueAt, s.resumedAt = wire.Never, wire.Past
	s.loadChain()
	s.loadForkState()
	s.loadAbandonedBranches()
	s.loadAmendments()
	s.loadAbandonedAmendments()
	s.restoreAmendments()
	s.loadWitnessRoundTrip()
	s.loadUpgradeState()
	s.loadSets()
	s.inferRevocationGenerations()
	s.reports.refreshAt, s.reportPacer = wire.Never, newReportPacer(0)
	s.scheduleReportRefresh()
	s.comparison = comparison{isActive: true, startedAt: now, linkedAt: now}
	s.deadline, s.wasInitial = now, s.isInitial()
	return s
}

// skipSignature is the verifier for what this peer has verified before.
func skipSignature(ed25519.PublicKey, []byte, []byte) bool { return true }

// Chain returns the chain that is in use. It is on disk.
func (s *Synchronizer) Chain() *record.Chain { return s.chain }

// IsDeliveryHeld reports whether the chain may be stale or is in doubt, so that no order may be delivered.
func (s *Synchronizer) IsDeliveryHeld() bool {
	return s.comparison.isActive || s.staged != nil || s.saving != nil || s.forks.isUndecided()
}

// IsBlocked reports whether messages about orders from l must be ignored. Config.OnUnblocked ends that.
func (s *Synchronizer) IsBlocked(l *link.Link) bool {
	state := s.links.Get(l)
	return state == nil || state.ignoresOrders
}

// IsChainOnly reports whether l's certificate is unverified, so that no other package may see l.
func (s *Synchronizer) IsChainOnly(l *link.Link) bool {
	state := s.links.Get(l)
	return state == nil || state.isChainOnly || state.isProvisional
}

// IsProvisional reports whether l is chain-only just until a page of its retired issuer arrives. Config.OnVerified
// then follows, or l is closed. Any other chain-only link stays so until it closes.
func (s *Synchronizer) IsProvisional(l *link.Link) bool {
	state := s.links.Get(l)
	return state != nil && state.isProvisional
}

// HandleLinkUp must be called before any other package's. It may close l.
func (s *Synchronizer) HandleLinkUp(now time.Duration, l *link.Link) {
	s.now = now
	head, err := DecodeHead(l.RemoteHello())
	if err != nil {
		l.Close(link.ReasonMalformed)
		return
	}
	wasIsolated := s.isIsolated()
	state := s.links.Add(l)
	s.active.Put(l, state)
	state.head, state.headStatedAt, state.servingBudget = head, now, wire.NewBudget(servingRate, servingBurst)
	state.headQueriedAt = wire.Past
	s.hasCurrentChain = s.hasCurrentChain && head.isIn(s.chain)
	state.noteClaim(now)
	if !s.admitLink(l, state) {
		return
	}
	if wasIsolated && !state.isChainOnly {
		s.beginComparison(now)
	}
	if now < s.announceUntil {
		s.sendHead(l, s.BuildHello())
	}
	s.dropExpiredSets()
	s.resetPageSource(state)
	s.update(now)
}

// HandleLinkDown releases the state of l.
func (s *Synchronizer) HandleLinkDown(now time.Duration, l *link.Link, _ link.CloseReason) {
	if s.fetchSource == l {
		s.fetchSource, s.nextFetchAt = nil, now
	}
	if s.supplier == l {
		s.supplier = nil
	}
	if s.pageFetch.source == l {
		s.pageFetch.source = nil
	}
	if s.amendmentFetch.source == l {
		s.amendmentFetch.source = nil
	}
	if !l.IsResponsive() && !s.IsChainOnly(l) {
		s.failedLinkTimes = append(s.failedLinkTimes[max(0, len(s.failedLinkTimes)-outageLinkCount+1):], now)
	}
	s.links.Delete(l)
	s.active.Delete(l)
	s.headQueries.Delete(l)
	s.update(now)
}

// HandleMessage processes a message of this package, from any link, blocked or not.
func (s *Synchronizer) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) (err error) {
	state := s.links.Get(l)
	if state == nil || state.isChainOnly && kind != KindRotations {
		return nil
	}
	s.now = now
	s.active.Put(l, state)
	switch kind {
	case KindHead:
		err = s.handleHead(state, body)
	case KindRotationRequest:
		return s.serveRotations(l, state, body)
	case KindRotations:
		err = s.handleRotations(l, state, body)
	case KindPageRequest:
		return s.servePages(l, state, body)
	case KindPages:
		err = s.handlePages(l, state, body)
	case KindAmendmentRequest:
		return s.serveAmendments(l, state, body)
	case KindAmendment:
		err = s.handleAmendment(state, body)
	case KindAmendmentOffer:
		s.handleAmendmentOffer(&state.amendmentSource)
	case KindAmendmentFetch:
		return s.serveOfferedAmendment(l, state, body)
	case KindFetchedAmendment:
		err = s.handleFetchedAmendment(l, state, body)
	case KindReportNotice, KindReportSubscription, KindReportOffer, KindReportRequest, KindReport:
		err = s.handleReportMessage(l, state, kind, body)
	default:
		return nil
	}
	s.update(now)
	return classifyError(state, err)
}

// classifyError turns an error about a record into the consequence for its link.
func classifyError(state *linkState, err error) error {
	switch {
	case errors.Is(err, wire.ErrMalformed):
		return err
	case !record.IsProvablyInvalid(err):
		return nil
	case state.isChainOnly || state.isProvisional: // such keys are unlimited, and would displace other bans
		return fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return fmt.Errorf("%w: %w", wire.ErrMisbehavior, err)
}

// SetTime must be called before each event of the peer, for the methods that take no time, such as BuildHello.
func (s *Synchronizer) SetTime(now time.Duration) { s.now = now }

// HandleTimer runs the work that is due.
func (s *Synchronizer) HandleTimer(now time.Duration) {
	if now >= s.deadline {
		s.update(now)
	}
}

// NextDeadline returns the time at which HandleTimer must be called. It may be in the past.
func (s *Synchronizer) NextDeadline() time.Duration { return s.deadline }

func (s *Synchronizer) scheduleAt(deadline time.Duration) { s.deadline = min(s.deadline, deadline) }

// update derives all work and the next deadline from the current state. It takes time linear in the
// number of active links, and runs only for this package's own events.
func (s *Synchronizer) update(now time.Duration) {
	s.now, s.deadline = now, wire.Never
	if s.IsDeliveryHeld() {
		s.heldAt = now
	}
	s.advanceComparison()
	s.commitStaged()
	s.updateCurrency()
	s.requestRotations()
	if s.wasHeld && !s.IsDeliveryHeld() {
		s.activateAllLinks()
	}
	s.wasHeld = s.IsDeliveryHeld()
	for l, state := range s.active.All() {
		if l.IsOpen() {
			s.updateBlocking(l, state)
			s.updatePageWait(l, state)
			s.requestAmendments(l, state)
		}
	}
	s.answerHeadQueries()
	s.updateEviction()
	s.requestPages()
	s.fetchOfferedAmendment()
	s.exchangeReports()
	s.deactivateIdleLinks()
	s.startNextSave()
}

func (s *Synchronizer) updateBlocking(l *link.Link, state *linkState) {
	isKnownHead := state.head.isIn(s.chain)
	wasBlocked := state.isBlocked
	state.isBlocked = !isKnownHead || state.isChainOnly || state.isProvisional
	s.updateRevocationWait(l, state)
	ignoredOrders := state.ignoresOrders
	state.ignoresOrders = state.isBlocked || state.awaitsRevocations
	switch {
	case state.isChainOnly && state.head.isIn(s.getTip()):
		l.Close(link.ReasonFinished) // the next handshake verifies the certificate
	case !state.isBlocked:
		if ignoredOrders && !state.ignoresOrders {
			s.config.OnUnblocked(s.now, l)
		}
	case !wasBlocked || !isKnownHead && state.head.isIn(s.getTip()): // the latter waits only for this peer
		s.extendBlockedTimeout(state)
		s.scheduleAt(state.closeAt)
	case s.now >= state.closeAt:
		l.Close(link.ReasonChain)
	default:
		s.scheduleAt(state.closeAt)
	}
}

func (s *Synchronizer) extendBlockedTimeout(state *linkState) {
	state.closeAt = s.now + minBlockedTimeout + s.estimateTransferTime(record.MaxSignedSize)
}

// estimateTransferTime returns the time for size bytes at half the downlink rate.
func (s *Synchronizer) estimateTransferTime(size int) time.Duration {
	return s.config.GetAccess().Downlink.ComputeTransmitTime(2 * size)
}

// estimateResponseTime returns how long to wait for an answer of size bytes before another link is asked.
// A late answer is still used. The remote peer controls the round-trip time, so its share is capped.
func (s *Synchronizer) estimateResponseTime(l *link.Link, size int) time.Duration {
	return min(4*l.RetransmitTimeout(), comparisonTimeout/4+s.estimateTransferTime(maxUnpacedSize)) + s.estimateTransferTime(size)
}

// getResponseSize returns the size limit that this peer puts in its requests.
func (s *Synchronizer) getResponseSize() int {
	return min(maxResponseSize, s.config.GetAccess().Downlink.ComputeBytesIn(responseDuration))
}
