package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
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
