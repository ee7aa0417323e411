package peer

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestPrunedSuccessorForARelaysGroupWithholdsNothingFromOtherGroups(t *testing.T) {
	t.Parallel()
	for _, isPruned := range []bool{false, true} {
		f := newTestFleet(t, 1)
		center := f.addPeer(wiredClass)
		f.settle()
		general := f.keys.NewOrder("intake/14", credentials.Epoch, []byte("open"))
		successor := f.keys.SignOrder(record.Header{Subject: "intake/14", IssuedAt: credentials.Epoch + 1, TargetGroups: []string{"north"}}, []byte("close"))
		f.publishAt(general, center)
		f.publishAt(successor, center)
		if f.Run(5 * time.Minute); isPruned {
			center.orderSet.MarkPruned([]record.OrderID{successor.ID})
		}
		relay := f.addPeer(wiredClass)
		device := f.keys.Enroll(record.Certificate{Serial: relay.getSerial(), Link: wiredClass, Groups: []string{"north"}})
		relay.config.Certificate, relay.config.DeviceKey = device.Certificate, device.Key
		f.restart(relay, center)
		var err error
		if !f.RunUntil(2*time.Minute, func() bool { return relay.orderSet.Contains(general.ID) }) {
			err = errors.New("the relay lacks the order that is in force for the stations behind it")
		}
		if isPruned {
			knownbug.ExpectFailure(t, "J11", err)
		} else if err != nil {
			t.Fatal(err)
		}
	}
}
