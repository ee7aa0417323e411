package survey

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// The faults are the only reasons of StateApplied, and can be those of StateStored. Each says why a setpoint in force may no longer hold.
const (
	// FaultDrifted means that the equipment has left the state that the order set.
	FaultDrifted = "drifted"
	// FaultUnreadable means that the consumer cannot read the equipment.
	FaultUnreadable = "unreadable"
	// FaultUnmonitored means that the consumer which reported the equipment's value has stopped.
	FaultUnmonitored = "unmonitored"
)

// faultsByCode is part of the wire format.
var faultsByCode = []string{"", FaultDrifted, FaultUnreadable, FaultUnmonitored}

// IsFault reports whether the reason of StateApplied or StateStored is a fault.
func IsFault(reason string) bool { return reason != "" && slices.Contains(faultsByCode, reason) }

// listAppliedRuns returns the runs with StateApplied, in the sequence of the encoding.
func (r *Receipt) listAppliedRuns() (runs []*Result) {
	lists := []Results{r.Results}
	if r.Heads != nil {
		lists = append(lists, r.Heads.Results)
	}
	for _, results := range lists {
		for index := range results {
			if results[index].State == StateApplied {
				runs = append(runs, &results[index])
			}
		}
	}
	return runs
}

// encodeFaults returns one code for each applied run, or nil if none has a fault. The codes end the statement, since
// earlier releases expect no reason after such a run.
func (r *Receipt) encodeFaults() (codes []byte) {
	runs := r.listAppliedRuns()
	if slices.ContainsFunc(runs, func(run *Result) bool { return run.Reason != "" }) {
		for _, run := range runs {
			codes = append(codes, byte(max(0, slices.Index(faultsByCode, run.Reason))))
		}
	}
	return codes
}

// readFaults takes a code of a later release for FaultUnreadable, so that the receipt stays valid.
func (r *Receipt) readFaults(reader *wire.Reader) {
	for _, run := range r.listAppliedRuns() {
		if code := int(reader.Byte()); code < len(faultsByCode) {
			run.Reason = faultsByCode[code]
		} else {
			run.Reason = FaultUnreadable
		}
	}
}
