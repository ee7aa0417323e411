package delivery

import (
	"maps"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

// Orders must flow while no witness answers. A handout is suspect if there is evidence that an answer would have prevented it.

// maxHandoutRanges bounds each set of suspectHandouts. The first handouts are kept, since a repeated backlog comes first.
const maxHandoutRanges = 1024

// suspectHandouts is a part of consumerState.
type suspectHandouts struct {
	// BaseRunCommands has the one-shot commands that were handed out under BaseRunID, a result of Config.GetBaseRunID.
	BaseRunID       uint32      `json:"base_run_id,omitempty"`
	BaseRunCommands sequenceSet `json:"base_run_commands,omitempty"`
	// PossiblyRepeated has the commands that were handed out between a restore and its detection.
	PossiblyRepeated sequenceSet `json:"possibly_repeated,omitempty"`
	// PossiblyExpired has the orders that were handed out with eligibility.Assessment.IsExpirySuspected.
	PossiblyExpired sequenceSet `json:"possibly_expired,omitempty"`

	// baseRunSetpoints is BaseRunCommands for the setpoints that this process has handed out.
	baseRunSetpoints sequenceSet
	// suspectHandoutTimes has the monotonic time at which this process last added an entry to PossiblyExpired.
	suspectHandoutTimes map[uint64]time.Duration
}

func (h suspectHandouts) cloneHandouts() suspectHandouts {
	h.BaseRunCommands, h.baseRunSetpoints = slices.Clone(h.BaseRunCommands), slices.Clone(h.baseRunSetpoints)
	h.PossiblyRepeated, h.PossiblyExpired = slices.Clone(h.PossiblyRepeated), slices.Clone(h.PossiblyExpired)
	h.suspectHandoutTimes = maps.Clone(h.suspectHandoutTimes)
	return h
}

func (h *suspectHandouts) truncateHandouts(lastSequence uint64) {
	h.BaseRunCommands = nil
	h.PossiblyRepeated.removeRange(lastSequence+1, math.MaxUint64)
	h.PossiblyExpired.removeRange(lastSequence+1, math.MaxUint64)
}

func (h *suspectHandouts) removeSuspect(sequence uint64) {
	h.PossiblyRepeated.remove(sequence)
	h.PossiblyExpired.remove(sequence)
	delete(h.suspectHandoutTimes, sequence)
}

func (h *suspectHandouts) listSuspectCandidates() []uint64 {
	sequences := slices.AppendSeq(slices.Collect(h.PossiblyRepeated.iterateElements()), h.PossiblyExpired.iterateElements())
	slices.Sort(sequences)
	return slices.Compact(sequences)
}

// recordSuspectHandout updates state.suspectHandouts for the handout of an entry.
func (l *Log) recordSuspectHandout(state *consumerState, decided decision) {
	sequence := decided.entry.Sequence
	if getBaseRunID := l.config.GetBaseRunID; getBaseRunID != nil {
		if id := getBaseRunID(); id != state.BaseRunID {
			state.BaseRunID, state.BaseRunCommands, state.baseRunSetpoints = id, nil, nil
		}
	}
	handouts := &state.baseRunSetpoints
	if decided.entry.OneShot {
		handouts = &state.BaseRunCommands
	}
	if len(*handouts) < maxHandoutRanges {
		handouts.add(sequence)
	}
	if decided.IsExpirySuspected && decided.Expiry == eligibility.ExpiryUnknown && !state.Options.IncludeExpired && len(state.PossiblyExpired) < maxHandoutRanges {
		if state.PossiblyExpired.add(sequence); state.suspectHandoutTimes == nil {
			state.suspectHandoutTimes = map[uint64]time.Duration{}
		}
		state.suspectHandoutTimes[sequence], state.isSaveDue = l.config.Clock(), true
		l.recordReportTime(state, decided.entry)
	}
}

// markRepeatedHandouts applies a restore that the witnesses have detected to the handouts that have followed it.
func (l *Log) markRepeatedHandouts(state *consumerState) {
	if state.BaseRunID == l.restoredBaseRunID.Load() && !state.Options.IncludeRecovered {
		for sequence := range state.BaseRunCommands.iterateElements() {
			state.PossiblyRepeated.add(sequence)
			state.ReportTimes[sequence] = l.FindNewestIssuedAt()
		}
		for sequence := range state.baseRunSetpoints.iterateElements() {
			state.RepeatedSetpoints.add(sequence)
		}
	}
	state.isSaveDue = state.isSaveDue || len(state.BaseRunCommands)+len(state.baseRunSetpoints) > 0
	state.BaseRunCommands, state.baseRunSetpoints = nil, nil
}

// findSuspectReason returns why the handout of entry is suspect, or "" if it never was, or if the witnesses have refuted that.
func (l *Log) findSuspectReason(state *consumerState, entry store.Entry, assess eligibility.Assessor) string {
	sequence := entry.Sequence
	isRepeated, isExpired := state.PossiblyRepeated.contains(sequence), state.PossiblyExpired.contains(sequence)
	if !isRepeated && !isExpired || !state.wasHandedOut(sequence) || state.isUndelivered(sequence) || !l.isReportRecent(state, entry) {
		return ""
	}
	evaluated := l.evaluateEntry(entry, state.View.Targets, assess)
	isValid := evaluated.Hold == eligibility.HoldNone && evaluated.Expiry == eligibility.ExpiryNotReached && !evaluated.isExpired
	switch {
	case isRepeated && (!evaluated.isHistoryKnown() || evaluated.History != eligibility.HistoryNew):
		return client.ReasonPossiblyRepeated
	case isExpired && !isValid && (entry.OneShot || !evaluated.isSupersededInLog):
		return client.ReasonPossiblyExpired
	}
	return ""
}

// discardResolvedSuspects dates the handouts once the clocks agree. It makes the end of a report durable, since a restart forgets the clocks.
func (l *Log) discardResolvedSuspects(state *consumerState) {
	now := l.config.Clock()
	if len(state.PossiblyRepeated)+len(state.PossiblyExpired) == 0 || state.rescanBudget.Available(now) < rescanBurst/2 {
		return
	}
	wallTime := l.estimateWallTime()
	for _, sequence := range state.listSuspectCandidates() {
		state.rescanBudget.Charge(now, 1)
		entry, _ := l.store.GetEntry(sequence)
		if handoutTime, exists := state.suspectHandoutTimes[sequence]; exists && wallTime != 0 && wallTime-(now-handoutTime).Milliseconds() < entry.ExpiresAt {
			state.PossiblyExpired.remove(sequence)
		}
		if l.findSuspectReason(state, entry, l.config.Assess) == "" {
			state.removeSuspect(sequence)
			state.isSaveDue = true
		}
	}
}

func (l *Log) listSuspects(state *consumerState) (unresolved []client.UnresolvedOrder) {
	for _, sequence := range state.listSuspectCandidates() {
		entry, _ := l.store.GetEntry(sequence)
		if reason := l.findSuspectReason(state, entry, l.config.Assess); reason != "" {
			unresolved = append(unresolved, describeUnresolved(entry, client.OutcomeSuspect, reason))
		}
	}
	return unresolved
}
