package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func TestSetpointIsNotRepeatedAfterCommandOfItsSubject(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("flush", record.Header{Subject: "intake", OneShot: true}), newOrder("open", record.Header{Subject: "intake", IssuedAt: 1}),
		newOrder("run", record.Header{Subject: "pump"}), newOrder("stop", record.Header{Subject: "pump", IssuedAt: 2, OneShot: true}))
	d.expectPayloads("valve", "flush", "open", "run", "stop")
	for subject, isRepeatable := range map[string]bool{"intake": true, "pump": false} {
		list, err := d.consumers.GetSubject("valve", 0, subject)
		if requireSuccess(t, err); (list.Subjects[0].Delivery != nil) != isRepeatable {
			t.Errorf("subject %+v, expected a delivery: %t", list.Subjects[0], isRepeatable)
		}
	}
}

func TestHeldSetpointHasALaterCommandOnlyAfterItsHandout(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	setpoints := map[string]record.Header{"followed": {}, "unread command": {}, "earlier command": {IssuedAt: 2}}
	for subject, header := range setpoints {
		setpoint := newOrder(subject, header)
		d.deliverOrders(setpoint)
		d.expectPayloads("valve", subject)
		d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldUnsealed}, setpoint)
	}
	deliverCommand := func(subject string) {
		d.deliverOrders(newOrder("stop", record.Header{Subject: subject, IssuedAt: 1, OneShot: true}))
	}
	deliverCommand("followed")
	deliverCommand("earlier command")
	d.expectPayloads("valve", "stop", "stop")
	deliverCommand("unread command")
	list, err := d.consumers.ListSubjects("valve", 0, "")
	if requireSuccess(t, err); len(list.Subjects) != len(setpoints) {
		t.Fatalf("subjects %+v, expected %d", list.Subjects, len(setpoints))
	}
	for _, status := range list.Subjects {
		if status.State != client.SubjectPending || status.HasLaterCommand != (status.Subject == "followed") {
			t.Errorf("subject %+v, expected the state pending, and a later command only for \"followed\"", status)
		}
	}
}
