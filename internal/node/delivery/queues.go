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

func (l *Log) listRunningSubjects(state *consumerState) map[string]bool {
	subjects := map[string]bool{}
	for sequence := range state.Running.iterateElements() {
		entry, _ := l.store.GetEntry(sequence)
		subjects[entry.Subject] = true
	}
	return subjects
}

// removeBlockedEntries returns the queues of state without the entries whose subject
// has a running order, and without those that isOrderPreserved keeps behind such an entry.
func (l *Log) removeBlockedEntries(state *consumerState) *entryQueues {
	if len(state.Running) == 0 {
		return &state.queues
	}
	// A blocked command also blocks the orders of its subject that were issued after it, but precede it in the log.
	earliestBlocked := map[string]store.Entry{}
	for {
		var unblocked entryQueues
		blockedSubjects, areCommandsBlocked, isStable := l.listRunningSubjects(state), false, true
		for sequence := range state.Deferred.iterateElements() {
			priority := state.queues.findPriority(sequence)
			if priority < 0 {
				continue
			}
			entry, _ := l.store.GetEntry(sequence)
			earliest, hasBlocked := earliestBlocked[entry.Subject]
			isIssuedLater := hasBlocked && l.isIssuedAfter(entry, earliest)
			if !blockedSubjects[entry.Subject] && !isIssuedLater && (!entry.OneShot || !areCommandsBlocked) {
				unblocked[max(priority, l.findPriority(entry, false))].add(sequence)
				continue
			}
			if entry.OneShot && areCommandsBlocked && !state.Options.IncludeSuperseded && !isIssuedLater && earliest.Sequence != sequence {
				earliestBlocked[entry.Subject], isStable = entry, false
			}
			blockedSubjects[entry.Subject], areCommandsBlocked = true, areCommandsBlocked || entry.OneShot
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
