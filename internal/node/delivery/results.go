package delivery

import (
	"maps"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
)

const (
	// maxResultRanges bounds each set of results to about 44 KB on disk. The oldest are forgotten first.
	maxResultRanges = 1 << 14
	// maxReportCount bounds the reasons of failures, and of skipped commands, that a consumer keeps.
	maxReportCount = 64
	// maxReasonSize is the length to which the reason of a failure is cut.
	maxReasonSize = 200
	// reasonDiscarded replaces a reason beyond maxReportCount.
	reasonDiscarded = "the reason is no longer stored; see the consumer's log"
)

// results is what a consumer reported. An entry that it has passed and that is in none of the sets was skipped.
// Copies of a results share their slices, so the methods replace a slice instead of modifying it.
type results struct {
	Applied sequenceSet `json:"applied,omitempty"`
	Failed  sequenceSet `json:"failed,omitempty"`
	// Acknowledged has the entries with client.ResultNone.
	Acknowledged sequenceSet `json:"acknowledged,omitempty"`
	// FailedBySubscriber has the entries of Failed whose retry was requested without an epoch, as a bridge's subscriber does.
	FailedBySubscriber sequenceSet `json:"failed_by_subscriber,omitempty"`
	// ForwardedRetries has the passed entries of FailedBySubscriber whose last attempt has no result yet, so that their failure is not counted.
	ForwardedRetries sequenceSet `json:"forwarded_retries,omitempty"`
	// UncertainForwards has the forwarded entries with an attempt before the last one that may have had an effect.
	UncertainForwards sequenceSet `json:"uncertain_forwards,omitempty"`
	// WithheldAttempts has the last attempt, or 0, at recent setpoints that were passed for ReasonFollowedByCommand.
	WithheldAttempts map[uint64]uint32 `json:"withheld_attempts,omitempty"`
	// ForwardedAttempts has the last attempt at recent forwarded entries, unless that was the first. It is replaced, never modified.
	ForwardedAttempts map[uint64]uint32 `json:"forwarded_attempts,omitempty"`
	// Interrupted has the one-shot commands that were skipped after an attempt without a result, so they may have run.
	Interrupted sequenceSet `json:"interrupted,omitempty"`
	// UndeliveredCounts has the number of attempts at a failed entry that is not passed, if all had client.Acknowledgement.Undelivered.
	// Undelivered has those entries once they are passed.
	UndeliveredCounts map[uint64]uint32 `json:"undelivered_counts,omitempty"`
	Undelivered       sequenceSet       `json:"undelivered,omitempty"`
	// Unresolved has the failed entries and the skips that Log.isSkipReported selected, unless they were dismissed.
	Unresolved sequenceSet `json:"unresolved,omitempty"`
	// ForgottenThrough is the last entry whose result may be missing from the sets.
	ForgottenThrough uint64 `json:"forgotten_through,omitempty"`
	// ForgottenFailure is the last entry that was dropped from Failed.
	ForgottenFailure uint64   `json:"forgotten_failure,omitempty"`
	Failures         []report `json:"failures,omitempty"`
	SkippedCommands  []report `json:"skipped_commands,omitempty"`

	AppliedCount        uint64 `json:"applied_count"`
	FailedCount         uint64 `json:"failed_count"`
	SkippedCount        uint64 `json:"skipped_count,omitempty"`
	FailedCommandCount  uint64 `json:"failed_command_count,omitempty"`
	SkippedCommandCount uint64 `json:"skipped_command_count,omitempty"`
}

// report is the reason of a failure or a skip.
type report struct {
	Sequence uint64 `json:"sequence"`
	Reason   string `json:"reason"`
	// UndeliveredCount is read only from an older state, which has no results.UndeliveredCounts.
	UndeliveredCount uint32 `json:"undelivered_count,omitempty"`
	// IsDismissed is read only from a state that has no results.Unresolved.
	IsDismissed bool `json:"dismissed,omitempty"`
}

func appendReport(reports []report, sequence uint64, reason string) []report {
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonSize)], "")
	return append(slices.Clip(reports[max(0, len(reports)+1-maxReportCount):]), report{Sequence: sequence, Reason: reason})
}

func hasReport(reports []report, sequence uint64) bool {
	return slices.ContainsFunc(reports, func(r report) bool { return r.Sequence == sequence })
}

// findReason returns "" if reports has none for sequence.
func findReason(reports []report, sequence uint64) string {
	if index := slices.IndexFunc(reports, func(r report) bool { return r.Sequence == sequence }); index >= 0 {
		return reports[index].Reason
	}
	return ""
}

func (r *results) getUndeliveredCount(sequence uint64) uint32 {
	if r.Undelivered.contains(sequence) {
		return 1
	}
	return r.UndeliveredCounts[sequence]
}

// setUndeliveredCount removes the element of UndeliveredCounts if count is 0.
func (r *results) setUndeliveredCount(sequence uint64, count uint32) {
	if r.UndeliveredCounts = maps.Clone(r.UndeliveredCounts); r.UndeliveredCounts == nil {
		r.UndeliveredCounts = map[uint64]uint32{}
	}
	if delete(r.UndeliveredCounts, sequence); count > 0 {
		r.UndeliveredCounts[sequence] = count
	}
}

