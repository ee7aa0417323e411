package delivery

import (
	"maps"
	"math"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/client"
)

const (
	// maxAppliedRanges and maxFailures bound the results that a consumer keeps.
	// Those of the oldest orders are forgotten first.
	maxAppliedRanges = 512
	maxFailures      = 64
	// maxReasonSize is the length to which the reason of a failure is cut.
	maxReasonSize = 200
)

// consumerState is the persisted state of a consumer. Every entry up to
// Position has been acknowledged or skipped, unless it is Outstanding or Deferred.
type consumerState struct {
	Options  client.ConsumerOptions `json:"options"`
	Epoch    uint64                 `json:"epoch"`
	Position uint64                 `json:"position"`
	// Deferred entries wait for the end of recovery or for a repair, so that the
	// orders behind them need not.
	Deferred sequenceSet `json:"deferred,omitempty"`
	// Outstanding is the entry that was handed out Attempt times, or 0.
	Outstanding uint64 `json:"outstanding,omitempty"`
	Attempt     uint32 `json:"attempt,omitempty"`
	// DeferredAttempts has the attempts of the Deferred entries that were once Outstanding.
	DeferredAttempts map[uint64]uint32 `json:"deferred_attempts,omitempty"`
	// UncertainThrough is the last entry that may have been handed out without a
	// record of that here, as when this state comes from a backup.
	UncertainThrough uint64 `json:"uncertain_through,omitempty"`

	Applied      sequenceSet `json:"applied,omitempty"`
	Failures     []failure   `json:"failures,omitempty"`
	AppliedCount uint64      `json:"applied_count"`
	FailedCount  uint64      `json:"failed_count"`
}

type failure struct {
	Sequence uint64 `json:"sequence"`
	Reason   string `json:"reason"`
}

// clone returns a copy that may be modified, apart from its Options.
func (s *consumerState) clone() *consumerState {
	copied := *s
	copied.Deferred, copied.Applied, copied.Failures = slices.Clone(s.Deferred), slices.Clone(s.Applied), slices.Clone(s.Failures)
	copied.DeferredAttempts = maps.Clone(s.DeferredAttempts)
	return &copied
}

// getResult returns what the consumer reported for an entry.
func (s *consumerState) getResult(sequence uint64) (result client.Result, reason string) {
	if index := slices.IndexFunc(s.Failures, func(f failure) bool { return f.Sequence == sequence }); index >= 0 {
		return client.ResultFailed, s.Failures[index].Reason
	}
	if s.Applied.contains(sequence) {
		return client.ResultApplied, ""
	}
	return client.ResultNone, ""
}

// setResult replaces the result of an entry, unless result is ResultNone.
func (s *consumerState) setResult(sequence uint64, result client.Result, reason string) {
	if previous, _ := s.getResult(sequence); result == client.ResultNone || result == previous {
		return
	}
	s.removeResults(sequence, sequence)
	if result == client.ResultApplied {
		s.Applied.add(sequence)
		s.Applied = s.Applied[max(0, len(s.Applied)-maxAppliedRanges):]
		s.AppliedCount++
		return
	}
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonSize)], "")
	s.Failures = append(s.Failures[max(0, len(s.Failures)+1-maxFailures):], failure{sequence, reason})
	s.FailedCount++
}

func (s *consumerState) removeResults(first, last uint64) {
	s.Applied.removeRange(first, last)
	s.Failures = slices.DeleteFunc(s.Failures, func(f failure) bool { return first <= f.Sequence && f.Sequence <= last })
}

// adaptToRestoredLog handles a log that was emptied or restored and now ends at
// lastSequence: later sequence numbers will name other orders, and the state
// itself may be older than what the application has done.
func (s *consumerState) adaptToRestoredLog(lastSequence uint64) {
	s.Position = min(s.Position, lastSequence)
	s.UncertainThrough = lastSequence
	s.Deferred.removeRange(lastSequence+1, math.MaxUint64)
	maps.DeleteFunc(s.DeferredAttempts, func(sequence uint64, _ uint32) bool { return sequence > lastSequence })
	s.removeResults(lastSequence+1, math.MaxUint64)
	if s.Outstanding > lastSequence {
		s.Outstanding, s.Attempt = 0, 0
	}
}
