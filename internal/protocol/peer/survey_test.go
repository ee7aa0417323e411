package peer

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var surveySeedCount = flag.Int("survey-seeds", 4, "number of seeds for surveys among hostile relays")

// addOperator starts a peer whose certificate has the operator flag.
func (f *testFleet) addOperator(class record.LinkClass, pinned ...*testPeer) *testPeer {
	p := f.addPeer(class)
	device := f.keys.Enroll(record.Certificate{Serial: p.getSerial(), Name: "operator", Link: class, Operator: true})
	p.config.Certificate, p.config.DeviceKey = device.Certificate, device.Key
	f.restart(p, pinned...)
	return p
}

// broadcastOrder returns an order that every peer has delivered.
func (f *testFleet) broadcastOrder() credentials.Order {
	f.t.Helper()
	order := f.newOrder(100)
	f.peers[0].Publish(f.Now(), 1, order.File)
	f.requireDelivery(order, liveDeadline, f.peers...)
	return order
}

func (f *testFleet) buildSurveyRequest(orders ...credentials.Order) survey.Request {
	request := survey.Request{IssuedAt: f.Now().Milliseconds(), Duration: survey.DefaultDuration}
	for _, order := range orders {
		request.OrderIDs = append(request.OrderIDs, order.ID)
	}
	survey.SortOrderIDs(request.OrderIDs)
	for _, p := range f.peers {
		request.Stations = append(request.Stations, survey.Station{Serial: p.getSerial(), Key: p.config.Certificate.DeviceKey})
	}
	return request
}

// listReceipts returns the receipts, indexed like f.peers.
func (f *testFleet) listReceipts(collection *survey.Collection) (receipts []*survey.Receipt) {
	for _, p := range f.peers {
		receipts = append(receipts, collection.FindReceipt(p.getSerial()))
	}
	return receipts
}

func (f *testFleet) runSurvey(operator *testPeer, orders ...credentials.Order) []*survey.Receipt {
	f.t.Helper()
	collection, err := operator.StartSurvey(f.Now(), f.buildSurveyRequest(orders...))
	if err != nil || !f.RunUntil(time.Minute, collection.IsFinished) {
		f.t.Fatalf("the survey did not end within a minute; error %v", err)
	}
	return f.listReceipts(collection)
}

func requireStored(t *testing.T, receipts []*survey.Receipt, peers ...*testPeer) {
	t.Helper()
	for _, p := range peers {
		if receipt := receipts[p.getSerial()-1]; receipt == nil || len(receipt.Results) != 1 || !receipt.Results.Contains(survey.StateStored) {
			t.Errorf("peer %d has receipt %+v, expected the state stored", p.getSerial(), receipt)
		}
	}
}

// The honest route is the slower one, so the rounds always arrive first from relays that drop or corrupt receipts.
func TestReceiptsRouteAroundHostileRelays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*surveySeedCount) {
		f := newTestFleet(t, seed)
		operator := f.addOperator(wiredClass)
		hostile := f.addPeers(4, wiredClass, operator)
		honest := f.addPeer(cellularClass, f.addPeer(cellularClass, operator))
		relay := f.addPeer(wiredClass, append(hostile, honest)...)
		leaves := f.addPeers(5, meteredClass, append(hostile[:3:3], relay)...)
		f.settle()
		order := f.broadcastOrder()
		for index, p := range hostile {
			p.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				if message.Kind == survey.KindReceipts {
					message.Body = slices.Clone(message.Body)
					message.Body[len(message.Body)-1]++
					return index == 0 && len(message.Body) < 100 // Only a batch of one receipt, which is now invalid.
				}
				return true
			}
		}
		requireStored(t, f.runSurvey(operator, order), append(leaves, relay, honest)...)
	}
}

func TestLeavesCarryTheReceiptOfARelayAmongDroppers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		f := newTestFleet(t, seed)
		operator := f.addOperator(wiredClass)
		dropper, honest := f.addPeer(wiredClass, operator), f.addPeers(2, wiredClass, operator)
		surrounded := f.addPeer(cellularClass, dropper)
		f.addPeers(2, meteredClass, append(honest, surrounded)...)
		f.settle()
		dropper.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != survey.KindReceipts }
		requireStored(t, f.runSurvey(operator, f.broadcastOrder()), surrounded)
	}
}

// A leaf that answered every poll paid 211 bytes for each dropper, and a leaf next to the operator paid for
// the announcement of every round.
func TestLeavesAmongDroppersSpendUnderTwoKilobytes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*surveySeedCount) {
		if err := checkSurveyCostAmongDroppers(t, seed); err != nil {
			t.Error(err)
		}
	}
}

