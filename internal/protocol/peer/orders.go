package peer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// KnownOrder is a verified order that is in the log, or of which only the header is known.
type KnownOrder struct {
	orderset.Entry
	Validity orderset.Validity
	// IsComplete means that the order and its payload are on disk.
	IsComplete bool
	// IsLowerOrderMissing means that a source of this command has named a lower order whose header is unknown.
	IsLowerOrderMissing bool
	// GapRank and GapProgressAt are the results of successor.Tracker.GetGapRank and GetProgressTime.
	GapRank       record.Rank
	GapProgressAt time.Duration
}

// ToDecisionOrder returns the input of decision.DecideSubject, without a Fence.
func (o *KnownOrder) ToDecisionOrder() decision.Order {
	order := decision.Order{
		Rank: o.Rank(), IssuedAt: o.IssuedAt, ExpiresAt: o.ExpiresAt, CompletedAt: wire.Past, ProgressAt: o.GapProgressAt,
		Kind:       decision.GetKind(&record.Header{OneShot: o.OneShot, Tombstone: o.Tombstone}),
		IsComplete: o.IsComplete, IsSealAwaited: o.Validity == orderset.SealAwaited, IsLowerOrderMissing: o.IsLowerOrderMissing,
		GapRank: o.GapRank,
	}
	if o.IsAcceptedSinceStart() {
		order.CompletedAt = time.Duration(o.ArrivedAt) * time.Millisecond
	}
	return order
}

func (p *Peer) describeOrder(entry *orderset.Entry) KnownOrder {
	return p.buildKnownOrder(entry, p.orderSet.IsStored(entry.ID))
}

func (p *Peer) buildKnownOrder(entry *orderset.Entry, isStored bool) KnownOrder {
	return KnownOrder{
		Entry: *entry, Validity: p.chain.GetValidity(entry),
		// Without the states of a pin, any order in the log may be of an abandoned branch.
		IsComplete:          isStored && !p.config.IsBranchUnknown,
		IsLowerOrderMissing: p.successors.IsLowerOrderMissing(entry), GapProgressAt: p.successors.GetProgressTime(entry),
		GapRank: p.successors.GetGapRank(entry),
	}
}

func (p *Peer) describeOrders(entries []*orderset.Entry) []KnownOrder {
	slices.SortFunc(entries, orderset.CompareRanks)
	entries = slices.CompactFunc(entries, func(a, b *orderset.Entry) bool { return a.ID == b.ID })
	orders := make([]KnownOrder, len(entries))
	for index, entry := range entries {
		orders[index] = p.describeOrder(entry)
	}
	return orders
}

// FindOrder returns a known order, even if it is invalid. An order of an abandoned branch is not known.
func (p *Peer) FindOrder(id record.OrderID) (KnownOrder, bool) {
	entry, isKnown := p.orderSet.Index().Find(id)
	if !isKnown {
		entry, _ = p.successors.FindHeader(id.Prefix())
	}
	if entry.ID != id || entry.Generation == 0 {
		return KnownOrder{}, false
	}
	return p.describeOrder(&entry), true
}

// ListSubjectOrders returns by ascending rank the known orders of a subject that match targets and are not invalid.
// It omits most of those that are superseded, and most commands that are not above floor; see orderset.Index.ListCurrent.
func (p *Peer) ListSubjectOrders(subject string, targets []string, floor record.Rank) []KnownOrder {
	indexed, others := p.listSubjectEntries(subject, targets, floor)
	return p.describeOrders(append(indexed, others...))
}

// listSubjectEntries returns the orders of ListSubjectOrders. Those in the index ascend by rank. The others have no sequence.
func (p *Peer) listSubjectEntries(subject string, targets []string, floor record.Rank) (indexed, others []*orderset.Entry) {
	interned := orderset.NewSubject(subject)
	for entry := range p.successors.IterateSubject(interned) {
		if entry.Targets.Matches(targets) {
			others = append(others, entry)
		}
	}
	// A setpoint that is being published here supersedes until it is refused.
	for _, waiting := range p.publications {
		entry := waiting.verified
		if entry != nil && entry.Subject == interned && !entry.OneShot && entry.Targets.Matches(targets) &&
			!p.successors.IsHeaderKnown(entry.ID.Prefix()) && p.chain.GetValidity(entry) != orderset.Invalid {
			others = append(others, entry)
		}
	}
	return p.orderSet.Index().ListCurrent(interned, targets, floor, p.chain.GetValidity), others
}

