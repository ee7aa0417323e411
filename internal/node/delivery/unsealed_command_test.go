package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

// This case of U12 must at least be reported.
func TestCommandThatIsSealedAfterALaterOrderReportsTheReversal(t *testing.T) {
	for _, isLaterOneShot := range []bool{false, true} {
		d, command, later := newDeviceWithConsumer(t), newPumpCommand("flush", 0), newPumpSetpoint("run", 1)
		if isLaterOneShot {
			later = newPumpCommand("run", 1)
		}
		d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldUnsealed, IsTimedHoldMasked: true}, command)
		d.deliverOrders(command, later)
		d.expectPayloads("valve")
		d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldUnsealed}, command)
		d.expectPayloads("valve", "run")
		d.setAssessment(eligibility.Assessment{}, command)
		d.expectPayloads("valve", "flush")
		d.expectProblems(client.ProblemOrderReversed)
		d.expectOutcome(later, eligibility.OutcomeFailed, "valve: "+ReasonReversed)
	}
}
