// Package heads compares the heads of a peer with those of a witness, and repairs both.
//
// The asking peer states a fingerprint of its heads below a rank. If the witness has others, it lists a page of its own by
// descending rank. Package transfer fetches and verifies what is missing, so a witness can omit a head but cannot invent one.
// The asking peer offers the heads that the page lacks, and continues below it. The witness keeps only budgets.
//
// The package does no I/O and is not safe for concurrent use. docs/protocol.md describes the protocol.
package heads

import (
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Config holds the dependencies of a Comparer.
type Config struct {
	OrderSet   *orderset.OrderSet
	Chain      *chain.Synchronizer
	Transfer   *transfer.Transfer
	Successors *successor.Tracker
	Endpoint   *link.Endpoint
	Random     *rand.Rand
	// Targets is record.Certificate.ListTargets of this peer.
	Targets []string
	// HasDiskCap means that a pruned head is fetched again only after orderset.OrderSet.RefetchPruned.
	HasDiskCap bool
	// CanServe reports whether this peer may answer requests.
	CanServe func() bool
	// ListWitnessLinks returns the open links to witnesses that compare heads.
	ListWitnessLinks func(now time.Duration) []*link.Link
	// GetKnownTime returns the Unix milliseconds that have certainly passed.
	GetKnownTime func(now time.Duration) (unixMilliseconds int64, isKnown bool)
	// OnStarted is called at the start of each comparison.
	OnStarted func()
	// OnProgress reports that the result of GetProgress has changed, and OnCompared that IsCompared has become true.
	OnProgress func(now time.Duration)
	OnCompared func()
	// OnUnsealed reports, possibly many times, a verified order that a seal omits, and that a witness has listed for a fence.
	OnUnsealed func(now time.Duration, entry *orderset.Entry)
	// OnRepaired reports that this peer holds or has refused every head of a witness.
	OnRepaired func(Scope)
}

// UndatedFence is Scope.Before for a fence that has no time yet. It adds no valid head.
const UndatedFence = 1

// Scope selects the heads of a comparison.
type Scope struct {
	// Before, unless it is 0, adds the heads among the orders that were issued before that time, in Unix milliseconds.
	Before int64
	// IsFleet selects the heads of all targets, and those that an order in the retention window has displaced.
	IsFleet bool
	// IsBeforeOnly omits the heads that Before does not select.
	IsBeforeOnly bool
}

// Comparer is one peer's part of the protocol, in both roles.
type Comparer struct {
	config      Config
	comparisons link.Table[comparison]
	clients     link.Table[client]
	server      server
	// universalLists is a cache, newest first. examinedCount counts the heads that were listed for one digest.
	universalLists []*universalList
	examinedCount  int
	// comparedChain is the chainHash of the last comparison whose headers are complete.
	comparedChain record.Hash
	// repairedAt is when the orders of a comparison were last complete.
	repairedAt time.Duration
	// hasFleetHeads means that the comparison of repairedAt had Scope.IsFleet.
	hasFleetHeads bool
	// peerStartedAt is the last argument of ObserveStart.
	peerStartedAt time.Duration
	// keepsAll is orderset.Scope.IsAll of the kept heads, as of the last fetchHeads.
	keepsAll bool
	// startedAt is the time of the last Compare.
	startedAt time.Duration
	// isRequested means that RequestComparison was called since, which a comparison in progress may not cover.
	isRequested bool
	// headRequestedAt is the time of the last RequestHead. isDigestStale means that no digest has been built since a RequestRepair.
	headRequestedAt time.Duration
	isDigestStale   bool
	deadline        time.Duration
}

// New returns a Comparer.
func New(config Config) *Comparer {
	return &Comparer{
		config: config, server: newServer(), deadline: wire.Never,
		repairedAt: wire.Past, startedAt: wire.Past, headRequestedAt: wire.Past,
	}
}

// HandleMessage processes one message. It ignores unknown kinds.
func (c *Comparer) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	switch kind {
	case KindRequest:
		return c.handleRequest(now, l, body)
	case KindPage:
		return c.handlePage(now, l, body)
	case KindOffer:
		return c.handleOffer(now, l, body)
	}
	return nil
}

// HandleLinkDown forgets l. A comparison that it cuts short, as when a neighbor link replaces a visit, soon begins again.
func (c *Comparer) HandleLinkDown(now time.Duration, l *link.Link, _ link.CloseReason) {
	if comparison := c.comparisons.Get(l); comparison != nil && now < comparison.busyUntil {
		c.startedAt = min(c.startedAt, now+idleTimeout-minComparisonInterval)
		c.wakeAt(now + idleTimeout)
	}
	c.comparisons.Delete(l)
	c.clients.Delete(l)
}

