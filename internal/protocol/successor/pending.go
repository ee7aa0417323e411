package successor

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxPendingCount limits the verified headers whose orders are not held, apart from those that evictHeaders keeps.
	maxPendingCount = 16384
	// overdueDelay after its header, an order should be in the log.
	overdueDelay = 30 * time.Second
	// savedBytesPerSecond limits the rewriting of a long list during a catch-up.
	savedBytesPerSecond = 64 << 10
	saveRetryInterval   = time.Second
	stateVersion        = 1
)

// pendingHeader is a verified header whose order is not held.
type pendingHeader struct {
	orderset.Entry
	// generationTag is the start of its generation's hash, which tells whether the peer has left that branch.
	generationTag uint64
	verifiedAt    time.Duration
	// revision is the first revision of the saved state that covers it.
	revision uint64
	// subject is not saved.
	subject string
	// hasQueuedPredecessor means that an earlier order was accepted after this header, and so precedes its order in the write queue.
	hasQueuedPredecessor bool
}

type pendingHeaders struct {
	byPrefix map[uint64]*pendingHeader
	// latest has, for each subject, the last header of each target set that addresses this device, until its order
	// is in the log. Only these are saved.
	latest map[uint64][]*pendingHeader
	// sentRevision is the last revision given to Config.SaveState, and savedRevision the last one on disk.
	sentRevision, savedRevision uint64
	// keptCount is the number of headers that the last evictHeaders exempted.
	keptCount int
	isSaving  bool
	saveAt    time.Duration
}

func (t *Tracker) computeGenerationTag(number uint32) uint64 {
	if generation := t.config.OrderSet.Chain().At(number); generation != nil {
		return binary.BigEndian.Uint64(generation.Hash[:])
	}
	return 0
}

// HandleVerified records a header whose signatures are valid.
func (t *Tracker) HandleVerified(now time.Duration, order *record.VerifiedOrder) {
	if !t.IsHeaderKnown(order.ID().Prefix()) {
		t.addHeader(now, order)
	}
}

func (t *Tracker) addHeader(now time.Duration, order *record.VerifiedOrder) {
	if header := order.Header(); !header.OneShot {
		t.addPending(&pendingHeader{orderset.NewEntry(order), t.computeGenerationTag(header.Generation), now, t.pending.sentRevision + 1, header.Subject, false})
		t.hasNewHeader = true
		t.wakeAt(now)
	}
}

func (t *Tracker) addPending(header *pendingHeader) {
	p := &t.pending
	if p.byPrefix == nil {
		p.byPrefix, p.latest = map[uint64]*pendingHeader{}, map[uint64][]*pendingHeader{}
	}
	if len(p.byPrefix) >= maxPendingCount+p.keptCount {
		t.evictHeaders()
	}
	p.byPrefix[header.ID.Prefix()] = header
	if !header.Targets.Matches(t.config.Certificate.ListTargets()) {
		return
	}
	headers := p.latest[header.SubjectHash]
	if index := slices.IndexFunc(headers, func(other *pendingHeader) bool { return other.Targets == header.Targets }); index < 0 {
		p.latest[header.SubjectHash] = append(headers, header)
	} else if comparePrecedence(header, headers[index]) > 0 {
		headers[index] = header
	}
}

// evictHeaders forgets the headers of lowest precedence. Of each subject with a held order, it keeps the last header for
// each target of this device, without which a consumer would get that order. The sender of any other order names its successors again.
func (t *Tracker) evictHeaders() {
	p, targets, isKept := &t.pending, t.config.Certificate.ListTargets(), map[*pendingHeader]bool{}
	for subjectHash, headers := range p.latest {
		if !t.hasOrderOfSubject(subjectHash) {
			continue
		}
		for _, target := range append([]string{""}, targets...) { // Only an order for all devices matches "".
			isOtherTarget := func(header *pendingHeader) bool { return !header.Targets.Matches([]string{target}) }
			if matching := slices.DeleteFunc(slices.Clone(headers), isOtherTarget); len(matching) > 0 {
				isKept[slices.MaxFunc(matching, comparePrecedence)] = true
			}
		}
	}
	lowest := slices.SortedFunc(maps.Values(p.byPrefix), comparePrecedence)[len(p.byPrefix)-maxPendingCount/2]
	t.removePending(func(header *pendingHeader) bool { return comparePrecedence(header, lowest) < 0 && !isKept[header] })
	p.keptCount = len(isKept)
}

