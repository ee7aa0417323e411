package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// Regression: after a start, "open" waited for more witnesses than the later "close", and ran last.
func TestSetpointDoesNotOvertakeACommandThatWaitsAfterAStart(t *testing.T) {
	for _, hold := range []eligibility.Hold{eligibility.HoldCounter, eligibility.HoldClock} {
		d, command := newDevice(t), newOrder("open", record.Header{Subject: "valve", OneShot: true})
		d.openConsumer("valve", client.ConsumerOptions{})
		d.setAssessment(eligibility.Assessment{Hold: hold}, command)
		d.deliverOrders(command, newOrder("close", record.Header{Subject: "valve"}), newOrder("notice", record.Header{}))
		d.expectPayloads("valve", "notice")
		d.setAssessment(eligibility.Assessment{}, command)
		d.expectPayloads("valve", "open", "close")
	}
}
