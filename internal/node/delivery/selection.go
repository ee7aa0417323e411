package delivery

import (
	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
)

// maxDeferredRanges bounds consumerState.Deferred. At the limit, the consumer
// waits at the entry that it would have deferred.
const maxDeferredRanges = 4096

// action is what a consumer does with one entry.
type action int

const (
	actionSkip action = iota
	actionDefer
	actionDeliver
)

// selectNext advances state to the next order for the consumer, and makes that
// order outstanding. It returns false if there is none for now.
func (l *Log) selectNext(state *consumerState) (client.Delivery, bool) {
	// Read once: during a scan, newer entries must not overtake deferred ones.
	isRecovering := l.store.IsRecovering()
	if sequence := state.Outstanding; sequence != 0 {
		order, chosen := l.chooseAction(state, sequence, isRecovering)
		if chosen == actionDeliver {
			state.Attempt++
			return client.Delivery{Order: order, Attempt: state.Attempt}, true
		}
		if chosen == actionDefer {
			state.Deferred.add(sequence)
			if state.DeferredAttempts == nil {
				state.DeferredAttempts = map[uint64]uint32{}
			}
			state.DeferredAttempts[sequence] = state.Attempt
		}
		state.Outstanding, state.Attempt = 0, 0
	}
	candidates := &state.Deferred
	if isRecovering { // A scan of the whole backlog after every append would take quadratic time.
		candidates = new(sequenceSet)
		for _, sequence := range l.store.ListLiveSequences() {
			if state.Deferred.contains(sequence) {
				candidates.add(sequence)
			}
		}
	}
	for sequence := candidates.findNext(0); sequence != 0; sequence = candidates.findNext(sequence) {
		order, chosen := l.chooseAction(state, sequence, isRecovering)
		earlierAttempts := state.DeferredAttempts[sequence]
		if chosen != actionDefer {
			state.Deferred.removeRange(sequence, sequence)
			delete(state.DeferredAttempts, sequence)
		}
		if chosen == actionDeliver {
			return startDelivery(state, order, earlierAttempts), true
		}
	}
	for state.Position < l.store.LastSequence() {
		order, chosen := l.chooseAction(state, state.Position+1, isRecovering)
		if chosen == actionDefer && len(state.Deferred) >= maxDeferredRanges {
			break
		}
		state.Position++
		switch chosen {
		case actionDefer:
			state.Deferred.add(state.Position)
		case actionDeliver:
			return startDelivery(state, order, 0), true
		}
	}
	return client.Delivery{}, false
}

func startDelivery(state *consumerState, order client.Order, earlierAttempts uint32) client.Delivery {
	state.Outstanding, state.Attempt = order.Sequence, earlierAttempts+1
	if order.Sequence <= state.UncertainThrough {
		state.Attempt = max(state.Attempt, 2)
	}
	return client.Delivery{Order: order, Attempt: state.Attempt}
}

// chooseAction applies the consumer's options to one entry. An order that the
// consumer needs and can no longer get is recorded in state as failed.
func (l *Log) chooseAction(state *consumerState, sequence uint64, isRecovering bool) (client.Order, action) {
	options := &state.Options
	entry, _ := l.store.GetEntry(sequence)
	isBacklog := entry.Recovered && !options.IncludeRecovered
	if isBacklog && isRecovering {
		return client.Order{}, actionDefer // Before any filter, so that the backlog forms few ranges.
	}
	if entry.State == store.StateLost || !matchesSubject(options.Subjects, entry.Subject) {
		return client.Order{}, actionSkip
	}
	groups := options.Groups
	if len(groups) == 0 {
		groups = l.deviceGroups
	}
	order := l.evaluateEntry(entry, groups)
	if !order.Targeted || (isBacklog && (order.OneShot || order.Superseded)) ||
		(order.Superseded && !options.IncludeSuperseded) || (order.Expired && !options.IncludeExpired) {
		return client.Order{}, actionSkip
	}
	switch order = l.loadPayload(order); order.Unavailable {
	case client.PayloadDamaged:
		return client.Order{}, actionDefer
	case client.PayloadPruned:
		state.setResult(sequence, client.ResultFailed, "the payload was pruned before the consumer read it")
		return client.Order{}, actionSkip
	}
	return order, actionDeliver
}