// ListSubjects returns the sorted subjects of the known orders that match targets.
func (p *Peer) ListSubjects(targets []string) []string {
	scope := orderset.Scope{Targets: targets}
	subjects := p.orderSet.Index().ListSubjects(scope)
	for _, entry := range p.successors.ListHeaderOnly(scope) {
		subjects = append(subjects, entry.Subject)
	}
	texts := make([]string, 0, len(subjects))
	for _, subject := range orderset.SortSubjects(subjects) {
		texts = append(texts, subject.String())
	}
	return texts
}

// ListHeads returns by ascending rank the known heads in scope, including those of which only the header is known.
func (p *Peer) ListHeads(scope orderset.Scope) []KnownOrder {
	entries := p.orderSet.Index().ListHeads(scope, orderset.AnyTime, p.chain.GetValidity)
	if headers := p.successors.ListHeaderOnly(scope); len(headers) > 0 {
		var candidates []orderset.Entry
		for _, entry := range append(entries, headers...) {
			candidates = append(candidates, *entry)
		}
		entries = orderset.NewIndex(candidates).ListHeads(scope, orderset.AnyTime, p.chain.GetValidity)
	}
	return p.describeOrders(entries)
}

// IsHeadKept reports whether an order in the log must outlast the retention window. An invalid one must if it would be
// a head, since a supplement may adopt it.
func (p *Peer) IsHeadKept(id record.OrderID) bool {
	entry, isKnown := p.orderSet.Index().Find(id)
	return isKnown && p.orderSet.IsKept(&entry)
}

// KeepsAllHeads reports whether the peer keeps the heads of all targets, and the whole retention window.
func (p *Peer) KeepsAllHeads() bool { return p.config.Certificate.Operator || p.IsUsedAsWitness() }

func (p *Peer) getKeptScope() orderset.Scope {
	// The witness service does not exist yet while the saved headers are loaded.
	return orderset.Scope{Targets: p.config.Certificate.ListTargets(), IsAll: p.witnesses != nil && p.KeepsAllHeads()}
}

// GetPruningStart returns the issue time before which the log needs only the orders of IsHeadKept. It follows only orders
// that are on disk, and is 0 while the time is unknown.
func (p *Peer) GetPruningStart(now time.Duration) int64 {
	knownTime, isKnown := p.EstimateWallTime(now)
	if !isKnown {
		return 0
	}
	for entry := range p.orderSet.Index().Descending(orderset.Range{To: orderset.Key{IssuedAt: p.orderSet.NewestIssuedAt() + 1}}) {
		if p.orderSet.IsDurable(entry.ID) {
			return min(p.orderSet.WindowStart(), orderset.ComputeWindowStart(min(entry.IssuedAt, knownTime)))
		}
	}
	return 0
}

// isCursorOrderInvalid reports whether a pin has abandoned the order at a cursor. One that a seal merely omits may be genuine.
func (p *Peer) isCursorOrderInvalid(rank record.Rank) bool {
	if _, isKnown := p.FindOrder(rank.ID); isKnown || rank.Generation == 0 {
		return false
	} else if slices.Contains(p.chain.ListAbandonedOrders(), rank.ID) {
		return true
	}
	// A pin also removes the headers whose orders were not in the log. A comparison brings back one that is valid.
	if p.chain.IsPinned() && !p.heads.IsCompared() {
		p.heads.RequestComparison()
	}
	return p.chain.IsPinned() && p.heads.IsCompared()
}

// fetchPrunedOrder fetches an order again that an actuator needs. It has no effect unless the order is pruned.
func (p *Peer) fetchPrunedOrder(id record.OrderID) {
	if entry, _ := p.orderSet.Index().Find(id); entry.Pruned && !entry.Damaged {
		p.orderSet.RefetchPruned([]record.OrderID{id})
		p.heads.RequestHead(p.now)
	}
}