func comparePrecedence(a, b *pendingHeader) int { return a.Precedence().Compare(b.Precedence()) }

func (t *Tracker) removePending(isSelected func(*pendingHeader) bool) {
	maps.DeleteFunc(t.pending.byPrefix, func(_ uint64, header *pendingHeader) bool { return isSelected(header) })
	for subjectHash := range t.pending.latest {
		t.removeLatest(subjectHash, isSelected)
	}
}

func (t *Tracker) removeLatest(subjectHash uint64, isSelected func(*pendingHeader) bool) {
	if headers := slices.DeleteFunc(t.pending.latest[subjectHash], isSelected); len(headers) > 0 {
		t.pending.latest[subjectHash] = headers
	} else {
		delete(t.pending.latest, subjectHash)
	}
}

// HandleWritten forgets the headers that an order in the log makes redundant.
func (t *Tracker) HandleWritten(id record.OrderID) {
	if entry, isHeld := t.config.OrderSet.Index().Find(id); isHeld && !entry.OneShot {
		t.removeLatest(entry.SubjectHash, func(header *pendingHeader) bool {
			return header.Targets == entry.Targets && !t.config.OrderSet.Index().GetDiscounts().Supersedes(&header.Entry, &entry, entry.Targets.List())
		})
	}
}

// HandleChainChanged forgets the headers of a branch that the peer has left, and saves those of orders that
// a rotation has kept from the log.
func (t *Tracker) HandleChainChanged() {
	t.wakeAt(wire.Past)
	t.removePending(func(header *pendingHeader) bool {
		return header.generationTag != t.computeGenerationTag(header.Generation)
	})
}

func (t *Tracker) findHeader(prefix uint64) (orderset.Entry, bool) {
	if header := t.pending.byPrefix[prefix]; header != nil {
		return header.Entry, true
	}
	return t.config.OrderSet.Index().FindEntryByPrefix(prefix)
}

// IsHeaderKnown reports whether the order with the given ID prefix is held, or has a verified header that can supersede.
func (t *Tracker) IsHeaderKnown(prefix uint64) bool {
	_, isKnown := t.findHeader(prefix)
	return isKnown
}

// FindPendingSuccessor returns a verified order that supersedes entry for a reader that obeys targets, and is not
// in the log. id is zero if there is none.
func (t *Tracker) FindPendingSuccessor(now time.Duration, entry *orderset.Entry, targets []string) (id record.OrderID, isOverdue bool) {
	for _, header := range t.pending.latest[entry.SubjectHash] {
		if t.predictDiscounts(now, header).Supersedes(&header.Entry, entry, targets) {
			return header.ID, t.isOverdue(now, header)
		}
	}
	return record.OrderID{}, false
}

// predictDiscounts returns the discounts that would apply if the order of header were held.
func (t *Tracker) predictDiscounts(now time.Duration, header *pendingHeader) orderset.Discounts {
	discounts, entry := t.config.OrderSet.Index().GetDiscounts(), header.Entry
	entry.ArrivedAt, entry.Origin, entry.IsAcceptedSinceStart = header.verifiedAt.Milliseconds(), orderset.OriginCatchUp, true
	if changes := t.config.ComputeDiscountChanges(now, &entry); len(changes) > 0 {
		return discounts.Merge(changes)
	}
	return discounts
}

// isOverdue excludes an order that the device does not need, because the log has a later one.
func (t *Tracker) isOverdue(now time.Duration, header *pendingHeader) bool {
	if now < header.verifiedAt+overdueDelay {
		return false
	}
	index := *t.config.OrderSet.Index()
	index.SetDiscounts(t.predictDiscounts(now, header))
	_, isCovered := index.ListCoveringSuccessors(&header.Entry, t.config.Certificate.ListTargets(), func(*orderset.Entry) bool { return true })
	return !isCovered
}

// ListOverdue returns the orders in force at this device whose headers were verified a while ago, and that are not in the log.
// One from before the retention window counts as long as it supersedes an order in the log.
func (t *Tracker) ListOverdue(now time.Duration) (ids []record.OrderID) {
	for _, header := range t.listLatest() {
		if t.isOverdue(now, header) && (header.IssuedAt >= t.config.OrderSet.WindowStart() || t.hasOrderOfSubject(header.SubjectHash)) {
			ids = append(ids, header.ID)
		}
	}
	return ids
}

