//go:build unported

package daemon

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// startPrunedStation returns a station without a consumer, whose disk cap has pruned the current setpoint of "valve".
func startPrunedStation(t *testing.T) (seed, station *testPeer) {
	seed = enrollPeer(t, 1).start()
	station = enrollPeer(t, 2, seed)
	station.Config.Storage.MaxMiB = 1
	station.start().waitForOrderCount(0)
	seed.storeOrders(newOrder("valve", 0, []byte("close")))
	station.waitForOrderCount(1) // If it came after the others, it would be in a segment that is not pruned.
	const fillerCount = 24
	for index := range fillerCount {
		seed.storeOrders(newOrder(fmt.Sprint("pump/", index), time.Duration(index+1)*time.Second, make([]byte, record.MaxPayloadSize)))
		station.waitForOrderCount(2 + index) // A late order in the first segment would keep that from being pruned.
	}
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

// enrollReusedUnit returns a stopped spare with the store of startPrunedStation.
func enrollReusedUnit(t *testing.T) *testPeer {
	seed, unit := startPrunedStation(t)
	unit.stop()
	spare := enrollPeer(t, 3, seed)
	requireSuccess(t, os.Rename(unit.Directory.StorePath(), spare.Directory.StorePath()))
	return spare
}

// Under a disk cap, only a consumer's need causes the fetch.
func TestReusedUnitFetchesAPrunedSetpointForItsConsumer(t *testing.T) {
	t.Parallel()
	spare := enrollReusedUnit(t)
	spare.Config.Storage.MaxMiB = 1
	spare.start().openValveConsumer()
	spare.requireValveSetpoint("close")
}

func TestReusedUnitGetsASetpointThatItPrunedAsAnotherStation(t *testing.T) {
	t.Parallel()
	spare := enrollReusedUnit(t)
	spare.start().waitForStatus("the payloads for a reader without a consumer", func(client.Status) bool {
		orders, err := spare.log.ReadCurrentOrders(nil)
		return err == nil && !slices.ContainsFunc(slices.Collect(orders), func(order client.Order) bool { return order.Unavailable != "" })
	})
	spare.waitForOrderCount(25)
	spare.openValveConsumer()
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

// storeLargeSetpoints stores count setpoints, whose subjects begin with prefix. Each of receivers gets the first few
// in sequence: a later one would keep the segment that it shares from being pruned.
func (p *testPeer) storeLargeSetpoints(prefix string, offset time.Duration, count int, receivers ...*testPeer) {
	const sequentialCount = 4
	for index := range count {
		order := newOrder(fmt.Sprint(prefix, index), offset+time.Duration(index)*time.Second, make([]byte, record.MaxPayloadSize))
		if p.storeOrders(order); index >= sequentialCount {
			continue
		}
		for _, receiver := range receivers {
			receiver.waitForStatus("the setpoint", func(client.Status) bool {
				_, isFound := receiver.store.FindEntry(order.ID)
				return isFound
			})
		}
	}
}

func TestPrunedSetpointsAreFetchedAgainWithinTheDiskCap(t *testing.T) {
	t.Parallel()
	const setpointCount = 32
	seed, station := startPrunedStation(t)
	seed.storeLargeSetpoints("curve/", time.Minute, setpointCount)
	seed.storeLargeSetpoints("map/", 2*time.Minute, 20)
	station.waitForOrderCount(25 + setpointCount + 20)
	for _, name := range []string{"stopped", actuatorName} {
		_, err := station.consumers.Open(name, client.ConsumerOptions{Subjects: []string{"curve/*"}})
		requireSuccess(t, err)
	}
	for index := range setpointCount {
		if station.requireValveSetpoint(string(make([]byte, record.MaxPayloadSize))); index%8 == 0 {
			station.stop()
			station.start()
		}
		if status := station.store.Status(); status.DiskBytes > 3<<20/2 {
			t.Fatalf("after %d setpoints: storage %+v, expected about 1 MiB", index+1, status)
		}
	}
}

func TestPrunedSetpointThatACommandHasFollowedIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	seed, station := startPrunedStation(t)
	_, err := station.consumers.Open(actuatorName, client.ConsumerOptions{Subjects: []string{"gate"}})
	requireSuccess(t, err)
	seed.storeOrders(network.SignOrder(record.Header{Subject: "gate", IssuedAt: credentials.Epoch + 2000, OneShot: true}, []byte("stop")))
	station.requireValveSetpoint("stop")
	setpoint := newOrder("gate", time.Second, []byte("open"))
	seed.storeOrders(setpoint)
	station.waitForStatus("the setpoint", func(status client.Status) bool { return status.OrderCount == 27 })
	seed.storeLargeSetpoints("map/", time.Minute, 24, station)
	station.waitForStatus("the pruning", func(client.Status) bool {
		entry, _ := station.store.FindEntry(setpoint.ID)
		return entry.State == store.StatePruned
	})
	if station.consumers.IsAwaited(setpoint.ID) {
		t.Error("the consumer awaits a pruned setpoint that it would skip")
	}
}

func TestPrunedSetpointWithoutASourceBlocksNoReader(t *testing.T) {
	t.Parallel()
	seed, station := startPrunedStation(t)
	seed.stop()
	station.openValveConsumer()
	station.waitForStatus("the request", func(status client.Status) bool {
		_, _, err := station.consumers.TakeNext(actuatorName, 0)
		requireSuccess(t, err)
		return hasProblem(status, client.ProblemLogDamaged)
	})
	station.reportDamage() // The problem precedes the request to the core.
	if _, err := station.log.ReadCurrentOrders(nil); err != nil {
		t.Error(err)
	}
	entries := slices.Collect(station.store.Entries(0))
	setpoint := entries[slices.IndexFunc(entries, func(entry store.Entry) bool { return entry.Subject == "valve" })]
	requireSuccess(t, station.consumers.Delete(actuatorName))
	if outcome, reason := station.consumers.FindResult(setpoint.ID, station.assessOrder); reason != client.ReasonNoConsumer {
		t.Errorf("without a consumer: outcome %v, reason %q, expected %q", outcome, reason, client.ReasonNoConsumer)
	}
}

// startStationWithCappedWitness returns the station of startPrunedStation with a consumer, and with a witness that has the same disk cap.
func startStationWithCappedWitness(t *testing.T) *testPeer {
	seed, station := startPrunedStation(t)
	seed.Config.Listen, seed.Config.Storage.MaxMiB = seed.listenAddress, 1
	seed.stop()
	seed.start().storeLargeSetpoints("map/", time.Minute, 4)
	station.waitForOrderCount(29)
	station.openValveConsumer()
	return station
}

func TestStationIsNotSynchronizedWhileItsConsumerAwaitsAPrunedSetpoint(t *testing.T) {
	t.Parallel()
	station := startStationWithCappedWitness(t)
	station.waitForStatus("a station that only its consumer's wait keeps unsynchronized", func(client.Status) bool {
		_, _, err := station.consumers.TakeNext(actuatorName, 0)
		requireSuccess(t, err)
		var core peer.Status
		station.Call(func(now time.Duration, p *peer.Peer) { core = p.Status(now) })
		return core.Synchronized && core.UnwrittenCount == 0 && !station.isSynchronized(&core)
	})
}

func TestSetpointThatEveryNeighborHasPrunedIsSkippedAfterATimeout(t *testing.T) {
	t.Parallel()
	station := startStationWithCappedWitness(t)
	var isSkipped bool
	for deadline := time.Now().Add(2 * unavailableTimeout); !isSkipped && time.Now().Before(deadline); time.Sleep(time.Second) {
		_, isFound, err := station.consumers.TakeNext(actuatorName, 0)
		if requireSuccess(t, err); isFound {
			t.Fatal("the seed has not pruned the setpoint")
		}
		isSkipped = hasProblem(station.GetStatus(), client.ProblemCommandSkipped)
	}
	station.waitForStatus("the reported skip", func(status client.Status) bool {
		return isSkipped && status.Synchronized && !hasProblem(status, client.ProblemLogDamaged)
	})
}

// Regression: the timeout also ran while only a neighbor with the same cap was in reach.
func TestPrunedSetpointIsNotSkippedDuringAnOutage(t *testing.T) {
	t.Parallel()
	witness, station := startPrunedStation(t)
	neighbor := enrollPeer(t, 3, witness)
	neighbor.Config.Storage.MaxMiB, neighbor.Config.Pinned = 1, []string{station.listenAddress}
	neighbor.start().waitForOrderCount(25)
	witness.storeLargeSetpoints("map/", time.Minute, 24, station, neighbor)
	station.waitForOrderCount(49)
	neighbor.waitForOrderCount(49)
	neighbor.waitForStatus("the pruning", func(client.Status) bool { return neighbor.isSubjectPruned("valve") })
	witness.Config.Listen = witness.listenAddress
	witness.stop()
	station.openValveConsumer()
	var unavailableDuration time.Duration
	for deadline := time.Now().Add(3 * unavailableTimeout); unavailableDuration < unavailableTimeout*5/4; time.Sleep(time.Second) {
		_, isFound, err := station.consumers.TakeNext(actuatorName, 0)
		requireSuccess(t, err)
		if status := station.GetStatus(); isFound || hasProblem(status, client.ProblemCommandSkipped) || time.Now().After(deadline) {
			t.Fatalf("setpoint found %t, status %+v, expected it to be unavailable and awaited", isFound, status)
		} else if status.CatchUp.UnavailableCount > 0 && !status.Synchronized {
			unavailableDuration += time.Second
		}
	}
	witness.start()
	station.requireValveSetpoint("close")
}

func TestNewStationThatLacksAnOrderWhichItsWitnessHasPrunedIsNotHealthy(t *testing.T) {
	t.Parallel()
	seed, witness := startPrunedStation(t)
	seed.Config.Listen = seed.listenAddress
	seed.stop()
	station := enrollPeer(t, 3, witness).start()
	station.waitForStatus("the problem", func(status client.Status) bool {
		return hasProblem(status, client.ProblemOrdersUnavailable) && !status.Healthy
	})
	station.stop()
	station.Config.Pinned = []string{seed.start().listenAddress}
	station.start().waitForStatus("every order", func(status client.Status) bool { return status.OrderCount == 25 && status.Healthy })
}

func TestTargetedPrunedSetpointIsReportedAsSkippedWithoutAConsumer(t *testing.T) {
	t.Parallel()
	seed, station := startPrunedStation(t)
	setpoint := network.SignOrder(record.Header{Subject: "gate", IssuedAt: credentials.Epoch + 30000, TargetGroups: []string{record.FormatDeviceTarget("device-2")}}, []byte("open"))
	seed.storeOrders(setpoint)
	station.waitForOrderCount(26)
	seed.storeLargeSetpoints("map/", time.Minute, 24, station)
	station.waitForOrderCount(50)
	station.waitForStatus("the pruning", func(client.Status) bool { return station.isSubjectPruned("gate") })
	requireSuccess(t, station.consumers.Delete(actuatorName))
	if outcome, reason := station.consumers.FindResult(setpoint.ID, station.assessOrder); outcome != eligibility.OutcomeSkipped || reason != delivery.ReasonPruned {
		t.Errorf("outcome %v, reason %q, expected a skip with reason %q", outcome, reason, delivery.ReasonPruned)
	}
}

// refetchOverSlowLink shows what follows from that state.
func TestRefetcherLearnsThatAPrunedSetpointIsBeingTransferred(t *testing.T) {
	t.Parallel()
	seed, station := startPrunedStation(t)
	setpoint := newOrder("valve", 30*time.Second, make([]byte, record.MaxPayloadSize))
	seed.storeOrders(setpoint)
	station.waitForOrderCount(26)
	seed.storeLargeSetpoints("map/", time.Minute, 24, station)
	station.waitForOrderCount(50)
	station.waitForStatus("the pruning", func(client.Status) bool {
		entry, _ := station.store.FindEntry(setpoint.ID)
		return entry.State == store.StatePruned
	})
	seed.Config.Listen, seed.Config.Link.UplinkKbit = seed.listenAddress, new(50.0)
	seed.stop()
	seed.start()
	station.openValveConsumer()
	station.waitForStatus("the transfer", func(client.Status) bool {
		_, _, err := station.consumers.TakeNext(actuatorName, 0)
		requireSuccess(t, err)
		station.refetcher.mutex.Lock()
		defer station.refetcher.mutex.Unlock()
		return station.refetcher.requests[setpoint.ID].isTransferring
	})
}
