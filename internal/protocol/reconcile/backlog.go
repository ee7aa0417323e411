package reconcile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
)

// This file tracks the orders that a partner has pruned, and that this peer has never held. They are polled newest first,
// since an order may wait for the header of its successor.
const (
	// The listing of pruned orders continues, in answers of scanEntryLimit, while fewer than that many are pending.
	scanEntryLimit = 2 * MaxPrunedRequests
	// missingPollBackoff is the pause in the polls about an order for which the witness has no source.
	missingPollBackoff = time.Hour
	// The polls about a denied order wait up to denialPollTimeout for a comparison, which may list earlier ones.
	denialPollTimeout = 10 * time.Second
	// backlogHoldTimeout limits the time for which an order of a catch-up waits for earlier ones of a backlog.
	backlogHoldTimeout = time.Minute
	// A hold outlasts a report of AvailabilityNone by sourcelessHoldTimeout, since a witness with a new link has yet to poll that.
	sourcelessHoldTimeout = 10 * time.Second
	// A hold ends expiryMargin before the expiry of its order, which leaves time for the earlier orders that it releases.
	expiryMargin = 15 * time.Second
	// ageTolerance allows for the error of the age that a neighbor states for a live order.
	ageTolerance = time.Second
	// All holds end once new orders of more than maxCanceledSubjects subjects have arrived.
	maxCanceledSubjects = 256
)

// backlog is the pruned orders of one partner that this peer lacks.
type backlog struct {
	entries []backlogEntry // newest first
	// unlistedKeys covers the pruned orders that answers have omitted.
	unlistedKeys orderset.Range
	scanQuery    *query
	// newestIssuedAt is the partner's newest issue time when the backlog began, or that of a later entry.
	// It is 0 while nothing is pending.
	newestIssuedAt int64
	startedAt      time.Duration
	// progressAt is the last time at which a polled order was being transferred, was stored at the witness, or had arrived.
	progressAt time.Duration
	// isActive means that its polls have begun, and isUnpolled that the latest PollWitnesses has excluded the partner.
	isActive, isUnpolled bool
	// cancelHold sets isHoldCanceled, or adds a subject hash to canceledSubjects.
	isHoldCanceled   bool
	canceledSubjects []uint64
}

type backlogEntry struct {
	transfer.Listing
	// pendingAt is the last time at which the witness had or sought the order, or the start of the polls if isPolled.
	pendingAt, pausedUntil time.Duration
	isPolled               bool
	// isDenied means that the partner has pruned the order while this peer was fetching it.
	isDenied bool
	// isListed means that an answer has listed the order, so that the ones which it omitted are in unlistedKeys or in entries.
	isListed bool
}

func (r *Reconciler) isKnown(listing *transfer.Listing) bool {
	_, isKnown := r.orderSet.Index().Find(listing.ID)
	return isKnown
}

// isResolved reports whether the order of entry has reached the log, is refused, or has left the window.
func (r *Reconciler) isResolved(entry backlogEntry) bool {
	return r.orderSet.IsDurable(entry.ID) || r.orderSet.IsEvicted(entry.ID) || r.transfer.IsRefused(entry.ID.Prefix()) ||
		entry.IssuedAt < r.orderSet.WindowStart()
}

// addToBacklog reports whether entry is listed for the first time. A partner that is no witness gets few entries.
func (r *Reconciler) addToBacklog(now time.Duration, p *partner, entry backlogEntry) (isNew bool) {
	b, key := &p.backlog, entry.Key()
	index, isFound := b.findEntry(key)
	switch {
	case isFound:
		known := &b.entries[index]
		isNew = entry.isListed && !known.isListed
		known.isDenied, known.isListed = known.isDenied || entry.isDenied, known.isListed || entry.isListed
		return isNew
	case r.isKnown(&entry.Listing) || r.isResolved(entry):
		return false
	}
	if b.newestIssuedAt == 0 {
		b.newestIssuedAt, b.startedAt = p.digest.Until, now
	}
	b.newestIssuedAt = max(b.newestIssuedAt, entry.IssuedAt) // The digest may be from before an outage.
	isWitness := b.isActive || r.config.IsWitness(p.link)
	if len(b.entries) < maxUnavailableCount || isWitness && len(b.entries) < transfer.MaxListedCount {
		b.entries = slices.Insert(b.entries, index, entry)
	} else {
		b.addUnlistedKeys(orderset.Range{From: key, To: orderset.Key{IssuedAt: key.IssuedAt + 1}})
	}
	return entry.isListed
}

