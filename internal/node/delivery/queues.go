package delivery

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
)

// maxRecentAge is how long before the newest order in the log an order of priorityRecent may be issued. It exceeds
// record.MaxClockSkew plus the usual time for signing, so orders that are published together keep the order of the log.
const maxRecentAge = 15 * time.Minute

// The priorities of orders, highest first.
const (
	priorityRecent = iota
	priorityOld
	// priorityRecovered is the lowest because the device has probably acted on such an order already.
	priorityRecovered
	priorityCount
)

// entryQueues holds, for each priority, the deferred entries of a consumer that can be handed out.
type entryQueues [priorityCount]sequenceSet

func (q *entryQueues) contains(sequence uint64) bool { return q.findPriority(sequence) >= 0 }

func (q *entryQueues) isEmpty() bool {
	return !slices.ContainsFunc(q[:], func(queue sequenceSet) bool { return len(queue) > 0 })
}

// findPriority returns -1 for an entry that is in no queue.
func (q *entryQueues) findPriority(sequence uint64) int {
	return slices.IndexFunc(q[:], func(queue sequenceSet) bool { return queue.contains(sequence) })
}

// findPriority compares issue times only, so it needs no clock.
func (l *Log) findPriority(entry store.Entry, isRecovered bool) int {
	switch {
	case isRecovered:
		return priorityRecovered
	case l.FindNewestIssuedAt()-entry.IssuedAt > maxRecentAge.Milliseconds():
		return priorityOld
	}
	return priorityRecent
}

// getQueuePriority accounts for the orders that were logged since entry was queued.
func (l *Log) getQueuePriority(state *consumerState, entry store.Entry) int {
	return max(state.queues.findPriority(entry.Sequence), l.findPriority(entry, false))
}

// demoteOldEntries moves entries out of priorityRecent until its first one is still recent.
func (l *Log) demoteOldEntries(queues *entryQueues) {
	for sequence := range queues[priorityRecent].iterateElements() {
		if entry, _ := l.store.GetEntry(sequence); l.findPriority(entry, false) == priorityRecent {
			return
		}
		queues[priorityRecent].remove(sequence)
		queues[priorityOld].add(sequence)
	}
}

// findQueuedEntry returns the first entry of the highest priority, or one that must precede it. It returns 0 if queues is empty.
func (l *Log) findQueuedEntry(queues *entryQueues) (sequence uint64) {
	for _, queue := range queues {
		for next := queue.findNext(0); next != 0; next = l.findPrerequisite(queues, next) {
			sequence = next
		}
		if sequence != 0 {
			break
		}
	}
	return sequence
}

// isOrderPreserved reports whether two entries are handed out in the order of the log. That holds
// for the orders of one subject, since their effects need not commute, and for all one-shot commands.
func isOrderPreserved(a, b store.Entry) bool { return a.Subject == b.Subject || a.OneShot && b.OneShot }

func (s *consumerState) hasRunningSubject() bool { return len(s.Running)+len(s.busySubjects) > 0 }

// listRunningSubjects includes state.busySubjects.
func (l *Log) listRunningSubjects(state *consumerState) map[string]bool {
	subjects := map[string]bool{}
	for _, subject := range state.busySubjects {
		subjects[subject] = true
	}
	for sequence := range state.Running.iterateElements() {
		entry, _ := l.store.GetEntry(sequence)
		subjects[entry.Subject] = true
	}
	return subjects
}

// removeBlockedEntries returns the queues of state without the entries whose subject has a running order,
// those that isBlocked selects, and those that must follow any of them.
func (l *Log) removeBlockedEntries(state *consumerState, isBlocked func(store.Entry) bool) *entryQueues {
	runningSubjects, earliestBlocked := l.listRunningSubjects(state), map[string]store.Entry{}
	mustFollow := func(entry, other store.Entry) bool {
		if state.Options.IncludeSuperseded {
			return entry.Sequence > other.Sequence
		}
		return l.isIssuedAfter(entry, other)
	}
	for { // A blocked entry can block one that precedes it in the log, which takes another pass.
		var unblocked entryQueues
		areCommandsBlocked, isStable := false, true
		for sequence := range state.Deferred.iterateElements() {
			if !state.queues.contains(sequence) {
				continue
			}
			entry, _ := l.store.GetEntry(sequence)
			switch earliest, hasBlocked := earliestBlocked[entry.Subject]; {
			case runningSubjects[entry.Subject] || hasBlocked && !mustFollow(earliest, entry):
			case entry.OneShot && areCommandsBlocked || isBlocked(entry):
				earliestBlocked[entry.Subject], isStable = entry, isStable && unblocked.isEmpty()
			default:
				unblocked[l.getQueuePriority(state, entry)].add(sequence)
				continue
			}
			areCommandsBlocked = areCommandsBlocked || entry.OneShot
		}
		if isStable {
			return &unblocked
		}
	}
}

// findPrerequisite returns a queued entry that sequence must not overtake, or 0.
func (l *Log) findPrerequisite(queues *entryQueues, sequence uint64) uint64 {
	entry, _ := l.store.GetEntry(sequence)
	for _, queue := range queues {
		for candidate := range queue.iterateElements() {
			if candidate >= sequence {
				break
			}
			if earlier, _ := l.store.GetEntry(candidate); isOrderPreserved(earlier, entry) {
				return candidate
			}
		}
	}
	return 0
}
