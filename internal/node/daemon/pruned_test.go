package daemon

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// startPrunedStation returns a station without a consumer, whose disk cap has pruned the current setpoint of "valve".
func startPrunedStation(t *testing.T) (seed, station *testPeer) {
	seed = enrollPeer(t, 1).start()
	station = enrollPeer(t, 2, seed)
	station.Config.Storage.MaxMiB = 1
	station.start().waitForOrderCount(0)
	seed.storeOrders(newOrder("valve", 0, []byte("close")))
	const fillerCount = 24
	for index := range fillerCount {
		seed.storeOrders(newOrder(fmt.Sprint("pump/", index), time.Duration(index+1)*time.Second, make([]byte, record.MaxPayloadSize)))
	}
	station.waitForOrderCount(1 + fillerCount)
	station.waitForStatus("the pruning", func(client.Status) bool {
		return slices.ContainsFunc(station.readLog(), func(order client.Order) bool {
			return order.Subject == "valve" && order.Unavailable == client.PayloadPruned
		})
	})
	_, err := station.consumers.Open(actuatorName, client.ConsumerOptions{Subjects: []string{"other"}})
	requireSuccess(t, err)
	return seed, station
}

func (p *testPeer) openValveConsumer() {
	_, err := p.consumers.Open(actuatorName, client.ConsumerOptions{Subjects: []string{"valve"}})
	requireSuccess(p.t, err)
}

func (p *testPeer) requireValveSetpoint(expected string) {
	p.t.Helper()
	var delivery client.Delivery
	p.waitForStatus("the setpoint", func(client.Status) (isFound bool) {
		var err error
		delivery, isFound, err = p.consumers.TakeNext(actuatorName, 0)
		requireSuccess(p.t, err)
		return isFound
	})
	if string(delivery.Payload) != expected {
		p.t.Fatalf("payload %q, expected %q", delivery.Payload, expected)
	}
	requireSuccess(p.t, p.consumers.Acknowledge(actuatorName, 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
}

func TestPrunedSetpointIsFetchedAgainOnceItIsDue(t *testing.T) {
	t.Parallel()
	_, station := startPrunedStation(t)
	station.openValveConsumer()
	station.requireValveSetpoint("close")
	station.waitForOrderCount(25)
}

func TestReusedUnitGetsASetpointThatItPrunedAsAnotherStation(t *testing.T) {
	t.Parallel()
	seed, unit := startPrunedStation(t)
	unit.stop()
	spare := enrollPeer(t, 3, seed)
	requireSuccess(t, os.Rename(unit.Directory.StorePath(), spare.Directory.StorePath()))
	spare.start().openValveConsumer()
	spare.requireValveSetpoint("close")
}

func TestPrunedSetpointWithoutASourceIsReportedUntilItIsSuperseded(t *testing.T) {
	t.Parallel()
	seed, station := startPrunedStation(t)
	seed.Config.Listen = seed.listenAddress
	seed.stop()
	station.openValveConsumer()
	for range 2 {
		station.waitForStatus("the problem", func(status client.Status) bool { return hasProblem(status, client.ProblemLogDamaged) })
		station.stop()
		station.start()
	}
	station.storeOrders(newOrder("valve", time.Minute, []byte("open")))
	seed.start()
	station.requireValveSetpoint("open")
	station.waitForOrderCount(26)
}