func (b *backlog) findEntry(key orderset.Key) (index int, isFound bool) {
	return slices.BinarySearchFunc(b.entries, key, func(entry backlogEntry, key orderset.Key) int {
		return key.Compare(entry.Key())
	})
}

func (b *backlog) addUnlistedKeys(keys orderset.Range) {
	switch {
	case keys.IsEmpty():
	case b.unlistedKeys.IsEmpty():
		b.unlistedKeys = keys
	default:
		b.unlistedKeys.From = slices.MinFunc([]orderset.Key{b.unlistedKeys.From, keys.From}, orderset.Key.Compare)
		b.unlistedKeys.To = slices.MaxFunc([]orderset.Key{b.unlistedKeys.To, keys.To}, orderset.Key.Compare)
	}
}

// addPrunedEntries adds the pruned orders of result to the backlog of p.
// omittedKeys is the part of keys in which result may omit others.
func (r *Reconciler) addPrunedEntries(
	now time.Duration, p *partner, keys orderset.Range, result *RangeAnswer,
) (omittedKeys orderset.Range, hasNewEntry bool) {
	prunedCount := 0
	for _, entry := range result.Entries {
		if entry.IsPruned {
			hasNewEntry = r.addToBacklog(now, p, backlogEntry{Listing: entry.Listing, isListed: true}) || hasNewEntry
			if prunedCount++; prunedCount >= maxPrunedEntries {
				omittedKeys = orderset.Range{From: keys.From, To: entry.Key()}
			}
		}
	}
	return omittedKeys, hasNewEntry
}

// extendBacklog applies the answer to a query of a comparison.
func (r *Reconciler) extendBacklog(now time.Duration, p *partner, q *query) {
	for index := range q.Ranges {
		if omittedKeys, hasNewEntry := r.addPrunedEntries(now, p, q.Ranges[index].Keys, &q.answer.Ranges[index]); hasNewEntry {
			p.backlog.addUnlistedKeys(omittedKeys)
		}
	}
}

// sendScanQuery asks p for the newest pruned orders in unlistedKeys, unless an earlier query has yet to time out.
func (r *Reconciler) sendScanQuery(now time.Duration, p *partner) {
	b := &p.backlog
	if b.unlistedKeys.IsEmpty() || b.scanQuery != nil && now < b.scanQuery.timeoutAt {
		return
	}
	salt, asked := r.config.Random.Uint32(), QueryRange{Keys: b.unlistedKeys, IsList: true, IsPrunedOnly: true}
	for entry := range r.orderSet.Index().Descending(asked.Keys) {
		if asked.ShortIDs = append(asked.ShortIDs, computeShortID(salt, &entry.ID)); len(asked.ShortIDs) == MaxShortIDs {
			break
		}
	}
	b.scanQuery = &query{Query: Query{Salt: salt, EntryLimit: scanEntryLimit, Ranges: []QueryRange{asked}}}
	b.scanQuery.timeoutAt = now + maxPollInterval
	p.link.Send(link.Message{Kind: KindQuery, Priority: link.PriorityOrder, Body: b.scanQuery.Encode()})
}

