package coverage

import (
	"errors"
	"fmt"
)

const noTargetDescription = "no station of the roster is among its targets, or only revoked ones"

// ErrEarlierReceipts follows a number of stations.
var ErrEarlierReceipts = errors.New("confirmed in an earlier survey, and do not answer now; do not repeat a command for them")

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

// CheckGoal returns an error if an order needs attention or, if requiresApplied is set, has no result at a station that it targets.
// A setpoint may leave that to a higher setpoint, and the result of a tombstone is to be in force.
// Revoked stations do not count, but every order needs another.
// The error wraps ErrEarlierReceipts if the goal is met, but not by the receipts of this survey alone.
func (r *Report) CheckGoal(requiresApplied bool) (err error) {
	gaps := r.listGaps(func(o *Order) string {
		if gap := o.describeGap(); gap != "" || !requiresApplied {
			return gap
		} else if o.isCommand && o.Counts.Superseded > 0 || !o.isTombstone && o.Counts.Cancelled > 0 {
			return "a targeted station has skipped it for a higher order, so it has no result there"
		}
		return ""
	})
	if gaps != nil {
		err = errors.New(joinFirst(gaps, "\n"))
	}
	shortCount, expected := r.Targeted.CountExceptions(), "stored or applied"
	if requiresApplied {
		shortCount, expected = shortCount+r.Targeted.Stored, "applied"
	}
	if shortCount > 0 {
		return errors.Join(err, fmt.Errorf("of %d targeted stations, %d are not in the state %s: %s", r.Targeted.Total, shortCount, expected, r.Targeted.formatStates()))
	}
	if err == nil && r.Targeted.Earlier > 0 {
		return fmt.Errorf("of %d targeted stations, %d %w", r.Targeted.Total, r.Targeted.Earlier, ErrEarlierReceipts)
	}
	return err
}