// hasOrderOfSubject reports whether a held order of the subject, other than a one-shot command, targets this device.
func (t *Tracker) hasOrderOfSubject(subjectHash uint64) bool {
	for range t.config.OrderSet.Index().Successors(&orderset.Entry{SubjectHash: subjectHash}, t.config.Certificate.ListTargets()) {
		return true
	}
	return false
}

func (t *Tracker) listLatest() []*pendingHeader {
	headers := slices.Concat(slices.Collect(maps.Values(t.pending.latest))...)
	slices.SortFunc(headers, comparePrecedence)
	return headers
}

// IsWriteHeld reports whether order must not reach the log yet, because a crash would forget its successor.
// A successor that was accepted before order is written no later than it.
func (t *Tracker) IsWriteHeld(order *record.VerifiedOrder) bool {
	entry := orderset.NewEntry(order)
	return slices.ContainsFunc(t.pending.latest[entry.SubjectHash], func(header *pendingHeader) bool {
		return t.isUnsaved(header) && header.Supersedes(&entry, t.config.Certificate.ListTargets())
	})
}

// markSuccessors sets hasQueuedPredecessor for an accepted order. A power cut could tear an append of both orders.
func (t *Tracker) markSuccessors(order *record.VerifiedOrder) {
	entry := orderset.NewEntry(order)
	for _, header := range t.pending.latest[entry.SubjectHash] {
		if !t.config.OrderSet.Contains(header.ID) && header.Supersedes(&entry, t.config.Certificate.ListTargets()) {
			header.hasQueuedPredecessor = true
		}
	}
}

func (t *Tracker) isUnsaved(header *pendingHeader) bool {
	return header.revision > t.pending.savedRevision && (header.hasQueuedPredecessor || t.config.OrderSet.AreWritesDelayed() || !t.config.OrderSet.Contains(header.ID))
}

func (t *Tracker) hasUnsavedHeader() bool {
	for _, headers := range t.pending.latest {
		if slices.ContainsFunc(headers, t.isUnsaved) {
			return true
		}
	}
	return false
}

func (t *Tracker) savePending(now time.Duration) {
	p := &t.pending
	if p.isSaving || !t.hasUnsavedHeader() {
		return
	}
	if now < p.saveAt {
		t.wakeAt(p.saveAt)
		return
	}
	t.startSave(now)
}

// HandleShutdown saves the unsaved headers at once, even while another write is in progress. No order may be written afterwards.
func (t *Tracker) HandleShutdown(now time.Duration) {
	if t.hasUnsavedHeader() {
		t.startSave(now)
	}
}

func (t *Tracker) startSave(now time.Duration) {
	p, encoded := &t.pending, []byte{stateVersion}
	for _, header := range t.listLatest() {
		encoded = binary.AppendUvarint(append(encoded, header.ID[:]...), uint64(header.Generation))
		for _, field := range []uint64{header.generationTag, uint64(header.IssuedAt), header.SubjectHash} {
			encoded = binary.BigEndian.AppendUint64(encoded, field)
		}
		encoded = wire.AppendLengthPrefixed(encoded, []byte(header.Targets.Encode()))
	}
	p.sentRevision++
	p.isSaving, p.saveAt = true, now+time.Duration(len(encoded))*time.Second/savedBytesPerSecond
	t.config.SaveState(encoded)
}

// HandleSaved takes the result of Config.SaveState.
func (t *Tracker) HandleSaved(now time.Duration, err error) {
	p := &t.pending
	p.isSaving = false
	if err == nil {
		p.savedRevision = p.sentRevision
	} else {
		p.saveAt = now + saveRetryInterval
	}
	t.wakeAt(now)
}

func (t *Tracker) restorePending(now time.Duration, encoded []byte) {
	t.pending.saveAt = now
	reader := wire.NewReader(encoded)
	if reader.Byte() != stateVersion {
		return
	}
	for reader.Len() > 0 {
		header := &pendingHeader{verifiedAt: now}
		copy(header.ID[:], reader.Bytes(len(header.ID)))
		header.Generation = uint32(reader.Count(record.MaxGeneration))
		header.generationTag, header.IssuedAt, header.SubjectHash = reader.Uint64(), int64(reader.Uint64()), reader.Uint64()
		header.Targets = orderset.DecodeTargetSet(string(reader.LengthPrefixed()))
		if reader.Err() == nil && !t.config.OrderSet.Contains(header.ID) {
			t.addPending(header)
		}
	}
	t.HandleChainChanged()
}