// handleScanAnswer also accepts the answer of an earlier release, which ignores QueryRange.IsPrunedOnly.
func (r *Reconciler) handleScanAnswer(now time.Duration, p *partner, answer *Answer) error {
	b, q := &p.backlog, p.backlog.scanQuery
	if err := checkAnswer(&q.Query, answer); err != nil || r.config.IsBlocked(p.link) {
		return err
	}
	keys, result := q.Ranges[0].Keys, &answer.Ranges[0]
	isUnchanged := b.unlistedKeys.To == keys.To
	omittedKeys, _ := r.addPrunedEntries(now, p, keys, result)
	if b.scanQuery = nil; !isUnchanged {
		return nil
	}
	switch {
	case !omittedKeys.IsEmpty():
		b.unlistedKeys.To = omittedKeys.To
	case result.Outcome == OutcomeTruncated && len(result.Entries) > 0:
		b.unlistedKeys.To = result.Entries[len(result.Entries)-1].Key()
	default:
		b.unlistedKeys.To = keys.From
	}
	return nil
}

func (b *backlog) isPending(now time.Duration) bool {
	return !b.unlistedKeys.IsEmpty() && len(b.entries) < transfer.MaxListedCount ||
		slices.ContainsFunc(b.entries, func(entry backlogEntry) bool { return now >= entry.pausedUntil })
}

// removeResolved drops the entries that need no poll. The digests of p change with each order that it fetches,
// which may have used up the exchange budget, so an arrival restores that.
func (r *Reconciler) removeResolved(now time.Duration, p *partner) {
	b := &p.backlog
	if slices.ContainsFunc(b.entries, func(entry backlogEntry) bool { return entry.isPolled && r.orderSet.IsDurable(entry.ID) }) {
		p.exchangeBudget.Charge(now, -exchangeBurst)
		b.progressAt = now
	}
	b.entries = slices.DeleteFunc(b.entries, r.isResolved)
	if !b.unlistedKeys.IsEmpty() && p.digest.matches(r.orderSet.HeldIndex().Summarize(p.digest.getRange())) {
		b.unlistedKeys = orderset.Range{}
	}
}

// advanceBacklog returns up to limit orders of the backlog about which to poll the witness p.
func (r *Reconciler) advanceBacklog(now time.Duration, p *partner, limit int) (prefixes []uint64) {
	b := &p.backlog
	r.removeResolved(now, p)
	// Other partners may serve these orders during a catch-up, but a denied one keeps that from ending.
	isDenied := func(entry backlogEntry) bool { return entry.isDenied }
	awaitsComparison := b.newestIssuedAt != 0 && p.isComparing() && now < b.startedAt+denialPollTimeout
	isStalled := slices.ContainsFunc(b.entries, isDenied) && !awaitsComparison
	if b.isActive = b.isActive || b.isPending(now) && (isStalled || r.IsCaughtUp(now)); b.isActive {
		var pendingCount int
		prefixes, pendingCount = r.selectPolledEntries(now, p, limit)
		if pendingCount < scanEntryLimit && len(b.entries) < transfer.MaxListedCount {
			r.sendScanQuery(now, p)
		}
	}
	if !b.isPending(now) && !awaitsComparison {
		if b.isActive { // The claims of p are those of its latest comparison.
			p.residual = residual{}
			r.scheduleEvaluation(p, now)
		}
		if *b = (backlog{entries: b.entries}); len(b.entries) == 0 {
			b.entries = nil
		}
	}
	return prefixes
}

// selectPolledEntries also pauses each entry that has had no source for prunedRequestLifetime, so that it hides no older one.
func (r *Reconciler) selectPolledEntries(now time.Duration, p *partner, limit int) (prefixes []uint64, pendingCount int) {
	for index := range p.backlog.entries {
		entry := &p.backlog.entries[index]
		if now < entry.pausedUntil || r.isKnown(&entry.Listing) {
			continue
		}
		if !entry.isPolled || p.poll != nil && p.poll.reports[entry.ID.Prefix()].availability != AvailabilityNone {
			entry.pendingAt = now
		}
		if p.poll != nil && p.poll.reports[entry.ID.Prefix()].availability >= AvailabilityTransferring {
			p.backlog.progressAt = now
		}
		if now >= entry.pendingAt+prunedRequestLifetime {
			entry.isPolled, entry.pausedUntil = false, now+missingPollBackoff
			continue
		}
		if entry.isPolled = len(prefixes) < limit; entry.isPolled {
			prefixes = append(prefixes, entry.ID.Prefix())
		}
		pendingCount++
	}
	return prefixes, pendingCount
}

