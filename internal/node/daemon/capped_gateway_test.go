//go:build unported

package daemon

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// singleRouteSocket sends only to gatewayAddress. It hides the batch methods of its connection.
type singleRouteSocket struct {
	Socket
	gatewayAddress netip.AddrPort
}

func (s singleRouteSocket) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	if to != s.gatewayAddress {
		return len(data), nil
	}
	return s.Socket.WriteToUDPAddrPort(data, to)
}

func (p *testPeer) isSubjectPruned(subject string) bool {
	return slices.ContainsFunc(p.readLog(), func(order client.Order) bool {
		return order.Subject == subject && order.Unavailable == client.PayloadPruned
	})
}

// startBehindGateway starts p with a cap of 1 MiB, and a route only to gateway.
func (p *testPeer) startBehindGateway(gateway *testPeer) *testPeer {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(p.Config.Listen)))
	requireSuccess(p.t, err)
	p.Config.Storage.MaxMiB, p.Socket = 1, singleRouteSocket{connection, netip.MustParseAddrPort(gateway.listenAddress)}
	return p.start()
}

// startCappedGateway returns a station whose only route is its gateway. Both have pruned the setpoint of "valve"
// and curveCount large ones, which witness holds.
func startCappedGateway(t *testing.T, curveCount int) (witness, gateway, station *testPeer) {
	witness = enrollPeer(t, 1).start()
	gateway = enrollPeer(t, 2, witness)
	gateway.Config.Storage.MaxMiB = 1
	station = enrollPeer(t, 3, gateway.start())
	station.startBehindGateway(gateway).waitForOrderCount(0)
	witness.storeOrders(newOrder("valve", 0, []byte("close")))
	station.waitForOrderCount(1)
	for index := range curveCount + 24 { // One at a time, so that the gateway prunes none before the station has it.
		subject := "map/0"
		if index < curveCount {
			subject = fmt.Sprint("curve/", index)
		}
		witness.storeOrders(newOrder(subject, time.Duration(index+1)*time.Second, make([]byte, record.MaxPayloadSize)))
		station.waitForStatus("the order", func(status client.Status) bool { return status.OrderCount == uint64(index+2) })
	}
	station.waitForStatus("the pruning", func(client.Status) bool { return station.isSubjectPruned("valve") && gateway.isSubjectPruned("valve") })
	return witness, gateway, station
}

func TestStationBehindACappedGatewayGetsAPrunedSetpointThatAWitnessHolds(t *testing.T) {
	t.Parallel()
	_, _, station := startCappedGateway(t, 0)
	station.openValveConsumer()
	station.requireValveSetpoint("close")
}

func TestCappedGatewayPassesOnMorePrunedSetpointsThanItsCapHolds(t *testing.T) {
	t.Parallel()
	const curveCount = 64
	_, gateway, station := startCappedGateway(t, curveCount)
	gateway.waitForStatus("the pruning", func(client.Status) bool { return gateway.isSubjectPruned("curve/0") })
	_, err := station.consumers.Open(actuatorName, client.ConsumerOptions{Subjects: []string{"curve/*"}})
	requireSuccess(t, err)
	for index := range curveCount {
		station.requireValveSetpoint(string(make([]byte, record.MaxPayloadSize)))
		if status := gateway.GetStatus(); status.Storage.DiskBytes > 3<<20/2 || hasProblem(status, client.ProblemLogDamaged) {
			t.Fatalf("after %d setpoints: the gateway has status %+v, expected about 1 MiB and no damage", index+1, status)
		}
	}
	gateway.waitForStatus("the end of the requests", func(status client.Status) bool { return status.Synchronized && status.Healthy })
}

func TestPrunedSetpointIsNotSkippedDuringAnOutageOfACappedGateway(t *testing.T) {
	t.Parallel()
	witness, _, station := startCappedGateway(t, 0)
	witness.Config.Listen = witness.listenAddress
	witness.stop()
	station.openValveConsumer()
	for deadline := time.Now().Add(unavailableTimeout * 3 / 2); time.Now().Before(deadline); time.Sleep(time.Second) {
		_, isFound, err := station.consumers.TakeNext(actuatorName, 0)
		if requireSuccess(t, err); isFound || hasProblem(station.GetStatus(), client.ProblemCommandSkipped) {
			t.Fatalf("setpoint found %t, status %+v, expected it to be awaited", isFound, station.GetStatus())
		}
	}
	witness.start()
	station.requireValveSetpoint("close")
}

