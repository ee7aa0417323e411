package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestPrunedSuccessorForARelaysGroupWithholdsNothingFromOtherGroups(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness := f.addPeer(wiredClass)
	capped := f.addCappedPeer(witness)
	f.settle()
	general := f.keys.NewOrder("intake/14", credentials.Epoch, []byte("open"))
	successor := f.keys.SignOrder(record.Header{Subject: "intake/14", IssuedAt: credentials.Epoch + 1, TargetGroups: []string{"north"}}, []byte("close"))
	f.publishAt(general, witness)
	f.publishAt(successor, witness)
	f.Run(5 * time.Minute)
	capped.pruneOrders(successor)
	relay := f.addPeer(wiredClass)
	relay.setWitnesses(witness)
	f.setGroups(relay, []string{"north"}, capped)
	f.requireDelivery(general, 2*time.Minute, relay)
}