// hasSourcelessDenial reports whether a witness has no source of an order that it pruned during the fetch.
func (r *Reconciler) hasSourcelessDenial(now time.Duration) bool {
	for _, p := range r.partners.All() {
		if slices.ContainsFunc(p.backlog.entries, func(entry backlogEntry) bool {
			return entry.isDenied && now < entry.pausedUntil && !r.isResolved(entry)
		}) {
			return true
		}
	}
	return false
}

// AwaitsBacklog reports whether entry is no new order, and must wait for earlier orders that a witness fetches again.
// Any of those may be a command of its subject. Config.OnHoldChanged follows each change of the result.
func (r *Reconciler) AwaitsBacklog(now time.Duration, entry *orderset.Entry) bool {
	arrivedAt := time.Duration(entry.ArrivedAt) * time.Millisecond
	if !r.hasPollDriver || !entry.IsAcceptedSinceStart || now >= arrivedAt+backlogHoldTimeout {
		return false
	}
	isAwaited := false
	for l, p := range r.partners.All() {
		if b := &p.backlog; b.newestIssuedAt != 0 && !b.isUnpolled && r.config.IsWitness(l) {
			if b.isHoldCanceled || entry.IssuedAt > b.newestIssuedAt || slices.Contains(b.canceledSubjects, entry.SubjectHash) {
				return false
			}
			isOfCatchUp := entry.Origin == orderset.OriginCatchUp || entry.ArrivedAt >= b.startedAt.Milliseconds()
			isAwaited = isAwaited || isOfCatchUp && r.hasEarlierEntry(now, p, entry.Key())
		}
	}
	return isAwaited
}

// hasEarlierEntry reports whether the backlog of p may have an order before key for which p has or seeks a source.
func (r *Reconciler) hasEarlierEntry(now time.Duration, p *partner, key orderset.Key) bool {
	if r.isPollSourceless(now, p) {
		return false
	}
	for _, entry := range slices.Backward(p.backlog.entries) {
		if entry.Key().Compare(key) >= 0 {
			break
		} else if now >= entry.pausedUntil && !p.lacksSource(now, &entry) && !r.isResolved(entry) {
			return true
		}
	}
	// The surplus of p beyond the entries is orders that are not listed yet, or that it may prune before it serves them.
	return !p.backlog.unlistedKeys.IsEmpty() && p.backlog.unlistedKeys.From.Compare(key) < 0 ||
		p.digest.Count > r.orderSet.HeldIndex().Summarize(p.digest.getRange()).Count+len(p.backlog.entries)
}

// lacksSource reports whether p has reported no source of entry for sourcelessHoldTimeout.
// A witness of an earlier release never reports.
func (p *partner) lacksSource(now time.Duration, entry *backlogEntry) bool {
	if p.poll == nil || !entry.isPolled || now < entry.pendingAt+sourcelessHoldTimeout {
		return false
	}
	report, isReported := p.poll.reports[entry.ID.Prefix()]
	return report.availability == AvailabilityNone && (isReported || !p.hasReported)
}

// isPollSourceless reports whether lacksSource holds for an entry of p, and no other has progressed for sourcelessHoldTimeout.
// The others then wait behind it, for a slot in the polls or in the disk cap of p.
func (r *Reconciler) isPollSourceless(now time.Duration, p *partner) bool {
	isSourceless := func(entry backlogEntry) bool { return p.lacksSource(now, &entry) && !r.isResolved(entry) }
	return now >= p.backlog.progressAt+sourcelessHoldTimeout && slices.ContainsFunc(p.backlog.entries, isSourceless)
}

