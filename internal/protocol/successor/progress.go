package successor

import (
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// progressIndex has the gaps and the delayed orders of one subject. Each evaluation of a subject asks about all its unread
// commands, and in a catch-up most of those have a gap, so a question must not examine each gap.
type progressIndex struct {
	subject orderset.Subject
	// Each list ascends by rank. The time of a step is the earliest up to it in open, and the latest up to it in the others.
	open, filled, delayed []progressStep
}

type progressStep struct {
	order             *orderset.Entry
	at                time.Duration
	predecessorPrefix uint64
}

// accumulateSteps sorts steps, and replaces the time of each by the earliest or the latest up to it.
func accumulateSteps(steps []progressStep, isEarliest bool) {
	slices.SortFunc(steps, func(a, b progressStep) int { return orderset.CompareRanks(a.order, b.order) })
	for index := 1; index < len(steps); index++ {
		if previous := steps[index-1].at; isEarliest == (previous < steps[index].at) {
			steps[index].at = previous
		}
	}
}

// findStep returns the last of steps below command, or with isInclusive up to it. Without one, its time is wire.Past.
func findStep(steps []progressStep, command *orderset.Entry, isInclusive bool) progressStep {
	count := sort.Search(len(steps), func(index int) bool {
		position := orderset.CompareRanks(steps[index].order, command)
		return position > 0 || position == 0 && !isInclusive
	})
	if count == 0 {
		return progressStep{at: wire.Past}
	}
	return steps[count-1]
}

func (t *Tracker) getProgressIndex(subject orderset.Subject) *progressIndex {
	if t.progress != nil && t.progress.subject == subject {
		return t.progress
	}
	index := &progressIndex{subject: subject}
	for _, g := range t.gaps[subject] {
		index.open = append(index.open, progressStep{g.command, g.progressAt, g.predecessorPrefix})
	}
	for _, g := range t.filledGaps {
		if g.command.Subject == subject {
			index.filled = append(index.filled, progressStep{order: g.command, at: g.progressAt})
		}
	}
	for _, order := range t.delayedOrders {
		if order.entry.Subject == subject {
			index.delayed = append(index.delayed, progressStep{order: order.entry, at: order.completedAt + releaseMargin})
		}
	}
	accumulateSteps(index.open, true)
	accumulateSteps(index.filled, false)
	accumulateSteps(index.delayed, false)
	t.progress = index
	return index
}

func (t *Tracker) isPredecessorMissing(command *orderset.Entry) bool {
	if len(t.gaps[command.Subject]) == 0 {
		return false
	}
	step := findStep(t.getProgressIndex(command.Subject).open, command, true)
	return step.order != nil && step.order.ID == command.ID && !t.IsHeaderKnown(step.predecessorPrefix)
}

// GetProgressTime returns the time from which command waits for the lower orders of its subject, or wire.Past.
//
// That wait counts from the earliest progress of the gaps at or below command, since a slow link needs longer than one wait for
// a batch. Orders that are issued later do not extend it. It also outlasts the hold of each lower order, which is stored
// and would otherwise be overtaken.
func (t *Tracker) GetProgressTime(command *orderset.Entry) time.Duration {
	if len(t.gaps)+len(t.filledGaps)+len(t.delayedOrders) == 0 {
		return wire.Past
	}
	index := t.getProgressIndex(command.Subject)
	return max(findStep(index.open, command, true).at, findStep(index.filled, command, true).at,
		findStep(index.delayed, command, false).at)
}
