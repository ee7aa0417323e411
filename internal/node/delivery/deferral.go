package delivery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	// At most readmissionCount deferred entries return to ObserverState.Pending at once, which leaves room for new ones.
	readmissionCount = maxPendingCount / 2
	// readmissionInterval separates two readmissions, unless every entry of the first has ended.
	readmissionInterval = 15 * time.Second
)

// DeferredRange is a run of consecutive entries that were held or awaited a retry when they left ObserverState.Pending.
type DeferredRange struct {
	First uint64 `json:"first"`
	Count uint64 `json:"count"`
	// Attempt is the highest PendingEntry.Attempt among them. It is 0 only if all of them had that.
	Attempt uint32 `json:"attempt,omitempty"`
}

// rotateWaitingEntries follows a search that has found at most retries. waitingSequences has, in ascending order, the pending entries
// that are held or await a retry. They take turns with the deferred ones, so that no number of them keeps a new entry from being read.
// isReadmittedDue means that an entry of the last readmission is still due, which postpones the next one.
func (r *observerRequest) rotateWaitingEntries(waitingSequences []uint64, isReadmittedDue bool) {
	isFull := len(r.Pending) >= maxPendingCount
	isReadmissionDue := len(r.Deferred) > 0 && !isReadmittedDue && (len(r.Pending) == 0 || r.now >= r.readmissionAt)
	if len(waitingSequences) > 0 && (isFull || isReadmissionDue) {
		if len(r.Deferred) == 0 {
			r.readmissionAt = r.now + readmissionInterval
		}
		r.deferEntries(waitingSequences)
		r.reviewAt = r.now
	}
	if isReadmissionDue && len(r.Pending) < maxPendingCount && r.readmitEntries() {
		r.reviewAt = r.now
	} else if len(r.Deferred) > 0 && r.now < r.readmissionAt {
		r.reviewAt = min(r.reviewAt, r.readmissionAt)
	}
}

func (r *observerRequest) deferEntries(sequences []uint64) {
	r.Pending = slices.DeleteFunc(r.Pending, func(pending PendingEntry) bool {
		_, isDeferred := slices.BinarySearch(sequences, pending.Sequence)
		if isDeferred {
			r.appendDeferred(&pending)
		}
		return isDeferred
	})
}

func (o *observer) appendDeferred(pending *PendingEntry) {
	if len(o.Deferred) > 0 {
		if last := &o.Deferred[len(o.Deferred)-1]; last.First+last.Count == pending.Sequence && (last.Attempt == 0) == (pending.Attempt == 0) {
			last.Count, last.Attempt = last.Count+1, max(last.Attempt, pending.Attempt)
			return
		}
	}
	o.Deferred = append(o.Deferred, DeferredRange{First: pending.Sequence, Count: 1, Attempt: pending.Attempt})
}

// readmitEntries makes the entries that were deferred first due now, and reports whether there was one.
func (r *observerRequest) readmitEntries() bool {
	count := 0
	for ; len(r.Deferred) > 0 && count < readmissionCount && len(r.Pending) < maxPendingCount; count++ {
		first := &r.Deferred[0]
		r.Pending = append(r.Pending, r.buildReadmittedEntry(first.First, first.Attempt))
		if first.First, first.Count = first.First+1, first.Count-1; first.Count == 0 {
			r.Deferred = r.Deferred[1:]
		}
	}
	r.sortPending()
	r.readmissionAt = r.now + readmissionInterval
	return count > 0
}

// readmitEntry moves one entry from Deferred to Pending. It returns its index there, or -1 if it was not deferred.
func (r *observerRequest) readmitEntry(sequence uint64) int {
	for index, deferred := range r.Deferred {
		end := deferred.First + deferred.Count
		if sequence < deferred.First || sequence >= end {
			continue
		}
		remainders := slices.DeleteFunc([]DeferredRange{
			{First: deferred.First, Count: sequence - deferred.First, Attempt: deferred.Attempt},
			{First: sequence + 1, Count: end - sequence - 1, Attempt: deferred.Attempt},
		}, func(remainder DeferredRange) bool { return remainder.Count == 0 })
		r.Deferred = slices.Replace(r.Deferred, index, index+1, remainders...)
		r.Pending = append(r.Pending, r.buildReadmittedEntry(sequence, deferred.Attempt))
		r.sortPending()
		return r.findPending(sequence)
	}
	return -1
}

func (r *observerRequest) buildReadmittedEntry(sequence uint64, attempt uint32) PendingEntry {
	pending := PendingEntry{Sequence: sequence, Attempt: attempt, isReadmitted: true}
	if attempt > 0 {
		pending.retryAt = r.now
	}
	return pending
}

func (o *observer) sortPending() {
	slices.SortFunc(o.Pending, func(a, b PendingEntry) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// countDeferredEntries returns their number, and that of those which await a retry.
func (o *observer) countDeferredEntries() (count, retryingCount int) {
	for _, deferred := range o.Deferred {
		count += int(deferred.Count)
		retryingCount += int(deferred.Count) * countIf(deferred.Attempt > 0)
	}
	return count, retryingCount
}

// listUnresolved names one failed entry, if so many await a retry that some are deferred.
func (r *observerRequest) listUnresolved() []client.UnresolvedOrder {
	index := slices.IndexFunc(r.Deferred, func(deferred DeferredRange) bool { return deferred.Attempt > 0 })
	if index < 0 {
		return nil
	}
	_, retryingCount := r.countDeferredEntries()
	entry, _ := r.log.store.GetEntry(r.Deferred[index].First)
	return []client.UnresolvedOrder{{
		ID: entry.ID.String(), Subject: entry.Subject, OneShot: entry.OneShot, Outcome: client.OutcomeFailed,
		Reason: fmt.Sprintf("at least %d orders await a retry; repair the receiver, or exclude the subjects that it does not take", retryingCount),
	}}
}
