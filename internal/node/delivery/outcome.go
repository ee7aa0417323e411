package delivery

import (
	"cmp"
	"maps"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// outcomeRank orders the outcomes of several consumers. The highest is the outcome of the device.
type outcomeRank int

const (
	rankNoMatch outcomeRank = iota
	// rankPassed is a skip of an order that was never due to the consumer, because it preceded the consumer's creation.
	rankPassed
	rankAcknowledged
	rankApplied
	// rankUnreported is rankAcknowledged at a consumer that awaits a result, or has reported other orders as applied.
	rankUnreported
	rankSuperseded
	rankPending
	rankHeld
	rankSkipped
	rankFailed
)

var rankedOutcomes = [...]eligibility.Outcome{
	rankNoMatch: eligibility.OutcomeSkipped, rankPassed: eligibility.OutcomeSkipped, rankAcknowledged: eligibility.OutcomeStored,
	rankSkipped: eligibility.OutcomeSkipped, rankApplied: eligibility.OutcomeApplied, rankPending: eligibility.OutcomePending,
	rankHeld: eligibility.OutcomeHeld, rankFailed: eligibility.OutcomeFailed, rankSuperseded: eligibility.OutcomeSkipped,
	rankUnreported: eligibility.OutcomeStored,
}

// FindResult combines what the consumers did, or will do, with an order. The reason of a failure or of a pending order
// starts with the consumer's name. It uses assess instead of Config.Assess and never waits for the disk, so the core may call it.
func (c *Consumers) FindResult(id record.OrderID, assess eligibility.Assessor) (outcome eligibility.Outcome, reason string) {
	entry, isFound := c.log.store.FindEntry(id)
	if !isFound {
		return eligibility.OutcomeStored, ""
	}
	states := c.copyStates()
	rank, reason := rankNoMatch, ReasonNoMatch
	if len(states) == 0 {
		bridge := newConsumerState()
		bridge.Options.OneShotRetry = client.OneShotRetryNever
		bridge.View = c.log.buildView(&bridge.Options)
		if rank, reason = c.log.rankOutcome("", bridge, entry.Sequence, assess); rank == rankHeld && entry.State == store.StatePruned {
			rank, reason = rankSkipped, ReasonPruned // It is fetched again only for a consumer that exists.
		}
		// An order to every device also reaches those that act on none.
		if rank == rankPending || (reason == ReasonExpired || reason == ReasonPruned) && len(entry.TargetGroups) == 0 {
			rank, reason = rankAcknowledged, client.ReasonNoConsumer
		}
	}
	for _, name := range slices.Sorted(maps.Keys(states)) {
		state := c.log.applyUnreadEntriesOfSubject(states[name], entry, assess)
		if consumerRank, consumerReason := c.log.rankOutcome(name, state, entry.Sequence, assess); consumerRank > rank {
			rank, reason = consumerRank, consumerReason
		}
	}
	if rank == rankNoMatch && !isTargeted(entry, c.log.config.Targets) {
		return eligibility.OutcomeStored, ""
	}
	return rankedOutcomes[rank], reason
}

// rankOutcome derives the reason of a skip again instead of storing it, so it has one for an order of any age.
func (l *Log) rankOutcome(name string, state *consumerState, sequence uint64, assess eligibility.Assessor) (outcomeRank, string) {
	entry, _ := l.store.GetEntry(sequence)
	switch suspectReason := l.findSuspectReason(state, entry, assess); {
	case state.Failed.contains(sequence):
		return rankFailed, name + ": " + state.findFailureReason(sequence)
	case state.isReversed(entry) && !state.hasResult(sequence):
		return rankSkipped, ReasonPossiblyReversed
	case state.isReversed(entry):
		return rankFailed, name + ": " + ReasonReversed
	case suspectReason != "":
		return rankFailed, name + ": " + suspectReason
	case state.Applied.contains(sequence):
		return rankApplied, ""
	case state.Acknowledged.contains(sequence) && (state.AppliedCount > 0 || state.Options.AwaitsResult):
		return rankUnreported, ""
	case state.Acknowledged.contains(sequence):
		return rankAcknowledged, ""
	case state.Outstanding == sequence || state.Running.contains(sequence):
		return rankPending, name
	}
	decided, hasPassed := l.decideEntry(state, sequence, assess), state.hasPassed(sequence)
	skipReason := cmp.Or(findReason(state.SkippedCommands, sequence), decided.skipReason)
	isOlderThanConsumer := sequence <= state.CreatedAfter
	isInherited := skipReason == ReasonInherited || isOlderThanConsumer && skipReason == ReasonFollowedByCommand
	switch {
	case decided.action == actionIgnore:
		return rankNoMatch, ReasonNoMatch
	case skipReason == "" && hasPassed && sequence <= state.ForgottenFailure,
		skipReason == ReasonExpired && hasPassed && sequence <= state.ForgottenThrough && !state.Unresolved.contains(sequence):
		return rankSkipped, ReasonForgotten
	case skipReason == "" && hasPassed && sequence <= state.ForgottenThrough:
		return rankAcknowledged, ""
	case isInherited && (state.Unresolved.contains(sequence) || !hasPassed && l.isSkipReported(decided)):
		return rankSkipped, skipReason // Only a dismissal confirms that the other consumer was an earlier name of this one.
	case state.Unresolved.contains(sequence) && state.Options.StartAtEnd && isOlderThanConsumer && !decided.isSuperseded():
		return rankSkipped, cmp.Or(skipReason, ReasonStartedAtEnd)
	case isOlderThanConsumer && (hasPassed && state.Options.StartAtEnd || skipReason == ReasonSuperseded || isInherited):
		return rankPassed, cmp.Or(skipReason, ReasonPassed)
	case skipReason == ReasonSuperseded:
		return rankSuperseded, skipReason
	case skipReason != "" || hasPassed:
		return rankSkipped, cmp.Or(skipReason, ReasonPassed)
	case decided.Hold != eligibility.HoldNone:
		return rankHeld, holdReasons[decided.Hold]
	}
	return rankPending, name
}