// Regression: a leaf that was a relay's spare source, and was first with an order by chance, forwarded the survey.
func TestLeafThatIsASpareSourceSpendsUnderTwoKilobytes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		if err := checkSurveyCostAmongDroppers(t, 4+seed); err != nil {
			t.Error(err)
		}
	}
}

// One relay is cut off from the others for 5 s, in which a leaf passes it the order.
func TestLeafBesideARelayThatWasLateSpendsUnderTwoKilobytes(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	operator := f.addOperator(wiredClass)
	relays := f.addPeers(4, wiredClass, operator)
	leaf := f.addPeer(meteredClass, relays...)
	f.settle()
	f.separatePeers([]*testPeer{operator}, relays[:1])
	order := f.publishNewOrder(operator)
	f.Run(5 * time.Second)
	f.Filter = nil
	f.addPeer(wiredClass) // It has no link, so the survey runs to its end.
	requireStored(t, f.runSurvey(operator, order), leaf, relays[0])
	if wireBytes := leaf.Status(f.Now()).Surveys.WireBytes; wireBytes >= 2000 {
		t.Errorf("the leaf spent %d bytes, expected under 2000", wireBytes)
	}
}

func checkSurveyCostAmongDroppers(t *testing.T, seed uint64) (violation error) {
	f := newTestFleet(t, seed)
	operator := f.addOperator(wiredClass)
	droppers, honest := f.addPeers(8, wiredClass, operator), f.addPeers(2, wiredClass, operator)
	leaves := append(f.addPeers(4, meteredClass, append(honest, droppers...)...), f.addPeer(meteredClass, operator, honest[0]))
	f.settle()
	for _, p := range droppers {
		p.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			return message.Kind != survey.KindReceipts && message.Kind != transfer.KindOffer && !carriesData(message.Kind)
		}
	}
	var order credentials.Order
	for range 4 {
		publishedAt := f.Now()
		order = f.newOrder(100)
		operator.Publish(publishedAt, 1, order.File)
		f.requireDelivery(order, liveDeadline, slices.Concat(droppers, honest)...)
		f.requireDelivery(order, publishedAt+liveDeadline-f.Now(), f.peers...)
		f.Run(5 * time.Second)
	}
	f.addPeer(wiredClass) // It has no link, so the survey runs to its end.
	requireStored(t, f.runSurvey(operator, order), leaves...)
	for _, p := range leaves {
		if wireBytes := p.Status(f.Now()).Surveys.WireBytes; wireBytes >= 2000 {
			violation = errors.Join(violation, fmt.Errorf("seed %d: leaf %d spent %d bytes, expected under 2000", seed, p.getSerial(), wireBytes))
		}
	}
	return violation
}

// The queued messages stand for the responses to a neighbor that keeps requesting old orders.
func TestLeafWithAFullUplinkIsConfirmed(t *testing.T) {
	t.Parallel()
	const unknownKind wire.Kind = 0xf0
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	leaf := f.addPeer(uhfClass, f.addPeers(3, wiredClass, operator)...)
	f.settle()
	order, isFilled := f.broadcastOrder(), false
	leaf.filterIncoming = func(l *link.Link, kind wire.Kind, _ []byte) bool {
		for kind == survey.KindPoll && l.Send(link.Message{Kind: unknownKind, Priority: link.PriorityCatchUp, Body: make([]byte, 400)}) {
			isFilled = true
		}
		return true
	}
	if requireStored(t, f.runSurvey(operator, order), leaf); !isFilled {
		t.Error("no message was queued at the leaf")
	}
}

func TestSurveyReachesFleetsOfSlowLeaves(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(uhfClass)
	f.addPeers(2, uhfClass, f.addPeer(uhfClass, operator))
	f.settle()
	requireStored(t, f.runSurvey(operator, f.broadcastOrder()), f.peers...)
}

func TestOnlyAnOperatorStartsASurvey(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	impostor := f.addPeer(wiredClass)
	relay := f.addPeer(wiredClass, impostor)
	distant := f.addPeer(wiredClass, relay)
	f.settle()
	order := f.broadcastOrder()
	if _, err := impostor.StartSurvey(f.Now(), f.buildSurveyRequest(order)); !errors.Is(err, survey.ErrNotOperator) {
		t.Fatalf("error is %v, expected %v", err, survey.ErrNotOperator)
	}
	impostor.config.Certificate.Operator = true // which its signature does not cover
	receipts := f.runSurvey(impostor, order)
	if counters := relay.Status(f.Now()).Surveys; counters.RefusedRounds == 0 || counters.JoinedSurveys > 0 {
		t.Errorf("the relay's counters are %+v, expected refused rounds and no survey", counters)
	}
	if wireBytes := distant.Status(f.Now()).Surveys.WireBytes; wireBytes > 0 || receipts[2] != nil {
		t.Errorf("a peer two hops away spent %d bytes and sent receipt %+v, expected nothing", wireBytes, receipts[2])
	}
}

