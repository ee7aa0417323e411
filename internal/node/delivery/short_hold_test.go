package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// Regression: after a start, "open" waited for more witnesses than the later "close", and ran last.
func TestSetpointDoesNotOvertakeACommandThatWaitsAfterAStart(t *testing.T) {
	for _, hold := range []eligibility.Hold{eligibility.HoldCounter, eligibility.HoldClock, eligibility.HoldBacklog} {
		d, command := newDevice(t), newOrder("open", record.Header{Subject: "valve", OneShot: true})
		d.openConsumer("valve", client.ConsumerOptions{})
		d.setAssessment(eligibility.Assessment{Hold: hold}, command)
		d.deliverOrders(command, newOrder("close", record.Header{Subject: "valve"}), newOrder("notice", record.Header{}))
		d.expectPayloads("valve", "notice")
		d.setAssessment(eligibility.Assessment{}, command)
		d.expectPayloads("valve", "open", "close")
	}
}

func TestCommandThatArrivesDuringABacklogHoldPrecedesTheHeldOne(t *testing.T) {
	d, later := newDeviceWithConsumer(t), newOrder("close", record.Header{Subject: "valve", OneShot: true, IssuedAt: 2})
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldBacklog}, later)
	d.deliverOrders(later)
	d.expectPayloads("valve")
	d.deliverOrders(newOrder("open", record.Header{Subject: "valve", OneShot: true, IssuedAt: 1}))
	d.setAssessment(eligibility.Assessment{}, later)
	d.expectPayloads("valve", "open", "close")
}

// Regression: only the command waited for the witnesses' verdicts, and ran last.
func TestSetpointDoesNotOvertakeACommandUnderInquiry(t *testing.T) {
	d, command := newDevice(t), newOrder("open", record.Header{Subject: "valve", OneShot: true})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldSnapshotListing, IsInquiryOpen: true}, command)
	d.deliverOrders(command, newOrder("close", record.Header{Subject: "valve"}), newOrder("notice", record.Header{}))
	d.expectPayloads("valve", "notice")
	d.setAssessment(eligibility.Assessment{}, command)
	d.expectPayloads("valve", "open", "close")
}

// "stop" is not held itself, so no command may overtake it. After the inquiry's timeout, only the held order waits.
func TestCommandDoesNotOvertakeACommandBehindAShortHold(t *testing.T) {
	d, setpoint := newDevice(t), newOrder("open", record.Header{Subject: "valve"})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldSnapshotListing, IsInquiryOpen: true}, setpoint)
	d.deliverOrders(setpoint, newOrder("dose", record.Header{OneShot: true}),
		newOrder("stop", record.Header{Subject: "valve", OneShot: true}), newOrder("siren", record.Header{OneShot: true}))
	d.expectPayloads("valve", "dose")
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldSnapshotListing}, setpoint)
	d.expectPayloads("valve", "stop", "siren")
}

func TestOrderAndItsSuccessorWaitForRenewedClocks(t *testing.T) {
	for expiry, expected := range map[eligibility.Expiry][]string{eligibility.ExpiryReached: {"stop"}, eligibility.ExpiryNotReached: {"flush", "stop"}} {
		d, flush := newDeviceWithConsumer(t), newOrder("flush", record.Header{Subject: "pump", OneShot: true, ExpiresAt: 10})
		d.log.config.RenewClocks = func(int64) bool {
			d.assessments[flush.ID], d.log.config.RenewClocks = eligibility.Assessment{Hold: eligibility.HoldClock}, nil
			return true
		}
		d.deliverOrders(flush, newOrder("stop", record.Header{Subject: "pump", OneShot: true, IssuedAt: 1}))
		d.expectPayloads("valve")
		d.setAssessment(eligibility.Assessment{Expiry: expiry}, flush)
		d.expectPayloads("valve", expected...)
	}
}