// finishAttempts keeps what attemptCount attempts say about the effect of an entry that is being passed.
func (r *results) finishAttempts(entry store.Entry, attemptCount uint32) {
	sequence := entry.Sequence
	if count, exists := r.UndeliveredCounts[sequence]; exists {
		r.UndeliveredCounts = maps.Clone(r.UndeliveredCounts)
		if delete(r.UndeliveredCounts, sequence); count >= attemptCount {
			r.Undelivered = addBounded(r.Undelivered, sequence)
		}
	} else if entry.OneShot && attemptCount > 0 && !r.hasResult(sequence) {
		r.Interrupted = slices.Clone(r.Interrupted)
		r.addResult(&r.Interrupted, sequence)
	}
}

// addBounded returns a copy of set with sequence, and without its first range if it has maxResultRanges.
func addBounded(set sequenceSet, sequence uint64) sequenceSet {
	set = slices.Clone(set[max(0, len(set)+1-maxResultRanges):])
	set.add(sequence)
	return set
}

// copyWithout returns a copy of set that lacks sequence.
func copyWithout(set sequenceSet, sequence uint64) sequenceSet {
	set = slices.Clone(set)
	set.remove(sequence)
	return set
}

// setResult replaces the result of entry. A failure is counted by countFailure, once it is final.
func (r *results) setResult(entry store.Entry, result client.Result, reason string) {
	sequence := entry.Sequence
	wasApplied := r.Applied.contains(sequence)
	r.removeResults(sequence, sequence)
	set := &r.Acknowledged
	switch result {
	case client.ResultApplied:
		if set = &r.Applied; !wasApplied {
			r.AppliedCount++
		}
	case client.ResultFailed:
		set, r.Failures = &r.Failed, appendReport(r.Failures, sequence, reason)
		r.addUnresolved(sequence)
	}
	r.addResult(set, sequence)
}

// addResult adds sequence to one of the sets of r, which must not be shared.
func (r *results) addResult(set *sequenceSet, sequence uint64) {
	if set.add(sequence); len(*set) > maxResultRanges {
		if r.ForgottenThrough = max(r.ForgottenThrough, (*set)[0][1]); set == &r.Failed {
			r.ForgottenFailure = max(r.ForgottenFailure, (*set)[0][1])
		}
		*set = (*set)[1:]
	}
}

func (r *results) hasResult(sequence uint64) bool {
	return r.Applied.contains(sequence) || r.Acknowledged.contains(sequence) || r.Failed.contains(sequence)
}

func (r *results) countFailure(entry store.Entry) {
	if r.FailedCount++; entry.OneShot {
		r.FailedCommandCount++
	}
}

// recordSkip counts a skipped entry, and with isReported makes it unresolved.
func (r *results) recordSkip(entry store.Entry, reason string, isReported bool) {
	if r.SkippedCount++; entry.OneShot {
		r.SkippedCommandCount++
	}
	if isReported {
		r.SkippedCommands = appendReport(r.SkippedCommands, entry.Sequence, reason)
		r.addUnresolved(entry.Sequence)
	}
}

func (r *results) addUnresolved(sequence uint64) {
	r.Unresolved = addBounded(r.Unresolved, sequence)
}

// dismissEntry keeps the result of an entry, but stops listing it as unresolved.
func (r *results) dismissEntry(sequence uint64) {
	r.Unresolved = copyWithout(r.Unresolved, sequence)
}

func (r *results) isDismissed(sequence uint64) bool {
	return r.Failed.contains(sequence) && !r.Unresolved.contains(sequence)
}

// findFailureReason returns the reason of an entry in r.Failed.
func (r *results) findFailureReason(sequence uint64) string {
	if !hasReport(r.Failures, sequence) {
		return reasonDiscarded
	}
	return findReason(r.Failures, sequence)
}

// removeResults removes first to last, inclusive. Afterwards r shares no slice.
func (r *results) removeResults(first, last uint64) {
	for _, set := range []*sequenceSet{&r.Applied, &r.Failed, &r.FailedBySubscriber, &r.ForwardedRetries, &r.UncertainForwards,
		&r.Acknowledged, &r.Interrupted, &r.Undelivered, &r.Unresolved} {
		*set = slices.Clone(*set)
		set.removeRange(first, last)
	}
	for _, counts := range []*map[uint64]uint32{&r.UndeliveredCounts, &r.WithheldAttempts} {
		*counts = maps.Clone(*counts)
		maps.DeleteFunc(*counts, func(sequence uint64, _ uint32) bool { return first <= sequence && sequence <= last })
	}
	for _, reports := range []*[]report{&r.Failures, &r.SkippedCommands} {
		*reports = slices.DeleteFunc(slices.Clone(*reports), func(r report) bool { return first <= r.Sequence && r.Sequence <= last })
	}
}
