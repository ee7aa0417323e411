package daemon

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// fillerCount largest orders exceed a cap of 1 MiB.
const fillerCount = 24

func (p *testPeer) isSubjectPruned(subject string) bool {
	return slices.ContainsFunc(p.readLog(), func(order client.Order) bool {
		return order.Subject == subject && order.Unavailable == client.PayloadPruned
	})
}

// fillLog stores the setpoint of "valve", and then large ones whose subjects getSubject returns. They come one at a time,
// since a late order in the first segment would keep that from being pruned.
func (p *testPeer) fillLog(source *testPeer, getSubject func(index int) string) {
	p.waitForOrderCount(0)
	source.storeOrders(newOrder("valve", 0, []byte("close")))
	for index := range fillerCount + 1 {
		p.waitForStatus("the order", func(status client.Status) bool { return status.OrderCount == uint64(index+1) })
		if index < fillerCount {
			source.storeOrders(newOrder(getSubject(index), time.Duration(index+1)*time.Second, make([]byte, record.MaxPayloadSize)))
		}
	}
	p.waitForStatus("the pruning", func(status client.Status) bool { return status.Storage.DiskBytes <= 1<<20 })
}

func formatPumpSubject(index int) string { return fmt.Sprint("pump/", index) }

func enrollCappedStation(t *testing.T, witness *testPeer) *testPeer {
	p := enrollPeer(t, 2, witness)
	p.Config.Storage.MaxMiB = 1
	return p
}

// startPrunedStation returns a station without a consumer, whose heads exceed its disk cap. It has pruned that of "valve".
func startPrunedStation(t *testing.T) (seed, station *testPeer) {
	seed = enrollPeer(t, 1).start()
	station = enrollCappedStation(t, seed).start()
	if station.fillLog(seed, formatPumpSubject); !station.isSubjectPruned("valve") {
		t.Fatal("the oldest head is not pruned")
	}
	return seed, station
}

func (p *testPeer) openSubjectConsumer(subject string) {
	_, err := p.consumers.Open(actuatorName, client.ConsumerOptions{Subjects: []string{subject}})
	requireSuccess(p.t, err)
}

func (p *testPeer) requireSetpoint(expected string) {
	p.t.Helper()
	if delivery := p.takeOrder(); string(delivery.Payload) != expected {
		p.t.Fatalf("payload %.20q, expected %q", delivery.Payload, expected)
	}
}

func TestDiskCapDropsSupersededOrdersBeforeAnyHead(t *testing.T) {
	t.Parallel()
	seed := enrollPeer(t, 1).start()
	station := enrollCappedStation(t, seed).start()
	if station.fillLog(seed, func(int) string { return "map" }); station.isSubjectPruned("valve") || !station.isSubjectPruned("map") {
		t.Errorf("log %+v, expected only superseded orders to be pruned", removePayloads(station.readLog()))
	}
}

func TestDiskCapKeepsTheSetpointThatABridgeRepeats(t *testing.T) {
	t.Parallel()
	seed := enrollPeer(t, 1).start()
	station := enrollCappedStation(t, seed).start()
	_, err := station.consumers.Open(actuatorName, client.ConsumerOptions{Subjects: []string{"valve"}, AwaitsResult: true})
	requireSuccess(t, err)
	station.fillLog(seed, func(index int) string {
		if index == 0 {
			station.applyOrders(1)
		}
		return formatPumpSubject(index)
	})
	if station.isSubjectPruned("valve") || !station.isSubjectPruned("pump/0") {
		t.Errorf("log %+v, expected only the heads without a consumer to be pruned", removePayloads(station.readLog()))
	}
}

func TestPrunedSetpointsAreFetchedAgainOnceTheyAreDue(t *testing.T) {
	t.Parallel()
	_, station := startPrunedStation(t)
	station.openConsumer()
	if applied := station.applyOrders(fillerCount + 1); !slices.Contains(applied, "close:1") {
		t.Errorf("applied %q, expected the pruned setpoint among them", applied)
	}
	station.waitForStatus("the cap", func(status client.Status) bool { return status.Healthy && status.Storage.DiskBytes <= 1<<20 })
}

