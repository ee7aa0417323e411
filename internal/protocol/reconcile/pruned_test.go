package reconcile

import (
	"encoding/binary"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestClientCanHaveAPrunedOrderFetchedOnlyAFewTimesInAnHour(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(1, credentials.Epoch, 1, 5000)
	id := orders[0].ID
	gateway, client := f.addNode(cellular, orders), f.addNode(cellular, orders)
	gateway.dial(f.addNode(cellular, orders))
	gateway.config.OnPrunedRequest = func() {}
	// requestOrder acts as the driver of gateway, and reports whether that was to fetch the order.
	requestOrder := func() bool {
		client.start()
		client.dial(gateway)
		gateway.orderSet.MarkPruned([]record.OrderID{id})
		f.Run(10 * time.Second)
		client.endpoint.FindLink(gateway.serial).Send(link.Message{Kind: KindPrunedRequest, Body: binary.BigEndian.AppendUint64(nil, id.Prefix())})
		f.Run(10 * time.Second)
		if len(gateway.ListPrunedRequests(f.Now(), func(record.OrderID) bool { return false })) == 0 {
			return false
		}
		gateway.orderSet.SetDamaged(map[record.OrderID]bool{id: true})
		f.waitUntil(time.Minute, "the pruned order", func() bool { return gateway.orderSet.IsStored(id) })
		gateway.ListPrunedRequests(f.Now(), func(record.OrderID) bool { return false })
		return true
	}
	for index := range maxRefetchCount + 2 {
		if isFetched := requestOrder(); isFetched != (index < maxRefetchCount) {
			t.Fatalf("request %d: fetched %t, expected a limit of %d", index+1, isFetched, maxRefetchCount)
		}
	}
	client.orderSet.MarkPruned([]record.OrderID{id})
	client.orderSet.SetDamaged(map[record.OrderID]bool{id: true})
	client.PollWitnesses(f.Now(), []*link.Link{client.endpoint.FindLink(gateway.serial)})
	if f.Run(10 * time.Second); client.GetAvailability(f.Now(), id) != AvailabilityPending {
		t.Errorf("availability %d above the limit, expected AvailabilityPending", client.GetAvailability(f.Now(), id))
	}
	if f.Run(downloadPeriod); !requestOrder() {
		t.Errorf("the request was still refused after %v", downloadPeriod)
	}
}

func TestOrdersThatAreFetchedForAClientCostItNoQuota(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(40, credentials.Epoch, day/24, 60000)
	gateway, client := f.addNode(cellular, orders), f.addNode(cellular, orders)
	gateway.config.OnPrunedRequest = func() {}
	for _, order := range orders {
		gateway.orderSet.MarkPruned([]record.OrderID{order.ID})
		client.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
	gateway.dial(f.addNode(cellular, orders))
	client.dial(gateway)
	f.Run(10 * time.Second)
	for _, order := range orders { // The gateway holds one at a time.
		isDamaged := map[record.OrderID]bool{order.ID: true}
		client.orderSet.SetDamaged(isDamaged)
		for second := 0; !client.orderSet.IsStored(order.ID); second++ {
			if second == 60 {
				t.Fatalf("order %s did not arrive in a minute, after %d served bytes", order.ID, gateway.getStatus().ServedBytes)
			}
			client.PollWitnesses(f.Now(), []*link.Link{client.endpoint.FindLink(gateway.serial)})
			f.Run(time.Second)
			for _, request := range gateway.ListPrunedRequests(f.Now(), func(record.OrderID) bool { return false }) {
				if request.ID == order.ID && !gateway.orderSet.IsStored(order.ID) {
					gateway.orderSet.SetDamaged(isDamaged)
				}
			}
		}
		gateway.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
}

// prunedSite is a client whose witness is gateway. Both have pruned the order id, which source holds.
type prunedSite struct {
	*fleet
	source, gateway, client *node
	id                      record.OrderID
}

func newPrunedSite(t *testing.T, gatewayClass, otherClass record.LinkClass) *prunedSite {
	f, orders := newFleet(t, 1), newOrders(1, credentials.Epoch, 1, 60000)
	s := &prunedSite{f, f.addNode(otherClass, orders), f.addNode(gatewayClass, orders), f.addNode(otherClass, orders), orders[0].ID}
	s.gateway.config.OnPrunedRequest = func() {}
	s.gateway.orderSet.MarkPruned([]record.OrderID{s.id})
	s.gateway.dial(s.source)
	s.restartClient()
	return s
}

func (s *prunedSite) restartClient() {
	s.client.start()
	s.client.orderSet.MarkPruned([]record.OrderID{s.id})
	s.client.orderSet.SetDamaged(map[record.OrderID]bool{s.id: true})
	s.client.dial(s.gateway)
}

// runDrivers acts as the drivers of client and gateway until condition holds, and reports whether it did within timeout.
func (s *prunedSite) runDrivers(timeout time.Duration, condition func() bool) bool {
	for deadline := s.Now() + timeout; s.Now() < deadline && !condition(); s.Run(time.Second) {
		s.client.PollWitnesses(s.Now(), []*link.Link{s.client.endpoint.FindLink(s.gateway.serial)})
		isDamaged := map[record.OrderID]bool{}
		for _, request := range s.gateway.ListPrunedRequests(s.Now(), func(record.OrderID) bool { return false }) {
			isDamaged[request.ID] = !s.gateway.orderSet.IsStored(request.ID)
		}
		for _, id := range s.gateway.orderSet.SetDamaged(isDamaged) {
			s.gateway.transfer.CancelFetch(s.Now(), id.Prefix())
		}
	}
	return condition()
}

func (s *prunedSite) isStoredAtGateway() bool { return s.gateway.orderSet.IsStored(s.id) }
func (s *prunedSite) isStoredAtClient() bool  { return s.client.orderSet.IsStored(s.id) }

func TestRestartsOfAClientDoNotUseUpItsDownloads(t *testing.T) {
	s := newPrunedSite(t, radio, cellular)
	for index := range maxRefetchCount + 1 {
		isReceiving := func() bool { return s.gateway.transfer.IsReceivingBody(s.id.Prefix()) }
		if !s.runDrivers(time.Minute, isReceiving) {
			t.Fatalf("after %d restarts, the gateway is not fetching the order", index)
		}
		s.restartClient()
		s.runDrivers(5*time.Second, s.isStoredAtClient)
	}
	if !s.runDrivers(5*time.Minute, s.isStoredAtClient) {
		t.Error("the order did not arrive in 5 minutes")
	}
}

func TestRequestThatNeverEndsCausesOnlyAFewDownloads(t *testing.T) {
	s := newPrunedSite(t, cellular, cellular)
	s.client.filter = func(_ *link.Link, message *link.Message) bool { return message.Kind != transfer.KindRequest }
	for index := range maxRefetchCount + 2 {
		if isFetched := s.runDrivers(time.Minute, s.isStoredAtGateway); isFetched != (index < maxRefetchCount) {
			t.Fatalf("download %d: fetched %t, expected a limit of %d", index+1, isFetched, maxRefetchCount)
		}
		s.gateway.orderSet.MarkPruned([]record.OrderID{s.id})
	}
}

func TestWitnessReportsItsTransferOfAPrunedOrder(t *testing.T) {
	s := newPrunedSite(t, radio, cellular)
	isReported := func() bool { return s.client.GetAvailability(s.Now(), s.id) == AvailabilityTransferring }
	if !s.runDrivers(time.Minute, isReported) || s.isStoredAtGateway() {
		t.Errorf("availability %d, stored at the gateway %t, expected AvailabilityTransferring before the gateway has the order",
			s.client.GetAvailability(s.Now(), s.id), s.isStoredAtGateway())
	}
}

func TestMeteredWitnessFetchesAPrunedOrderForARelay(t *testing.T) {
	metered, wired := cellular, record.LinkClass{UplinkKbit: 100000, DownlinkKbit: 100000, MTU: 1280}
	metered.Metered = true
	s := newPrunedSite(t, metered, wired)
	s.gateway.dial(s.addNode(wired, newOrders(1, credentials.Epoch, 1, 60000)))
	if s.Run(10 * time.Second); !s.gateway.HasBetterSources(s.Now(), s.gateway.endpoint.FindLink(s.client.serial)) {
		t.Fatal("the gateway does not ration the client")
	}
	if !s.runDrivers(time.Minute, s.isStoredAtClient) {
		t.Error("the order did not arrive in a minute")
	}
}

// The daemon skips an order once it has been AvailabilityNone for a minute in all.
func TestPrunedOrderKeepsItsSourceDuringShortOutagesOfAWitness(t *testing.T) {
	s := newPrunedSite(t, cellular, cellular)
	s.client.config.IsCurrent = func(time.Duration) bool { return true }
	s.client.dial(s.addNode(cellular, nil))
	s.gateway.config.IsBlocked = func(l *link.Link) bool { return l.Certificate().Serial == s.source.serial }
	isSourceless := func() bool { return s.client.GetAvailability(s.Now(), s.id) == AvailabilityNone }
	if s.runDrivers(30*time.Second, s.isStoredAtClient) || isSourceless() || !s.client.IsCaughtUp(s.Now()) {
		t.Fatalf("status %+v, expected the client to wait for the gateway", s.client.getStatus())
	}
	s.gateway.host.Offline = true
	if s.runDrivers(45*time.Second, isSourceless) {
		t.Fatal("the order has no source while the link is unresponsive")
	}
	if l := s.client.endpoint.FindLink(s.gateway.serial); l != nil {
		l.Close(link.ReasonTimeout)
	}
	if s.runDrivers(15*time.Second, isSourceless) {
		t.Fatal("the order has no source right after the link has closed")
	}
	if !s.runDrivers(prunedRequestLifetime, isSourceless) {
		t.Errorf("the report of the witness outlasted its link by over %v", prunedRequestLifetime)
	}
}

func TestPollsAboutMissingOrdersWithoutASourcePause(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(1, credentials.Epoch, 1, 128)
	witness, client := f.addNode(cellular, orders), f.addNode(cellular, nil)
	witness.orderSet.MarkPruned([]record.OrderID{orders[0].ID})
	isSignaled := false
	client.config.IsWitness, client.config.OnPrunedRequest = func(*link.Link) bool { return true }, func() { isSignaled = true }
	client.dial(witness)
	for _, timeout := range []time.Duration{time.Minute, missingPollBackoff} {
		f.waitUntil(timeout, "the signal to the driver", func() bool { return isSignaled })
		startedAt := f.Now()
		for ; client.PollWitnesses(f.Now(), []*link.Link{client.endpoint.FindLink(witness.serial)}); f.Run(time.Second) {
			witness.ListPrunedRequests(f.Now(), func(record.OrderID) bool { return true })
			if f.Now() > startedAt+2*prunedRequestLifetime {
				t.Fatal("the polls did not end")
			}
		}
		if witness.receivedCounts[KindPrunedRequest] == 0 {
			t.Fatal("the witness was not polled")
		}
		witness.resetCounters()
		if isSignaled = false; f.RunUntil(missingPollBackoff/2, func() bool { return isSignaled }) {
			t.Fatalf("the polls resumed after %v", f.Now()-startedAt)
		}
	}
}

func TestPeerStaysSynchronizedWhileItSeeksOrdersThatAllHavePruned(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(2*maxPrunedEntries, credentials.Epoch, 1, 128)
	witness, other := f.addNode(cellular, orders), f.addNode(cellular, orders)
	isDamaged := map[record.OrderID]bool{}
	for _, order := range orders {
		witness.orderSet.MarkPruned([]record.OrderID{order.ID})
		other.orderSet.MarkPruned([]record.OrderID{order.ID})
		isDamaged[order.ID] = true
	}
	witness.dial(other)
	f.Run(10 * time.Second)
	witness.orderSet.SetDamaged(isDamaged)
	witness.PollWitnesses(f.Now(), nil)
	if f.Run(30 * time.Second); !witness.getStatus().Synchronized || witness.getStatus().UnavailableCount == 0 {
		t.Errorf("status %+v, expected it to be synchronized, with unavailable orders", witness.getStatus())
	}
}