// handleOrderChanged follows each change of what describeOrder returns for entry, apart from its validity.
func (p *Peer) handleOrderChanged(entry *orderset.Entry) {
	if p.heads == nil { // The order set and the saved headers are being loaded.
		return
	}
	p.heads.Wake(p.now)
	if entry.Damaged && !entry.Pruned && entry.IssuedAt < p.orderSet.WindowStart() && p.orderSet.IsKept(entry) { // No neighbor lists it.
		p.heads.RequestRepair(p.now)
		p.witnesses.Wake(p.now)
	}
	if entry.Targets.Matches(p.config.Certificate.ListTargets()) {
		p.handleSubjectChanged(entry.Subject.String(), entry.ID)
	} else if entry.Subject.String() == record.WitnessesSubject { // It may need a handover.
		p.wakeSystemOrders()
	}
}

// getWindowTime returns the arguments of orderset.Index.SetTime.
func (p *Peer) getWindowTime() (unixMilliseconds int64, isKnown bool) {
	if p.witnesses != nil {
		if knownTime, isKnown := p.EstimateWallTime(p.now); isKnown {
			return knownTime, true
		}
	}
	if p.config.WallClock == nil {
		return orderset.AnyTime, false
	}
	return p.config.WallClock(p.now), false
}

// updateWindow follows a change of the known time. It looks again for the seals and orders that were outside the window.
func (p *Peer) updateWindow(now time.Duration) {
	if p.orderSet.UpdateWindow() {
		p.chain.HandleWindowChanged(now)
		p.handleChainChanged(now)
		for l := range p.endpoint.Links() {
			p.reconciler.Compare(now, l)
		}
	}
}

// requireSeals requests the seal pages that decide about the heads that this peer keeps, however old those are.
func (p *Peer) requireSeals() {
	if p.Chain().Generation() == 1 {
		return
	}
	// The next lower order is examined only if its page shows that a head is invalid.
	assumeListed := func(entry *orderset.Entry) orderset.Validity {
		if p.chain.GetValidity(entry) == orderset.Invalid {
			return orderset.Invalid
		}
		return orderset.Valid
	}
	index, scope := p.orderSet.Index(), p.getKeptScope()
	kept := slices.Concat(index.ListHeads(scope, orderset.AnyTime, assumeListed), index.ListHeads(scope, p.orderSet.WindowStart(), assumeListed))
	kept = slices.AppendSeq(kept, index.IterateWitnessLists(orderset.AllTargets, nil))
	for _, entry := range append(kept, p.successors.ListHeaderOnly(scope)...) {
		if p.chain.GetValidity(entry) == orderset.SealAwaited {
			p.chain.RequireSeal(entry)
		}
	}
}

func (p *Peer) newSuccessorTracker(now time.Duration, config *Config) *successor.Tracker {
	return successor.New(now, successor.Config{
		Endpoint: p.endpoint, OrderSet: p.orderSet, Certificate: config.Certificate,
		Journal: config.Journal, WriteJournal: p.WriteJournal, OnSaved: func(now time.Duration) { p.heads.Wake(now) },
		ReleasedState:       config.State[successor.ReleasedStateName],
		RemoveReleasedState: func() { p.saveState(successor.ReleasedStateName, nil) },
		OnSubjectChanged:    p.handleOrderChanged, GetKnownTime: p.EstimateWallTime,
		Dispatch: (*linkHandler)(p).HandleMessage, OnDeferred: p.handleSuperseded,
		IsFenceOpen:      func(now time.Duration) bool { return p.GetEvidence(now).IsFenceOpen },
		PushPublication:  func(now time.Duration, l *link.Link, prefix uint64) bool { return p.transfer.PushEntry(now, l, prefix) },
		PrioritizeHeader: func(now time.Duration, prefix uint64) { p.transfer.PrioritizeHeader(now, prefix) },
		FetchLowerOrders: func(now time.Duration, l *link.Link, commandPrefix uint64, prefixes []uint64) {
			p.transfer.FetchLowerOrders(now, l, commandPrefix, prefixes)
		},
	})
}

func (p *Peer) buildWrapper(l *link.Link, kind wire.Kind, orderPrefix uint64) []byte {
	p.witnesses.HandleOrderDataSent(p.now, orderPrefix)
	return p.successors.BuildWrapper(p.now, l, orderPrefix, kind == transfer.KindEnvelope)
}

func (p *Peer) handleRevoked(id record.OrderID, cause error) {
	p.successors.HandleChainChanged(p.now)
	p.finishPublications(id, cause)
}