func TestReusedUnitFetchesAPrunedSetpoint(t *testing.T) {
	t.Parallel()
	for _, maxMiB := range []uint32{0, 1} {
		t.Run(fmt.Sprint("max_mib=", maxMiB), func(t *testing.T) {
			t.Parallel()
			seed, unit := startPrunedStation(t)
			unit.stop()
			spare := enrollPeer(t, 3, seed)
			requireSuccess(t, os.Rename(unit.Directory.StorePath(), spare.Directory.StorePath()))
			spare.Config.Storage.MaxMiB = maxMiB
			spare.start().waitForStatus("the heads of an uncapped peer without a consumer", func(status client.Status) bool {
				return maxMiB != 0 || status.Storage.PrunedCount == 0
			})
			spare.openSubjectConsumer("valve")
			spare.requireSetpoint("close")
		})
	}
}

func TestPrunedSetpointWithoutASourceIsHeldUntilItIsSuperseded(t *testing.T) {
	t.Parallel()
	seed, station := startPrunedStation(t)
	seed.Config.Listen = seed.listenAddress
	seed.stop()
	station.openSubjectConsumer("valve")
	for range 2 {
		station.waitForStatus("the hold", func(status client.Status) bool {
			return !status.Healthy && station.getConsumerStatus(actuatorName).HeldCounts[client.HeldRepair] == 1
		})
		station.stop()
		station.start()
	}
	station.storeOrders(newOrder("valve", time.Minute, []byte("open")))
	seed.start()
	station.requireSetpoint("open")
	station.waitForOrderCount(fillerCount + 2)
}

// J62: these were skipped in turns of a minute.
func TestPrunedSetpointsWithoutASourceDelayNoOtherOrderAndAreNeverSkipped(t *testing.T) {
	t.Parallel()
	seed, station := startPrunedStation(t)
	seed.Config.Listen = seed.listenAddress
	seed.stop()
	station.openConsumer()
	prunedCount := station.GetStatus().Storage.PrunedCount
	station.applyOrders(fillerCount + 1 - prunedCount)
	if status := station.getConsumerStatus(actuatorName); status.HeldCounts[client.HeldRepair] != uint64(prunedCount) || status.SkippedCount > 0 {
		t.Errorf("consumer %+v, expected %d held orders and no skip", status, prunedCount)
	}
	seed.start()
	station.applyOrders(prunedCount)
}

// restrictedSocket sends only to addresses. It hides the batch methods of its connection.
type restrictedSocket struct {
	Socket
	addresses []string
}

func (s restrictedSocket) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	if !slices.Contains(s.addresses, to.String()) {
		return len(data), nil
	}
	return s.Socket.WriteToUDPAddrPort(data, to)
}

func TestStationWhoseOnlyRouteIsACappedGatewayReportsThat(t *testing.T) {
	t.Parallel()
	_, gateway := startPrunedStation(t)
	station := enrollPeer(t, 3, gateway)
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(station.Config.Listen)))
	requireSuccess(t, err)
	station.Socket = restrictedSocket{connection, []string{gateway.listenAddress}}
	for _, p := range []*testPeer{station.start(), gateway} {
		p.waitForStatus("the report of the cap", func(status client.Status) bool { return hasProblem(status, client.ProblemWitnessCapped) })
	}
	if status := station.GetStatus(); status.Synchronized && !status.Recovering {
		t.Errorf("status %+v, expected no claim to be complete without the pruned orders", status)
	}
}

func TestEveryFailedSetpointIsRetriedUnderACap(t *testing.T) {
	t.Parallel()
	_, station := startPrunedStation(t)
	_, err := station.consumers.Open(actuatorName, client.ConsumerOptions{RetryDelaySeconds: 0.05})
	requireSuccess(t, err)
	retried := map[string]bool{}
	for deadline := time.Now().Add(liveDeadline); len(retried) <= fillerCount; station.pruneLog() {
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d setpoints had a retry", len(retried), fillerCount+1)
		}
		delivery := station.takeOrder()
		if delivery.Attempt > 1 {
			retried[delivery.ID] = true
		}
		failure := client.Acknowledgement{ID: delivery.ID, Result: client.ResultFailed, Retry: true}
		requireSuccess(t, station.consumers.Acknowledge(actuatorName, 0, failure))
	}
}