func TestSetpointThatAGatewayAndItsWitnessHavePrunedIsSkippedAfterATimeout(t *testing.T) {
	t.Parallel()
	witness, gateway, station := startCappedGateway(t, 0)
	witness.Config.Listen, witness.Config.Storage.MaxMiB = witness.listenAddress, 1
	witness.stop()
	witness.start().storeLargeSetpoints("map/", time.Minute, 4)
	witness.waitForStatus("the pruning", func(client.Status) bool { return witness.isSubjectPruned("valve") })
	station.waitForOrderCount(29)
	station.openValveConsumer()
	for deadline := time.Now().Add(2 * unavailableTimeout); !hasProblem(station.GetStatus(), client.ProblemCommandSkipped); time.Sleep(time.Second) {
		_, isFound, err := station.consumers.TakeNext(actuatorName, 0)
		if requireSuccess(t, err); isFound || time.Now().After(deadline) {
			t.Fatalf("setpoint found %t, status %+v, expected a reported skip", isFound, station.GetStatus())
		}
	}
	witness.waitForOrderCount(29)
	gateway.waitForOrderCount(29)
	station.waitForStatus("the end of the wait", func(status client.Status) bool {
		return status.Synchronized && !hasProblem(status, client.ProblemLogDamaged)
	})
}

// The test sends the polls of the station, which has no consumer and so never takes the order.
func TestCappedGatewayKeepsAFetchedSetpointUntilTheRequestEnds(t *testing.T) {
	t.Parallel()
	witness, gateway, station := startCappedGateway(t, 0)
	setpoint, _ := station.store.GetEntry(1)
	id := setpoint.ID
	sendRequest := func(body []byte) {
		station.Call(func(_ time.Duration, core *peer.Peer) {
			for l := range core.Endpoint().Links() {
				l.Send(link.Message{Kind: reconcile.KindPrunedRequest, Body: body})
			}
		})
	}
	storeFillers := func(offset time.Duration, body []byte) {
		for index := range 24 {
			sendRequest(body)
			orderCount := gateway.GetStatus().OrderCount
			witness.storeLargeSetpoints("map/", offset+time.Duration(index)*time.Second, 1)
			gateway.waitForStatus("the order", func(status client.Status) bool { return status.OrderCount > orderCount })
			if body != nil && gateway.isSubjectPruned("valve") {
				t.Fatalf("the requested setpoint was pruned after %d orders", index+1)
			}
		}
	}
	sendRequest(id[:8])
	gateway.waitForStatus("the setpoint", func(client.Status) bool { return !gateway.isSubjectPruned("valve") })
	storeFillers(time.Minute, id[:8])
	storeFillers(2*time.Minute, nil)
	gateway.waitForStatus("the pruning", func(client.Status) bool { return gateway.isSubjectPruned("valve") })
}

// The pruned commands are newer than the setpoint, and more than one answer lists.
func TestNewStationBehindACappedGatewayGetsTheOrdersThatTheGatewayHasPruned(t *testing.T) {
	t.Parallel()
	const commandCount, fillerCount = 6, 20
	witness, gateway, _ := startCappedGateway(t, 0)
	for index := range int64(commandCount) {
		witness.storeOrders(network.SignOrder(record.Header{Subject: "gate", IssuedAt: credentials.Epoch + 30000 + index, OneShot: true}, []byte("stop")))
	}
	gateway.waitForOrderCount(25 + commandCount)
	witness.storeLargeSetpoints("pump/", time.Minute, fillerCount, gateway)
	gateway.waitForOrderCount(25 + commandCount + fillerCount)
	gateway.waitForStatus("the pruning", func(client.Status) bool { return gateway.isSubjectPruned("gate") })
	station := enrollPeer(t, 4, gateway).startBehindGateway(gateway)
	station.openValveConsumer()
	for orderCount := uint64(1); orderCount <= 25+commandCount+fillerCount; orderCount++ {
		station.waitForStatus("the next order", func(status client.Status) bool { return status.OrderCount >= orderCount })
	}
	station.requireValveSetpoint("close")
	station.waitForStatus("the end of the catch-up", func(status client.Status) bool { return status.Synchronized && status.Healthy })
}