// IsBusy reports whether either end of l is making progress, so that a visit should stay open.
func (c *Comparer) IsBusy(now time.Duration, l *link.Link) bool {
	comparison, client := c.comparisons.Get(l), c.clients.Get(l)
	return comparison != nil && now < comparison.busyUntil || client != nil && now < client.busyUntil
}

// Wake reports that an order or a header has been verified or saved.
func (c *Comparer) Wake(now time.Duration) {
	for _, comparison := range c.comparisons.All() {
		if len(comparison.missing) > 0 {
			c.wakeAt(now)
		}
	}
}

func (c *Comparer) wakeAt(deadline time.Duration) { c.deadline = min(c.deadline, deadline) }

// NextDeadline returns the time at which HandleTimer must be called.
func (c *Comparer) NextDeadline() time.Duration { return c.deadline }

// HandleTimer derives all work from the state.
func (c *Comparer) HandleTimer(now time.Duration) {
	c.deadline = wire.Never
	c.startDueComparison(now)
	for l, comparison := range c.comparisons.All() {
		c.advanceComparison(now, l, comparison)
	}
	c.expireLists(now)
	for _, list := range c.universalLists {
		c.wakeAt(list.expiresAt)
	}
	if now >= c.server.fleetHeads.expiresAt {
		c.server.fleetHeads = headList{}
	} else if c.server.fleetHeads.heads != nil {
		c.wakeAt(c.server.fleetHeads.expiresAt)
	}
}

// listLifetimePerHead bounds the share of the processor that the pages of a long list take to build it again.
const listLifetimePerHead = time.Millisecond

// headList holds heads by descending rank, as they were when it was built.
type headList struct {
	heads     []Head
	scope     Scope
	expiresAt time.Duration
}

// listHeads omits the heads that no other peer would accept, except for a fence, and those for which isIncluded is false.
func (c *Comparer) listHeads(
	now time.Duration, devices orderset.Scope, scope Scope, isIncluded func(*orderset.Entry) bool,
) headList {
	orders, times := c.config.OrderSet, []int64{scope.Before}
	if scope.Before == 0 || !scope.IsBeforeOnly && scope.Before > orders.FindHighestIssuedAt() {
		times = nil
	}
	if !scope.IsBeforeOnly {
		times = append(times, orderset.AnyTime)
	}
	if scope.IsFleet {
		times = append(times, orders.WindowStart())
	}
	devices.IsAll = scope.IsFleet
	var entries []*orderset.Entry
	hasUnsealed := scope.includesUnsealed() && c.config.Chain.HasUnsealedOrders()
	for _, issuedBefore := range times {
		entries = append(entries, orders.Index().ListHeads(devices, issuedBefore, orders.GetValidity)...)
		if hasUnsealed {
			entries = append(entries, orders.Index().ListHeads(devices, issuedBefore, nil)...)
		}
	}
	if len(times) > 1 || hasUnsealed {
		slices.SortFunc(entries, orderset.CompareRanks)
	}
	list := headList{heads: make([]Head, 0, len(entries)), scope: scope}
	list.expiresAt = now + time.Duration(len(entries))*listLifetimePerHead
	for _, entry := range slices.Backward(slices.Compact(entries)) {
		if isIncluded(entry) && (hasUnsealed || !c.config.Chain.IsUnlisted(entry)) {
			list.heads = append(list.heads, Head{entry.Rank(), entry.IssuedAt, int(entry.PayloadSize)})
		}
	}
	return list
}

// fetchHeads has the heads that l has listed fetched, also those that this peer has pruned but should keep.
func (c *Comparer) fetchHeads(now time.Duration, l *link.Link, heads []Head, isFallback func(*Head) bool) {
	orders := c.config.OrderSet
	if !c.keepsAll && orders.GetKeptScope().IsAll { // It has refused the old heads of other targets so far.
		c.keepsAll = true
		c.config.Transfer.ForgetRefusals()
	}
	var prunedIDs []record.OrderID
	for _, head := range heads {
		entry, _ := orders.Index().Find(head.Rank.ID)
		if entry.Pruned && !c.config.HasDiskCap && (orders.IsKept(&entry) || entry.IssuedAt >= orders.WindowStart()) {
			prunedIDs = append(prunedIDs, entry.ID)
		}
	}
	orders.RefetchPruned(prunedIDs)
	for index, head := range heads {
		listing := transfer.Listing{ID: head.Rank.ID, IssuedAt: head.IssuedAt, PayloadSize: head.PayloadSize}
		c.config.Transfer.FetchHead(now, l, listing, isFallback(&heads[index]))
	}
}