// cancelExpiringHolds ends the holds that could delay an order for this device until its expiry.
// A command can wait behind the commands of other subjects, so it ends all.
func (r *Reconciler) cancelExpiringHolds(now time.Duration) {
	if r.config.EstimateWallTime == nil {
		return
	}
	wallTime, isKnown := r.config.EstimateWallTime(now)
	if !isKnown { // No order expires by the clocks then.
		return
	}
	for entry := range r.orderSet.Index().Descending(orderset.Range{To: orderset.MaxKey}) {
		isExpiring := entry.ExpiresAt > wallTime && entry.ExpiresAt <= wallTime+expiryMargin.Milliseconds()
		if isExpiring && !entry.Pruned && entry.Targets.Matches(r.config.Targets) && r.AwaitsBacklog(now, entry) {
			for _, p := range r.partners.All() {
				p.backlog.cancelHold(entry.SubjectHash, entry.OneShot)
			}
		}
	}
}

// CancelBacklogHolds ends all holds of the pending backlogs. Call it whenever pruning leaves the log above its cap,
// since a held order can be pruned only after the consumers have acknowledged it.
func (r *Reconciler) CancelBacklogHolds() {
	for _, p := range r.partners.All() {
		if b := &p.backlog; b.newestIssuedAt != 0 && !b.isHoldCanceled {
			b.isHoldCanceled = true
			r.reportHoldChange()
		}
	}
}

// cancelHold ends the holds of subjectHash, or those of all subjects if cancelsAll is set.
func (b *backlog) cancelHold(subjectHash uint64, cancelsAll bool) {
	if b.newestIssuedAt == 0 || b.isHoldCanceled {
		return
	}
	if !slices.Contains(b.canceledSubjects, subjectHash) {
		b.canceledSubjects = append(b.canceledSubjects, subjectHash)
	}
	b.isHoldCanceled = cancelsAll || len(b.canceledSubjects) > maxCanceledSubjects
}

// cancelHolds keeps a new order for this device from waiting behind the holds of AwaitsBacklog, by ending those of its subject.
// Once holds may have timed out, a command could also wait behind the commands of other subjects, so it ends all.
func (r *Reconciler) cancelHolds(now time.Duration, write orderset.Write) {
	header := write.Order.Header()
	for _, p := range r.partners.All() {
		b := &p.backlog
		if b.newestIssuedAt == 0 || b.isHoldCanceled || !r.isNewOrder(now, b, write) ||
			!orderset.NewTargetSet(header.TargetGroups).Matches(r.config.Targets) {
			continue
		}
		b.cancelHold(orderset.HashSubject(header.Subject), header.OneShot && now >= b.startedAt+backlogHoldTimeout)
		r.reportHoldChange()
	}
}

// isNewOrder reports whether write was published after the start of b.
// After a short outage, earlier orders also arrive as live ones.
func (r *Reconciler) isNewOrder(now time.Duration, b *backlog, write orderset.Write) bool {
	key := orderset.Key{IssuedAt: write.Order.Header().IssuedAt, Prefix: write.Order.ID().Prefix()}
	if _, isInBacklog := b.findEntry(key); isInBacklog {
		return false
	}
	return key.IssuedAt > b.newestIssuedAt || write.Origin == orderset.OriginPublish ||
		write.Origin == orderset.OriginLive && now-r.transfer.GetAge(now, key.Prefix) >= b.startedAt-ageTolerance
}

func (r *Reconciler) reportHoldChange() {
	if r.hasPollDriver && r.config.OnHoldChanged != nil {
		r.config.OnHoldChanged()
	}
}

// signalBacklogs makes the driver call PollWitnesses if a witness has a pending backlog.
func (r *Reconciler) signalBacklogs(now time.Duration) {
	for l, p := range r.partners.All() {
		if !p.backlog.isActive && r.config.OnPrunedRequest != nil && p.backlog.isPending(now) && r.config.IsWitness(l) {
			r.hadBacklog = true
			r.config.OnPrunedRequest()
		}
	}
}
