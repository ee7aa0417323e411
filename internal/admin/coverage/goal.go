package coverage

import (
	"errors"
	"fmt"
)

const noTargetDescription = "no station of the roster is among its targets, or only revoked ones"

// describeRosterGap says why the roster cannot confirm the order, or returns "".
func (o *Order) describeRosterGap() string {
	switch {
	case o.Counts.Total == o.Counts.Revoked:
		return noTargetDescription
	case o.unknownTargets != "":
		return "the roster lacks its target " + o.unknownTargets + "; survey with the current roster"
	}
	return ""
}

// describeGap says why the order is not confirmed even if no station's state needs attention, or returns "".
func (o *Order) describeGap() string {
	switch gap := o.describeRosterGap(); {
	case gap != "":
		return gap
	case o.lacksConsumer:
		return "a targeted station has no consumer, so nothing acts on the order there"
	case o.targetsClone:
		return "a targeted station shares its key with another device, whose result is unknown"
	}
	return ""
}

// NeedsAttention reports whether the order makes Report.CheckGoal fail even without requiresApplied.
func (o *Order) NeedsAttention() bool { return o.Counts.CountExceptions() > 0 || o.describeGap() != "" }

// listGaps returns one line for each distinct nonempty result of describe, with the orders that have it.
func (r *Report) listGaps(describe func(*Order) string) (lines []string) {
	var gaps []string
	names := map[string][]string{}
	for index := range r.Orders {
		if gap := describe(&r.Orders[index]); gap != "" {
			if names[gap] == nil {
				gaps = append(gaps, gap)
			}
			names[gap] = append(names[gap], r.Orders[index].formatName())
		}
	}
	for _, gap := range gaps {
		lines = append(lines, joinFirst(names[gap], ", ")+": "+gap)
	}
	return lines
}

// CheckGoal returns an error if an order needs attention or, if requiresApplied is set, is only stored at a station that it targets.
// Revoked stations do not count, but every order needs another.
func (r *Report) CheckGoal(requiresApplied bool) (err error) {
	if gaps := r.listGaps((*Order).describeGap); gaps != nil {
		err = errors.New(joinFirst(gaps, "\n"))
	}
	shortCount, expected := r.Targeted.CountExceptions(), "stored or applied"
	if requiresApplied {
		shortCount, expected = shortCount+r.Targeted.Stored, "applied"
	}
	if shortCount > 0 {
		return errors.Join(err, fmt.Errorf("of %d targeted stations, %d are not in the state %s: %s", r.Targeted.Total, shortCount, expected, r.Targeted.formatStates()))
	}
	return err
}
