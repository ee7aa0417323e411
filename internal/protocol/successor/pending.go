package successor

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxPendingCount limits the verified headers whose orders are not held, apart from this device's heads.
	maxPendingCount = 16384
	// overdueDelay after its header, an order should be in the log.
	overdueDelay = 30 * time.Second
)

// pendingHeader is a verified header whose order is not held, or targets this device and is not on disk yet.
type pendingHeader struct {
	orderset.Entry
	// generationTag is the start of its generation's hash, which tells whether the peer has left that branch.
	generationTag uint64
	verifiedAt    time.Duration
	// isOwn means that it targets this device, and that no order in the log has made it redundant. Only such a header is saved.
	isOwn bool
	// mayHaveRun means that it was verified before its generation ended, or during a fence, so that a lost disk may have held
	// its order. Whoever has removed keys can send any other header.
	mayHaveRun bool
	// isWritten means that the journal may have it, and isSaved that it certainly has.
	isWritten, isSaved bool
	// hasQueuedPredecessor means that a lower order was accepted after this header, and so precedes its order in the write queue.
	hasQueuedPredecessor bool
}

type pendingHeaders struct {
	byPrefix  map[uint64]*pendingHeader
	bySubject map[orderset.Subject][]*pendingHeader
	// unwritten holds the own headers for which no write is in progress or has succeeded.
	unwritten []*pendingHeader
	// keptCount is the number of headers that the last evictHeaders exempted.
	keptCount int
	saveAt    time.Duration
}

func (t *Tracker) computeGenerationTag(number uint32) uint64 {
	if generation := t.config.OrderSet.Chain().At(number); generation != nil {
		return binary.BigEndian.Uint64(generation.Hash[:])
	}
	return 0
}

func (t *Tracker) getOwnScope() orderset.Scope {
	return orderset.Scope{Targets: t.config.Certificate.ListTargets()}
}

// HandleVerified records a header whose signatures are valid.
func (t *Tracker) HandleVerified(now time.Duration, order *record.VerifiedOrder) {
	if !t.IsHeaderKnown(order.ID().Prefix()) {
		t.addHeader(now, order)
	}
}

func (t *Tracker) addHeader(now time.Duration, order *record.VerifiedOrder) {
	entry := orderset.NewEntry(order)
	header := &pendingHeader{Entry: entry, generationTag: t.computeGenerationTag(entry.Generation), verifiedAt: now}
	header.mayHaveRun = entry.Generation == t.config.OrderSet.Chain().Generation() || t.config.IsFenceOpen(now)
	if t.insertHeader(header); header.isOwn && header.OneShot {
		t.beginReorderingWindow(now, header)
		t.applyPostponedNames(now, header.ID.Prefix())
	}
	t.recordPredecessor(now, &header.Entry, order.Header().Predecessor)
	t.hasNewHeader = true
	t.wakeAt(now)
	t.config.OnSubjectChanged(&header.Entry)
}

func (t *Tracker) insertHeader(header *pendingHeader) {
	p := &t.pending
	if len(p.byPrefix) >= maxPendingCount+p.keptCount {
		t.evictHeaders()
	}
	if p.byPrefix == nil {
		p.byPrefix, p.bySubject = map[uint64]*pendingHeader{}, map[orderset.Subject][]*pendingHeader{}
	}
	p.byPrefix[header.ID.Prefix()], p.bySubject[header.Subject] = header, append(p.bySubject[header.Subject], header)
	if header.isOwn = t.getOwnScope().Includes(&header.Entry); header.isOwn && !header.isWritten {
		p.unwritten = append(p.unwritten, header)
	}
}

func (t *Tracker) removeHeader(header *pendingHeader) {
	p := &t.pending
	t.releaseHeader(header)
	delete(p.byPrefix, header.ID.Prefix())
	others := slices.DeleteFunc(p.bySubject[header.Subject], func(other *pendingHeader) bool { return other == header })
	if p.bySubject[header.Subject] = others; len(others) == 0 {
		delete(p.bySubject, header.Subject)
	}
	if len(p.byPrefix) == 0 {
		p.byPrefix, p.bySubject = nil, nil
	}
}

// listHeaders returns the selected headers by ascending rank.
func (t *Tracker) listHeaders(isSelected func(*pendingHeader) bool) (headers []*pendingHeader) {
	for header := range maps.Values(t.pending.byPrefix) {
		if isSelected(header) {
			headers = append(headers, header)
		}
	}
	slices.SortFunc(headers, func(a, b *pendingHeader) int { return orderset.CompareRanks(&a.Entry, &b.Entry) })
	return headers
}

// evictHeaders forgets the lower half of the headers, apart from this device's heads. The sender of any other order names
// its successors again.
func (t *Tracker) evictHeaders() {
	type series struct {
		subject   orderset.Subject
		targets   orderset.TargetSet
		isCommand bool
	}
	headers, isSeriesKept := t.listHeaders(func(*pendingHeader) bool { return true }), map[series]bool{}
	for index, header := range slices.Backward(headers) {
		key := series{header.Subject, header.Targets, header.OneShot}
		switch {
		case header.isOwn && !isSeriesKept[key] && t.isValid(&header.Entry):
			isSeriesKept[key] = true
		case index < len(headers)-maxPendingCount/2:
			t.removeHeader(header)
			t.config.OnSubjectChanged(&header.Entry)
		}
	}
	t.pending.keptCount = len(isSeriesKept)
}

func (t *Tracker) isValid(entry *orderset.Entry) bool {
	return t.config.OrderSet.GetValidity(entry) != orderset.Invalid
}

