package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestReceiptStatesAnOrderOfAnAbandonedBranch(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	misled, falseKeys := f.addMisledPeer()
	order := falseKeys.NewOrder("gate", credentials.Epoch, []byte("open"))
	f.requirePublication(misled, order.File, nil)
	f.pinTrueChain(misled)
	operator := f.addOperator(wiredClass, misled)
	f.settle()
	expected := survey.Results{{Count: 1, State: survey.StateSkipped, Reason: string(actuator.ReasonAbandoned)}}
	if receipt := f.runSurvey(operator, order)[misled.getSerial()-1]; receipt == nil || !slices.Equal(receipt.Results, expected) {
		t.Errorf("receipt %+v, expected the results %+v", receipt, expected)
	}
}

func TestOperatorWithASlowClockDatesItsSurveyByItsWitnesses(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses := f.addPeers(2, wiredClass)
	for index, witness := range witnesses {
		witness.setClock(0)
		f.restart(witness, witnesses[:index]...)
	}
	operator, station := f.addOperator(wiredClass, witnesses...), f.addPeer(wiredClass, witnesses...)
	f.settle()
	request := f.buildSurveyRequest(f.broadcastOrder())
	for _, clockError := range []time.Duration{0, -24 * time.Hour} {
		operator.setClock(clockError)
		f.restart(operator, witnesses...)
		f.settle()
		request.IssuedAt = operator.config.WallClock(f.Now())
		collection, err := operator.StartSurvey(f.Now(), request)
		if err != nil || !f.RunUntil(time.Minute, collection.IsFinished) {
			t.Fatalf("the survey did not end within a minute; error %v", err)
		}
		requireStored(t, f.listReceipts(collection), station)
	}
}

func TestSurveyReachesARelayWhoseOnlyHonestNeighborsAreLeaves(t *testing.T) {
	t.Parallel()
	if err := surveySurroundedRelay(t, 20, false); err != nil {
		t.Error(err)
	}
}

// The filter stands for a leaf with many silent relays, which tells only some of them. The operator then gets the same as
// from a station that is off: no receipt, which is reported as unknown. The next survey can reach it.
func TestRelayWhoseHintsAreAllLostIsUnconfirmedLikeOneThatIsOff(t *testing.T) {
	t.Parallel()
	if err := surveySurroundedRelay(t, 3, true); err != nil {
		t.Error(err)
	}
}

func surveySurroundedRelay(t *testing.T, seedCount uint64, losesHints bool) (violation error) {
	for seed := range seedCount { // A leaf that happens to deliver the order first forwards the survey.
		f := newTestFleet(t, seed)
		operator := f.addOperator(wiredClass)
		hostile, honest := f.addPeer(wiredClass, operator), f.addPeers(2, wiredClass, operator)
		surrounded := f.addPeer(cellularClass, hostile)
		leaves := f.addPeers(2, meteredClass, append(honest, surrounded)...)
		f.settle()
		hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind.Protocol() != wire.KindSurvey }
		for _, leaf := range leaves {
			leaf.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return !losesHints || message.Kind != survey.KindHint }
		}
		order := f.broadcastOrder()
		receipts := f.runSurvey(operator, order)
		if requireStored(t, receipts, leaves...); losesHints && receipts[surrounded.getSerial()-1] == nil {
			for _, leaf := range leaves {
				leaf.filterOutgoing = nil
			}
			receipts = f.runSurvey(operator, order)
			surrounded.host.Offline = true
			if receipt := f.runSurvey(operator, order)[surrounded.getSerial()-1]; receipt != nil {
				violation = fmt.Errorf("seed %d: receipt %+v of a station that is off, expected none", seed, receipt)
			}
		}
		if receipts[surrounded.getSerial()-1] == nil {
			violation = fmt.Errorf("seed %d: a connected station that holds the order sent no receipt", seed)
		}
	}
	return violation
}
