// Package overlay chooses a peer's neighbors and keeps them alive: bootstrap, peer sampling, NAT traversal,
// admission, link replacement and bans.
//
// The package does no I/O and is not safe for concurrent use. docs/protocol.md describes the protocol.
package overlay

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Config configures an Overlay. The callbacks are required unless stated otherwise.
type Config struct {
	Endpoint    *link.Endpoint
	Certificate *record.Certificate
	// Link is the stated class. Roles follow from the estimates of Endpoint.
	Link   record.LinkClass
	Random *rand.Rand
	// Bootstrap peers supply the first addresses. Pinned peers are always neighbors.
	Bootstrap, Pinned []netip.AddrPort
	// SavedState is the last argument of SaveState, or nil.
	SavedState []byte
	Logger     *slog.Logger

	// OnNeighbor is called at both ends, from HandleLinkUp, for a link that carries broadcast. Other links are visits.
	OnNeighbor func(now time.Duration, l *link.Link)
	// OnFeedEnded is called for a visit that stays open, but no longer carries broadcast.
	OnFeedEnded func(now time.Duration, l *link.Link)
	// IsBusy reports whether a visit must stay open for catch-up.
	IsBusy func(l *link.Link) bool
	// IsWitnessing, if not nil, reports whether a visit must stay open for questions to or from a witness.
	IsWitnessing func(now time.Duration, l *link.Link) bool
	// GetBusyTime returns until when the witnesses are busy with starts. A peer with addresses spares them its handshakes. It may be nil.
	GetBusyTime func() time.Duration
	// AreWitnessesBusy reports whether one has lately answered that. It and GetDialPhase may be nil together.
	AreWitnessesBusy func(now time.Duration) bool
	GetDialPhase     func(now time.Duration) DialPhase
	// HasEnoughSources reports that new orders would arrive in time without further links.
	HasEnoughSources func(now time.Duration) bool
	// IsSubscribed reports whether a link pushes new orders to this peer.
	IsSubscribed func(*link.Link) bool
	// GetLatestOrder returns the ID prefix of the order that a peer in an eclipse most likely lacks, or 0.
	GetLatestOrder func() uint64
	// KnowsOrder reports whether this peer has verified or refused the header of an order.
	KnowsOrder func(prefix uint64) bool
	// HasListedOrder reports whether a link has listed a missing order that proved real.
	HasListedOrder func(*link.Link) bool
	// HasCellLink, if not nil, reports whether a station of this base has the address or the serial number. A dial would replace its link.
	HasCellLink func(address netip.AddrPort, serial uint32) bool
	// GetAirTime, if not nil, confines the peer, and is the source of Overlay.GetAirTime.
	GetAirTime func(now time.Duration) time.Duration
	// SaveState persists the address book. It may retain its argument.
	SaveState func(encoded []byte)
}

// maxInitialRoundTrip bounds the guess from the uplink rate. A slow radio has a short round trip, and pings are cheap to repeat.
const maxInitialRoundTrip = 1700 * time.Millisecond

// defaultRoundTrip is the guess of a peer whose uplink is unknown.
const defaultRoundTrip = 250 * time.Millisecond

// role says why a link exists.
type role uint8

const (
	roleChosen       role = iota // neighbor that this peer selected from its address book
	rolePinned                   // neighbor that the operator configured
	roleInbound                  // neighbor that selected this peer
	rolePoll                     // attempt that ends with its pong; see search
	roleBootstrap                // short link to a bootstrap peer
	roleWitness                  // short link to a bootstrap peer, without a query
	roleInboundVisit             // short link that the remote peer opened
)

func (r role) isNeighbor() bool { return r <= roleInbound }

