package reconcile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// maxRequiredContactCount is the most configured peers that must answer. A peer joins through that many.
	maxRequiredContactCount = 3
	// Missing contacts are visited at intervals that double between these limits.
	minContactInterval = 2 * time.Second
	maxContactInterval = 4 * time.Minute
	// recoveryTimeout is how long a peer agrees with its partners before it stops waiting for better ones.
	recoveryTimeout = time.Hour
	// minStateInterval limits the digests that only report a new SenderState.
	minStateInterval = 500 * time.Millisecond
)

// Completeness is what the sender of a digest knows about the orders that the digest omits.
type Completeness uint8

// The levels of Completeness.
const (
	// CompletenessNone: the sender is catching up, or has not reached the network.
	CompletenessNone Completeness = iota
	// CompletenessLocal: it holds what its partners hold, but it or all of them are recovering, or its downlink is slow.
	CompletenessLocal
	// CompletenessFull: it holds what its partners hold, and neither it nor one of them is recovering.
	CompletenessFull
)

// SenderState tells a recovering peer whether a digest can end its recovery.
type SenderState struct {
	IsRecovering bool
	Completeness Completeness
}

// recovery is the time from a start on an empty or restored disk until the peer holds the network's backlog.
type recovery struct {
	isActive     bool
	completeness Completeness // of this peer, recovering or not
	// isBacklogComplete means that further orders are new, and only pending classifications remain.
	isBacklogComplete bool
	// hasSeenFullDigest proves that the network is neither new nor entirely restored.
	hasSeenFullDigest bool
	// hasMetRecoveredPartner is set by the first confirmation of a partner that is not recovering.
	hasMetRecoveredPartner bool

	contactSerials             []uint32 // of configured peers that have sent a digest; at most maxRequiredContactCount
	contactAt, contactInterval time.Duration
}

// IsRecovering reports whether Config.IsRecovering still holds. When it ends, every order of the backlog is
// on disk, and every live order has been added to the result of TakeLiveOrders.
func (r *Reconciler) IsRecovering() bool { return r.recovery.isActive }

// handleSenderState runs for each digest of p, before p.digest is replaced.
func (r *Reconciler) handleSenderState(now time.Duration, p *partner, sender SenderState) {
	state, serial := &r.recovery, p.link.Certificate().Serial
	if !p.hasDigest && len(state.contactSerials) < maxRequiredContactCount && !slices.Contains(state.contactSerials, serial) &&
		r.config.Contacts.IsConfigured(p.link.Address()) {
		state.contactSerials = append(state.contactSerials, serial)
	}
	state.hasSeenFullDigest = state.hasSeenFullDigest || sender.Completeness == CompletenessFull
	if state.isActive || sender.IsRecovering || p.digest.Sender.IsRecovering {
		r.wakeAt(now)
	}
}

func (r *Reconciler) hasMetContacts() bool {
	return len(r.recovery.contactSerials) >= min(r.config.Contacts.CountOthers(), maxRequiredContactCount)
}

// computeCompleteness does not raise the level while a comparison or a fetch is under way. A synchronized peer
// keeps its level during them, since they follow every lost push.
func (r *Reconciler) computeCompleteness(now time.Duration) Completeness {
	state, level := &r.recovery, CompletenessNone
	if !r.progress.isSynchronized || state.isActive && state.hasSeenFullDigest {
		return level
	}
	for _, p := range r.partners.All() {
		if !state.isActive && p.isConfirmed && !p.digest.Sender.IsRecovering && p.link.IsResponsive() {
			state.hasMetRecoveredPartner, level = true, CompletenessFull
			break
		}
	}
	// A slow peer can be minutes behind a burst without knowing of the orders that it lacks.
	if (level == CompletenessNone || link.IsSlow(r.config.Link)) &&
		(state.hasMetRecoveredPartner || r.hasMetContacts() || now >= r.progress.synchronizedAt+recoveryTimeout) {
		level = CompletenessLocal
	}
	if r.progress.isComparing || r.missing.countUndeferred() > 0 {
		return min(level, state.completeness)
	}
	return level
}

func (r *Reconciler) getSenderState() SenderState {
	return SenderState{IsRecovering: r.recovery.isActive, Completeness: r.recovery.completeness}
}

// advanceRecovery ends this peer's recovery when it can, and gives recovering partners what they need to end theirs.
func (r *Reconciler) advanceRecovery(now time.Duration) {
	state := &r.recovery
	if state.isActive {
		state.isBacklogComplete = state.isBacklogComplete || r.isBacklogComplete(now)
		r.classifyOrders(now)
		if state.isBacklogComplete && len(r.classifier.pending) == 0 {
			if state.isActive = r.orderSet.UnwrittenCount() > 0; state.isActive {
				r.wakeAt(now + pollInterval/8)
			}
		}
	}
	state.completeness = r.computeCompleteness(now)
	isNeeded := false
	for _, p := range r.partners.All() {
		// A partner whose digest is not full may only lack a partner that has confirmed and is not recovering.
		if !p.hasDigest || !p.digest.Sender.IsRecovering && (!p.sentState.IsRecovering || p.digest.Sender.Completeness == CompletenessFull) {
			continue
		}
		isNeeded = true
		if p.sentState != r.getSenderState() && r.isDue(now, p.sentAt+max(minStateInterval, p.link.RoundTrip())) {
			r.sendDigest(now, p, StageProbe)
		}
	}
	if isNeeded && r.progress.isSynchronized && state.completeness == CompletenessNone && !r.hasMetContacts() {
		r.visitContacts(now)
	}
}

// visitContacts is needed because a peer with a saved address book does not otherwise visit its bootstrap peers.
func (r *Reconciler) visitContacts(now time.Duration) {
	state := &r.recovery
	if state.contactInterval == 0 || r.isDue(now, state.contactAt) {
		state.contactInterval = min(max(2*state.contactInterval, minContactInterval), maxContactInterval)
		state.contactAt = now + state.contactInterval
		r.config.Contacts.VisitBootstrap(now)
		r.wakeAt(state.contactAt)
	}
}

// isBacklogComplete reports whether this peer holds every order that its lost disk can have held.
func (r *Reconciler) isBacklogComplete(now time.Duration) bool {
	if !r.progress.isSynchronized || r.progress.isRecheckDue || r.missing.getCount() > 0 {
		return false
	}
	best, isContactIncomplete := CompletenessNone, false
	for _, p := range r.partners.All() {
		completeness := p.digest.Sender.Completeness
		isCompared := p.isConfirmed && !p.isComparing()
		if isCompared {
			best = max(best, completeness)
		}
		isContactIncomplete = isContactIncomplete || (completeness == CompletenessNone || !isCompared) && r.config.Contacts.IsConfigured(p.link.Address())
	}
	// No digest is full in a network that is new, entirely restored or entirely slow. Unlike a partition, it has its bootstrap peers.
	isWholeNetwork := best == CompletenessLocal && !isContactIncomplete && !r.recovery.hasSeenFullDigest && r.hasMetContacts()
	if best != CompletenessFull && !isWholeNetwork && !r.isDue(now, r.progress.synchronizedAt+recoveryTimeout) {
		return false
	}
	r.wakeAt(now + pollInterval)
	return r.config.IsChainCurrent(now)
}