// handleAccepted keeps an own header until its order is on disk, since a rotation can still keep that from the log.
func (t *Tracker) handleAccepted(now time.Duration, write orderset.Write) {
	entry := orderset.NewEntry(write.Order)
	header, isOwn := t.pending.byPrefix[entry.ID.Prefix()], t.getOwnScope().Includes(&entry)
	switch {
	case header == nil && isOwn: // A publication does not pass HandleVerified.
		t.addHeader(now, write.Order)
	case header == nil:
		t.recordPredecessor(now, &entry, write.Order.Header().Predecessor)
	case !isOwn:
		t.removeHeader(header)
	}
	for _, higher := range t.pending.bySubject[entry.Subject] {
		// A power cut could tear an append of both orders.
		if isOwn && higher.isOwn && higher.CanSupersede(&entry) && !t.config.OrderSet.Contains(higher.ID) {
			higher.hasQueuedPredecessor = true
		}
	}
	t.wakeForDeferred()
	t.rewrapMessages(&entry)
}

// HandleWritten forgets the headers that an order in the log makes redundant.
func (t *Tracker) HandleWritten(now time.Duration, id record.OrderID) {
	if header := t.pending.byPrefix[id.Prefix()]; header != nil {
		t.removeHeader(header)
	}
	if entry, isKnown := t.config.OrderSet.Index().Find(id); isKnown {
		for _, header := range t.pending.bySubject[entry.Subject] {
			if entry.Covers(&header.Entry) {
				t.releaseHeader(header)
			}
		}
		t.recordStoredOrder(now, &entry)
	}
}

// HandleChainChanged forgets the headers of a branch that the peer has left, and saves those of orders that
// a rotation has kept from the log.
func (t *Tracker) HandleChainChanged(now time.Duration) {
	t.gaps.sweepAt = now
	t.wakeAt(now)
	isAbandoned := func(header *pendingHeader) bool {
		return header.generationTag != t.computeGenerationTag(header.Generation)
	}
	for _, header := range t.listHeaders(isAbandoned) {
		t.removeHeader(header)
	}
}

// FindHeader returns the order with the given ID prefix, if it is known to the order set or has a verified header.
func (t *Tracker) FindHeader(prefix uint64) (orderset.Entry, bool) {
	entry, isKnown := t.config.OrderSet.Index().FindEntryByPrefix(prefix)
	if header := t.pending.byPrefix[prefix]; !isKnown && header != nil {
		return header.Entry, true
	}
	return entry, isKnown
}

// IsHeaderKnown reports whether FindHeader finds the order.
func (t *Tracker) IsHeaderKnown(prefix uint64) bool {
	_, isKnown := t.FindHeader(prefix)
	return isKnown
}

// IsHeaderDurable reports whether the header of an order is known, and survives a crash if this device needs it.
func (t *Tracker) IsHeaderDurable(prefix uint64) bool {
	if header := t.pending.byPrefix[prefix]; header != nil {
		return !header.isOwn || header.isSaved
	}
	return t.IsHeaderKnown(prefix)
}

// isHeaderOnly reports whether header is not invalid, and its order is unknown to the order set.
func (t *Tracker) isHeaderOnly(header *pendingHeader) bool {
	_, isKnown := t.config.OrderSet.Index().Find(header.ID)
	return !isKnown && t.isValid(&header.Entry)
}

// IterateSubject yields the orders of a subject that are not invalid, and of which only the header is known.
func (t *Tracker) IterateSubject(subject orderset.Subject) iter.Seq[*orderset.Entry] {
	return func(yield func(*orderset.Entry) bool) {
		for _, header := range t.pending.bySubject[subject] {
			if t.isHeaderOnly(header) && !yield(&header.Entry) {
				return
			}
		}
	}
}

// ListUnsealed returns the invalid headers of a subject that match targets, and whose orders a lost disk may have run.
func (t *Tracker) ListUnsealed(subject orderset.Subject, targets []string) (entries []*orderset.Entry) {
	for _, header := range t.pending.bySubject[subject] {
		if header.mayHaveRun && header.Targets.Matches(targets) && !t.isValid(&header.Entry) {
			entries = append(entries, &header.Entry)
		}
	}
	return entries
}

// ListHeaderOnly is IterateSubject for all subjects and the orders in scope, by ascending rank.
func (t *Tracker) ListHeaderOnly(scope orderset.Scope) (entries []*orderset.Entry) {
	for _, header := range t.listHeaders(func(header *pendingHeader) bool { return scope.Includes(&header.Entry) && t.isHeaderOnly(header) }) {
		entries = append(entries, &header.Entry)
	}
	return entries
}

// IsOverdue reports whether the header of one of this device's heads was verified a while ago, and its order is not on disk.
func (t *Tracker) IsOverdue(now time.Duration, id record.OrderID) bool {
	header, orders := t.pending.byPrefix[id.Prefix()], t.config.OrderSet
	return header != nil && header.isOwn && now >= header.verifiedAt+overdueDelay && t.isValid(&header.Entry) &&
		orders.Index().IsHead(&header.Entry, t.getOwnScope(), orderset.AnyTime, orders.GetValidity) && !t.hasCoveringHeader(&header.Entry)
}

// ListOverdue returns the orders for which IsOverdue is true.
func (t *Tracker) ListOverdue(now time.Duration) (ids []record.OrderID) {
	for _, header := range t.listHeaders(func(header *pendingHeader) bool { return t.IsOverdue(now, header.ID) }) {
		ids = append(ids, header.ID)
	}
	return ids
}

func (t *Tracker) hasCoveringHeader(lower *orderset.Entry) bool {
	return slices.ContainsFunc(t.pending.bySubject[lower.Subject], func(header *pendingHeader) bool {
		return header.Covers(lower) && t.isValid(&header.Entry)
	})
}