// The gateway has pruned "open", and cannot fetch it again until the station has "close".
func TestCommandWaitsForAnEarlierOneThatACappedGatewayHasPruned(t *testing.T) {
	t.Parallel()
	const fillerCount = 20
	signCommand := func(offset time.Duration, payload string) credentials.Order {
		return network.SignOrder(record.Header{Subject: "valve", IssuedAt: credentials.Epoch + offset.Milliseconds(), OneShot: true}, []byte(payload))
	}
	witness := enrollPeer(t, 1)
	witness.LossPercent = 0
	gateway := enrollPeer(t, 2, witness.start())
	gateway.Config.Storage.MaxMiB, gateway.LossPercent = 1, 0
	witness.storeOrders(signCommand(0, "open"))
	gateway.start().waitForOrderCount(1)
	witness.storeLargeSetpoints("map/", time.Minute, fillerCount, gateway)
	gateway.waitForOrderCount(1 + fillerCount)
	gateway.waitForStatus("the pruning", func(client.Status) bool { return gateway.isSubjectPruned("valve") })
	witness.storeOrders(signCommand(time.Hour, "close"))
	gateway.waitForOrderCount(2 + fillerCount)
	witness.Config.Listen, gateway.Config.Listen = witness.listenAddress, gateway.listenAddress
	witness.stop()
	gateway.stop() // After the restart, it offers no order as a new one.
	station := enrollPeer(t, 3, gateway.start())
	station.LossPercent = 0
	_, err := station.startBehindGateway(gateway).consumers.Open(actuatorName, client.ConsumerOptions{Subjects: []string{"valve"}, IncludeRecovered: true})
	requireSuccess(t, err)
	station.waitForStatus("the hold", func(client.Status) bool {
		return slices.ContainsFunc(station.readLog(), func(order client.Order) bool { return order.Subject == "valve" && order.Held == client.HeldBacklog })
	})
	if delivery, isFound, err := station.consumers.TakeNext(actuatorName, 0); isFound || err != nil {
		t.Fatalf("payload %q and error %v, expected no order", delivery.Payload, err)
	}
	witness.start()
	station.waitForStatus("the release of both commands", func(client.Status) bool {
		isOtherOrHeld := func(order client.Order) bool { return order.Subject != "valve" || order.Held != "" }
		return len(slices.DeleteFunc(station.readLog(), isOtherOrHeld)) == 2
	})
}

// The gateway cannot fetch the setpoint again while the witness is stopped.
func TestCurrentOrdersOfANewStationAreIncompleteWithoutAPrunedSetpoint(t *testing.T) {
	t.Parallel()
	const fillerCount = 20
	witness := enrollPeer(t, 1)
	witness.LossPercent = 0
	gateway := enrollPeer(t, 2, witness.start())
	gateway.Config.Storage.MaxMiB, gateway.LossPercent = 1, 0
	witness.storeOrders(newOrder("valve", 0, []byte("close")))
	gateway.start().waitForOrderCount(1)
	witness.storeLargeSetpoints("map/", time.Minute, fillerCount, gateway)
	gateway.waitForOrderCount(1 + fillerCount)
	gateway.waitForStatus("the pruning", func(status client.Status) bool { return !status.Recovering && gateway.isSubjectPruned("valve") })
	gateway.Config.Listen, gateway.Config.Storage.MaxMiB = gateway.listenAddress, 64
	witness.stop()
	gateway.stop() // After the restart, it prunes no further order, and offers none as a new one.
	station := enrollPeer(t, 3, gateway.start())
	station.LossPercent = 0
	station.startBehindGateway(gateway).waitForStatus("the end of the recovery", func(status client.Status) bool { return !status.Recovering })
	var lastErr error
	for _, err := range station.client.ReadCurrentOrders(t.Context(), "valve") {
		lastErr = err
	}
	if !client.HasCode(lastErr, client.CodeIncomplete) {
		t.Errorf("error %v, expected code %q", lastErr, client.CodeIncomplete)
	}
}
