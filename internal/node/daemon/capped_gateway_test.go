package daemon

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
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

func TestStationBehindACappedGatewayGetsAPrunedSetpointThatAWitnessHolds(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1).start()
	gateway := enrollPeer(t, 2, witness)
	gateway.Config.Storage.MaxMiB = 1
	station := enrollPeer(t, 3, gateway.start())
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(station.Config.Listen)))
	requireSuccess(t, err)
	station.Config.Storage.MaxMiB, station.Socket = 1, singleRouteSocket{connection, netip.MustParseAddrPort(gateway.listenAddress)}
	station.start().waitForOrderCount(0)
	witness.storeOrders(newOrder("valve", 0, []byte("close")))
	station.waitForOrderCount(1)
	for index := range 24 { // One at a time, so that the gateway prunes none before the station has it.
		witness.storeLargeSetpoints("map/", time.Duration(index+1)*time.Second, 1)
		station.waitForStatus("the order", func(status client.Status) bool { return status.OrderCount == uint64(index+2) })
	}
	station.waitForStatus("the pruning", func(client.Status) bool { return station.isSubjectPruned("valve") && gateway.isSubjectPruned("valve") })
	station.openValveConsumer()
	var violation error
	for deadline := time.Now().Add(2 * unavailableTimeout); violation == nil; time.Sleep(time.Second) {
		_, isFound, err := station.consumers.TakeNext(actuatorName, 0)
		if requireSuccess(t, err); isFound {
			break
		} else if hasProblem(station.GetStatus(), client.ProblemCommandSkipped) {
			violation = errors.New("the station skipped a current setpoint that the witness holds")
		} else if time.Now().After(deadline) {
			t.Fatalf("status %+v, expected the setpoint or a reported skip", station.GetStatus())
		}
	}
	knownbug.ExpectFailure(t, "Q29", violation)
}