// linkState is the overlay's state for one link.
type linkState struct {
	link          *link.Link
	openedAddress netip.AddrPort
	// candidate is the entry that was dialed, or nil for an inbound link.
	candidate *candidate
	// alternate is the address that the remote peer states in the other IP version, or nil.
	alternate *netip.AddrPort
	// requestBudget limits the queries and punches that this link may cause.
	requestBudget  wire.Budget
	dialBackBudget wire.Budget
	// addedAtOrder and offeredAtOrder are values of quality.orderCount. The latter is 0 before the first offer.
	addedAtOrder, offeredAtOrder uint32
	distrustedUntil              time.Duration // see distrustDuration
	role                         role
	class                        applicantClass // of the remote peer
	isWelcomed                   bool           // the remote peer has confirmed a link that this peer dialed
	isInsideSite                 bool           // Overlay.isInsideSite when the link opened
	isRetiring                   bool           // is closed as soon as a replacement is confirmed
	isOnTrial                    bool           // see trials
	isSubstitute                 bool           // opened while awaitsFormerNeighbors, and has delivered nothing since
	isHinted                     bool           // its trial follows a hint
	provenAt                     time.Duration  // of the latest EndTrial, or 0
	isFeed                       bool           // a visit that carries broadcast; see purposeFeed
	standby                      standbyKind
	pendingQueryCount            uint8
}

// Overlay maintains the links of one peer.
type Overlay struct {
	config Config
	access link.AccessEstimate // of this peer
	pace   pace
	book   addressBook
	bans   banList

	links             link.Table[linkState]
	linksByAddress    map[netip.AddrPort]*linkState // the newest link with each openedAddress
	chosen            []*linkState                  // the links with roleChosen
	neighborCount     int
	siteNeighborCount int // the neighbors with isInsideSite
	pinned            []*candidate
	attempts          []*attempt
	expiredAttempts   []*attempt

	local        LocalNetwork
	lan          lanDiscovery
	selection    selection
	admission    admission
	discovery    discovery
	deferrals    deferrals
	quality      quality
	health       health
	trials       trials
	search       search
	nat          natDetector
	reachability reachability
	clones       cloneDetector
	saver        saver

	// roundTrip estimates the round-trip time to a peer that has no link yet.
	roundTrip          time.Duration
	hasRoundTripSample bool
	signalBudget       wire.Budget
	// maintainAt is the time of the next run of maintainLinks.
	maintainAt time.Duration
	startedAt  time.Duration
}

// New returns an Overlay that starts to connect at its first HandleTimer.
func New(now time.Duration, config Config) *Overlay {
	o := &Overlay{
		config: config, maintainAt: now, startedAt: now, linksByAddress: map[netip.AddrPort]*linkState{},
		admission: admission{sweepAt: wire.Never, shedAt: wire.Never, scanBudget: wire.NewBudget(500, 100)},
		saver:     newSaver(), health: newHealth(now), reachability: reachability{testAt: now},
		search: search{speedUpAt: now + maxProofAge, doubtedAt: wire.Past},
	}
	o.applyAccess(now)
	o.roundTrip = min(100*time.Millisecond+o.access.Uplink.ComputeTransmitTime(4000), maxInitialRoundTrip)
	if isGuess := !config.Endpoint.GetAccessStatus().IsUplinkMeasured && o.access.Uplink < link.ConvertKbit(config.Link.UplinkKbit); isGuess {
		o.roundTrip = defaultRoundTrip
	}
	config.Endpoint.ObserveAccess(o.handleAccessChange)
	for index := range o.book.rankKey {
		o.book.rankKey[index] = byte(config.Random.Uint32())
	}
	o.quality = quality{
		checkAt: wire.Never, rotateAt: now + o.addJitter(o.pace.refresh),
		budget:     newReplacementBudget(o.pace),
		testBudget: wire.NewBudget(1/(4*o.pace.deficitAttempt).Seconds(), 16),
	}
	if err := o.restoreState(now, config.SavedState); err != nil {
		config.Logger.Warn("saved address book is unreadable; joining from the bootstrap addresses", "error", err)
	}
	o.startDiscovery(now)
	o.SetBootstrap(now, config.Bootstrap, config.Pinned)
	return o
}

