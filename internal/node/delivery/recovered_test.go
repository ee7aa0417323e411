package delivery

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func newRecoveredAssessment(missing eligibility.MissingCommand) eligibility.Assessment {
	return eligibility.Assessment{History: eligibility.HistoryRecovered, MissingCommand: missing}
}

func TestRecoveredSetpointWaitsForCommandsOfBacklog(t *testing.T) {
	for _, missing := range []eligibility.MissingCommand{eligibility.MissingCommandPossible, eligibility.MissingCommandAwaited} {
		d := newDeviceWithConsumer(t)
		run, stop, level := newPumpSetpoint("run", 0), newPumpCommand("stop", 1), newOrder("level", record.Header{})
		d.setAssessment(newRecoveredAssessment(missing), run, level)
		d.deliverOrders(run, level, newOrder("new", record.Header{}))
		d.expectPayloads("valve", "new")
		d.now += time.Hour
		d.expectPayloads("valve")
		d.expectOutcome(run, eligibility.OutcomeHeld, client.HeldRecovery)
		d.deliverOrders(stop)
		d.setAssessment(newRecoveredAssessment(eligibility.MissingCommandNone), run, stop, level)
		d.expectPayloads("valve", "level")
		d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	}
}

func TestNewSetpointWaitsOnlyForACommandOfItsSubject(t *testing.T) {
	d, run, level := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newOrder("level", record.Header{})
	d.setAssessment(eligibility.Assessment{MissingCommand: eligibility.MissingCommandAwaited}, run)
	d.setAssessment(eligibility.Assessment{MissingCommand: eligibility.MissingCommandPossible}, level)
	d.deliverOrders(run, level)
	d.expectPayloads("valve", "level")
}

func TestSetpointUndoesNoCommandThatCannotBeFetched(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	d.setAssessment(newRecoveredAssessment(eligibility.MissingCommandUnavailable), run)
	d.deliverOrders(run)
	d.expectPayloads("valve")
	d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	d.expectProblems(client.ProblemCommandSkipped)
}

func TestSetpointWaitsForTheInquiryAboutALaterCommand(t *testing.T) {
	for history, expected := range map[eligibility.History][]string{eligibility.HistoryRecovered: nil, eligibility.HistoryNew: {"run", "stop"}} {
		d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1)
		d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, run)
		d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered, Hold: eligibility.HoldSnapshotListing, IsInquiryOpen: true}, stop)
		d.deliverOrders(run, stop)
		d.expectPayloads("valve")
		d.setAssessment(eligibility.Assessment{History: history}, stop)
		d.expectPayloads("valve", expected...)
	}
}

func TestRetryOfRecoveredSetpointWaitsForBacklog(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	d.deliverOrders(run)
	d.expectAttempt("run", 1)
	d.acknowledge(run, client.ResultFailed)
	d.createBackup()()
	d.setAssessment(newRecoveredAssessment(eligibility.MissingCommandPossible), run)
	d.expectPayloads("valve")
	d.setAssessment(newRecoveredAssessment(eligibility.MissingCommandNone), run)
	d.expectPayloads("valve", "run")
}

func TestNewCommandReleasesNoRecoveredSetpoint(t *testing.T) {
	run, test := newPumpSetpoint("run", 0), newPumpCommand("test", 2)
	for _, orders := range [][]credentials.Order{{run, test}, {test, run}} {
		d := newDeviceWithConsumer(t)
		d.setAssessment(newRecoveredAssessment(eligibility.MissingCommandAwaited), run)
		d.deliverOrders(orders...)
		d.expectPayloads("valve", "test")
		d.setAssessment(newRecoveredAssessment(eligibility.MissingCommandNone), run)
		d.expectPayloads("valve")
		d.expectProblems(client.ProblemCommandSkipped)
	}
}

func TestRecoveredSetpointPrecedesNewCommandDuringCatchUp(t *testing.T) {
	for _, groups := range [][]string{nil, {"flood"}} {
		d, speed := newDeviceWithConsumer(t), newPumpSetpoint("speed", 0, groups...)
		d.setAssessment(newRecoveredAssessment(eligibility.MissingCommandNone), speed)
		if d.deliverOrders(speed); groups != nil {
			d.expectPayloads("valve")
			d.restartWithGroups(groups...)
		}
		d.log.config.IsCaughtUp = func() bool { return false }
		d.deliverOrders(newPumpCommand("start", 1))
		d.expectPayloads("valve", "speed", "start")
	}
}

func TestRecoveredSetpointPrecedesNewCommandWithoutSubjectsInListings(t *testing.T) {
	d, speed := newDeviceWithConsumer(t), newPumpSetpoint("speed", 0)
	d.setAssessment(newRecoveredAssessment(eligibility.MissingCommandPossible), speed) // The missing command is of another subject.
	d.deliverOrders(speed, newPumpCommand("start", 1))
	knownbug.ExpectFailure(t, "Q31", d.checkNextPayload("speed"))
}

func TestCommandThatARecoveredSetpointHasUndoneIsReportedAtAnyAge(t *testing.T) {
	d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1)
	d.setAssessment(newRecoveredAssessment(eligibility.MissingCommandNone), run, stop) // No witness has listed the command.
	d.deliverOrders(run, newOrder("notice", record.Header{IssuedAt: 48 * 60}))
	d.expectPayloads("valve", "notice", "run")
	d.restart(func() {})
	d.deliverOrders(stop)
	d.expectPayloads("valve")
	d.expectProblems(client.ProblemCommandSkipped)
	d.expectOutcome(stop, eligibility.OutcomeSkipped, ReasonUndone)
}

func TestRepetitionForABrokerWaitsForCommandsOfBacklog(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	d.deliverOrders(run)
	d.expectPayloads("valve", "run")
	d.createBackup()()
	for missing, expectedState := range map[eligibility.MissingCommand]string{
		eligibility.MissingCommandNone: client.SubjectAcknowledged, eligibility.MissingCommandPossible: client.SubjectPending,
		eligibility.MissingCommandAwaited: client.SubjectPending, eligibility.MissingCommandUnavailable: client.SubjectAcknowledged,
	} {
		d.setAssessment(newRecoveredAssessment(missing), run)
		list, err := d.consumers.GetSubject("valve", 0, "pump")
		if requireSuccess(t, err); list.Subjects[0].State != expectedState || (list.Subjects[0].Delivery != nil) != (missing == eligibility.MissingCommandNone) {
			t.Errorf("MissingCommand %d: %+v, expected state %q, and a delivery only if no command is missing", missing, list.Subjects[0], expectedState)
		}
	}
}