func TestSurveysAreRateLimited(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	request := f.buildSurveyRequest(f.newOrder(100))
	for range survey.StartBurst {
		collection, err := operator.StartSurvey(f.Now(), request)
		if err != nil {
			t.Fatal(err)
		}
		operator.StopSurvey(f.Now(), collection)
	}
	if _, err := operator.StartSurvey(f.Now(), request); !errors.Is(err, survey.ErrRateLimited) {
		t.Fatalf("error is %v, expected %v", err, survey.ErrRateLimited)
	}
	f.Run(survey.StartInterval)
	if _, err := operator.StartSurvey(f.Now(), request); err != nil {
		t.Fatal(err)
	}
}

func TestReceiptsCoverEarlierOrdersAndFollowLateDelivery(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	relay := f.addPeer(wiredClass, operator)
	current, behind := f.addPeer(wiredClass, relay), f.addPeer(wiredClass, relay)
	f.settle()
	f.broadcastOrder()
	behind.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind.Protocol() != wire.KindTransfer && kind.Protocol() != wire.KindReconcile
	}
	var order credentials.Order
	for range 2 {
		f.Run(time.Second)
		order = f.newOrder(100)
		operator.Publish(f.Now(), 1, order.File)
		f.requireDelivery(order, liveDeadline, current)
	}
	collection, err := operator.StartSurvey(f.Now(), f.buildSurveyRequest(order))
	if err != nil || !f.RunUntil(liveDeadline, func() bool { return f.listReceipts(collection)[3] != nil }) || !f.listReceipts(collection)[3].Results.Contains(survey.StateMissing) {
		t.Fatalf("expected a receipt that states a missing order; error %v", err)
	}
	behind.Publish(f.Now(), 1, order.File)
	f.RunUntil(time.Minute, collection.IsFinished)
	receipts := f.listReceipts(collection)
	requireStored(t, receipts, f.peers...)
	if own := receipts[0].Earlier; own.Count != 2 || receipts[2].Earlier != own || receipts[3].Earlier.Count != 1 {
		t.Errorf("earlier orders are %+v, %+v and %+v, expected 2, the same, and 1", own, receipts[2].Earlier, receipts[3].Earlier)
	}
}

// A survey of many stations fills a slow operator's downlink for as long as it runs.
func TestOrdersReachASlowOperatorDuringItsSurvey(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	hubs := f.addPeers(1, wiredClass)
	hubs = append(hubs, f.addPeers(3, wiredClass, hubs[0])...)
	for index := range 80 {
		f.addPeer(cellularClass, hubs[index%len(hubs)])
	}
	operator := f.addOperator(uhfClass, hubs...)
	f.settle()
	f.hasUniqueSubjects = true
	collection, err := operator.StartSurvey(f.Now(), f.buildSurveyRequest(f.broadcastOrder()))
	if err != nil {
		t.Fatal(err)
	}
	for range 4 {
		f.Run(3 * time.Second)
		order := f.newOrder(100)
		hubs[0].Publish(f.Now(), 1, order.File)
		f.requireDelivery(order, liveDeadline/3, f.peers...)
	}
	f.RunUntil(time.Minute, collection.IsFinished)
	requireStored(t, f.listReceipts(collection), f.peers...)
}

// Forwarders refuse a survey that is much older than its operator's newest.
func TestOperatorWithTheSameSerialDoesNotLockOutSurveys(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	operator := f.addOperator(wiredClass, relays...)
	stations := f.addPeers(10, meteredClass, relays...)
	f.settle()
	order, honest := f.broadcastOrder(), f.peers
	request := f.buildSurveyRequest(order)
	request.IssuedAt += (365 * 24 * time.Hour).Milliseconds()
	hostile := f.addPeer(wiredClass)
	f.setIdentity(hostile, f.keys.Enroll(record.Certificate{Serial: operator.getSerial(), Name: "minted", Link: wiredClass, Operator: true}), relays[0])
	f.RunUntil(time.Minute, func() bool { return hostile.Status(f.Now()).NeighborCount > 0 })
	_, err := hostile.StartSurvey(f.Now(), request)
	if f.Run(20 * time.Second); err != nil || relays[0].Status(f.Now()).Surveys.JoinedSurveys != 1 {
		t.Fatalf("the relay did not join the first survey; error %v", err)
	}
	hostile.host.Offline, f.peers = true, honest
	requireStored(t, f.runSurvey(operator, order), stations...)
}