// SetBootstrap replaces the configured addresses, for host names that resolve after the start.
// Existing links stay open.
func (o *Overlay) SetBootstrap(now time.Duration, bootstrap, pinned []netip.AddrPort) {
	o.discovery.bootstrap = mergeConfigured(o.discovery.bootstrap, bootstrap)
	o.pinned = mergeConfigured(o.pinned, pinned)
	if !o.discovery.hasJoined {
		o.startRound(o.getJoinAnswerCount())
	}
	o.wakeAt(now)
}

// mergeConfigured returns one candidate for each distinct address, and reuses those in old.
func mergeConfigured(old []*candidate, addresses []netip.AddrPort) (merged []*candidate) {
	for _, address := range addresses {
		address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
		hasAddress := func(c *candidate) bool { return c.address == address }
		if slices.ContainsFunc(merged, hasAddress) {
			continue
		}
		if index := slices.IndexFunc(old, hasAddress); index >= 0 {
			merged = append(merged, old[index])
		} else {
			merged = append(merged, &candidate{descriptor: descriptor{address: address, serial: unknownSerial}})
		}
	}
	return merged
}

// NeighborCount returns the number of links that carry broadcast.
func (o *Overlay) NeighborCount() int { return o.neighborCount }

// IsNeighbor reports whether l carries broadcast.
func (o *Overlay) IsNeighbor(l *link.Link) bool {
	state := o.links.Get(l)
	return state != nil && state.role.isNeighbor()
}

// NextDeadline returns the time at which HandleTimer must be called.
func (o *Overlay) NextDeadline() time.Duration {
	return min(o.maintainAt, o.admission.sweepAt, o.health.checkAt, o.search.speedUpAt)
}

// HandleTimer runs the work that is due.
func (o *Overlay) HandleTimer(now time.Duration) {
	if now >= o.admission.sweepAt {
		o.closeIdleInboundVisits(now)
	}
	if now >= o.health.checkAt {
		o.checkHealth(now)
	}
	if now >= min(o.maintainAt, o.search.speedUpAt) {
		o.maintainLinks(now)
	}
}

// maintainLinks runs every step that depends on time or on the set of links. Each step requests its next run.
func (o *Overlay) maintainLinks(now time.Duration) {
	if o.maintainAt = wire.Never; o.IsConfined() {
		o.maintainConfinedLinks(now)
		return
	}
	o.advanceAttempts(now)
	o.shedInboundLinks(now)
	o.probeSilentDependents(now)
	o.checkQuality(now)
	o.closeSurplus(now, nil)
	o.searchLAN(now)
	o.connectPinned(now)
	o.fillSlots(now)
	o.runTrials(now)
	o.runSearch(now)
	o.testReachability(now)
	o.discoverPeers(now)
	o.saveState(now)
}

func (o *Overlay) wakeAt(deadline time.Duration) { o.maintainAt = min(o.maintainAt, deadline) }

// isDue reports whether deadline has passed. If not, it schedules maintainLinks for then.
func (o *Overlay) isDue(now, deadline time.Duration) bool {
	if now < deadline {
		o.wakeAt(deadline)
	}
	return now >= deadline
}

func (o *Overlay) addJitter(mean time.Duration) time.Duration {
	return wire.AddJitter(o.config.Random, mean)
}

// HandleLinkUp decides whether a new link is a neighbor or a visit, or closes it.
func (o *Overlay) HandleLinkUp(now time.Duration, l *link.Link) {
	if l.IsInitiator() {
		o.completeAttempt(now, l)
	} else {
		o.noteSource(now, l.Address())
		o.admitLink(now, l)
	}
}

func (o *Overlay) addLink(now time.Duration, l *link.Link, linkRole role, c *candidate) *linkState {
	if isLocal(l.Address()) && o.nat.hasGlobalAddress() || o.isInsideSite(l.Address()) {
		l.MarkLocal()
	}
	if !l.IsInitiator() && l.Purpose()&purposePunchable == 0 {
		l.MarkUnreachable()
	}
	state := o.links.Add(l)
	*state = linkState{
		link: l, openedAddress: l.Address(), candidate: c, role: linkRole, addedAtOrder: o.quality.orderCount,
		requestBudget: wire.NewBudget(requestsPerSecond, requestBurst), dialBackBudget: wire.NewBudget(dialBacksPerSecond, dialBackBurst),
		class: getApplicantClass(l.GetRemoteAccess()),
	}
	o.linksByAddress[state.openedAddress] = state
	if linkRole == roleChosen {
		o.chosen = append(o.chosen, state)
	}
	if linkRole.isNeighbor() {
		wasIsolated := o.IsIsolated()
		state.isInsideSite = o.isInsideSite(l.Address())
		o.neighborCount++
		o.siteNeighborCount += int(encodeBool(state.isInsideSite))
		if wasIsolated && !o.IsIsolated() {
			o.handleReconnection(now)
		}
	}
	if state.isFeed = !linkRole.isNeighbor() && l.Purpose()&purposeFeed != 0 && o.admission.admitFeed(l); state.isFeed || linkRole.isNeighbor() {
		o.config.OnNeighbor(now, l)
	}
	return state
}

// closeLink closes a link and frees its slot at once.
func (o *Overlay) closeLink(now time.Duration, state *linkState, reason link.CloseReason) {
	state.link.Close(reason)
	o.HandleLinkDown(now, state.link, reason)
}

// HandleLinkDown frees the link's slot and starts its replacement.
func (o *Overlay) HandleLinkDown(now time.Duration, l *link.Link, reason link.CloseReason) {
	state := o.links.Get(l)
	if state == nil {
		return
	}
	o.links.Delete(l)
	if o.health.proofLink == l {
		o.health.proofLink = nil
	}
	if o.linksByAddress[state.openedAddress] == state {
		delete(o.linksByAddress, state.openedAddress)
	}
	o.reachability.markContacted(l.Address())
	isThisLink := func(other *linkState) bool { return other == state }
	o.discovery.visits = slices.DeleteFunc(o.discovery.visits, isThisLink)
	if state.candidate != nil {
		state.candidate.inUse = false
		if reason.IsRemote() && reason.Cause() == link.ReasonCloned && o.recordCloneReport(now, l, state.candidate) {
			reason = link.ReasonReplaced
		}
	}
	if state.role.isNeighbor() {
		o.siteNeighborCount -= int(encodeBool(state.isInsideSite))
		if o.neighborCount--; o.neighborCount == 0 && reason != link.ReasonReplaced && reason != link.ReasonCloned && reason != link.ReasonShutdown {
			o.config.Logger.Warn("no neighbors left; reconnecting", "reason", reason.String())
		}
	}
	switch state.role {
	case roleChosen:
		o.chosen = slices.DeleteFunc(o.chosen, isThisLink)
		o.handleChosenLoss(now, state, reason)
	case rolePinned:
		state.candidate.recordFailure(now)
	case roleBootstrap:
		if state.pendingQueryCount > 0 {
			state.candidate.recordFailure(now)
		}
	case roleInbound, roleInboundVisit:
		o.admission.release(state, reason)
	}
	if reason == link.ReasonTimeout && state.role.isNeighbor() {
		o.probeNeighbors(now)
	}
	if state.role != roleInboundVisit || o.neighborCount < minLinkCount {
		o.wakeAt(now)
	}
}

// HandleMessage processes one overlay message. It ignores unknown kinds.
func (o *Overlay) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	state := o.links.Get(l)
	if state == nil {
		return nil
	}
	switch kind {
	case KindWelcome:
		return o.handleWelcome(now, state, body)
	case KindQuery:
		return o.handleQuery(now, state, body)
	case KindAnswer:
		return o.handleAnswer(now, state, body)
	case KindPunch:
		return o.handlePunch(now, state, body)
	case KindDialBack:
		return o.handleDialBack(now, state, body)
	}
	return nil
}
