package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func (f *testFleet) waitForRecovery(p *testPeer) {
	f.t.Helper()
	if !f.RunUntil(2*time.Minute, func() bool { return !p.IsRecovering() }) {
		f.t.Fatalf("peer %d is recovering after 2 minutes", p.getSerial())
	}
	f.settle()
}

func TestPrunedSetpointOfAnEarlierGenerationIsMissingUnlessAbandoned(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"abandoned", "sealed", "adopted"} {
		t.Run(state, func(t *testing.T) {
			f := newTestFleet(t, 1)
			witness := f.addPeer(wiredClass)
			station := f.addPeer(wiredClass)
			first, setpoint, last := f.newDatedOrder("a", 3), f.newDatedOrder("b", 2), f.newDatedOrder("c", 1)
			sealed, expected := []credentials.Order{first, last}, setpoint.Verified.Header().IssuedAt
			for _, order := range []credentials.Order{first, setpoint, last} {
				f.requirePublication(witness, order.File, nil)
			}
			if state == "sealed" {
				sealed = append(sealed, setpoint)
			}
			var rotation *record.File
			f.keys, rotation = f.keys.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed...)}})
			witness.PublishRotation(f.Now(), 0, rotation, chain.RotationOptions{AbandonsOrders: true})
			f.settle()
			if state == "adopted" {
				f.requirePublication(witness, f.keys.Adopt(setpoint.ID), nil)
			}
			if state == "abandoned" {
				expected = 0
			} else {
				witness.orderSet.MarkPruned([]record.OrderID{setpoint.ID})
			}
			f.restart(witness) // This empties its cache.
			f.enrollAnew(station, witness)
			f.waitForRecovery(station)
			setOffline(true, station)
			f.restart(station, witness)
			if issuedAt := station.FindNewestMissingSetpoint(); issuedAt != expected {
				t.Errorf("missing setpoint issued at %d, expected %d", issuedAt, expected)
			}
		})
	}
}

// addWipedGateway returns a recovered gateway whose witness has pruned a setpoint and a later command for targetGroups,
// and a station in the group "valves" that has received both and reaches only that gateway.
func (f *testFleet) addWipedGateway(targetGroups ...string) (gateway, station *testPeer, setpoint credentials.Order) {
	center := f.addPeer(wiredClass)
	gateway = f.addPeer(wiredClass, center)
	station = f.addPeer(wiredClass, gateway)
	device := f.keys.Enroll(record.Certificate{Serial: station.getSerial(), Link: wiredClass, Groups: []string{"valves"}})
	station.config.Certificate, station.config.DeviceKey = device.Certificate, device.Key
	f.restart(station, gateway)
	f.separatePeers([]*testPeer{center}, []*testPeer{station})
	f.settle()
	header := record.Header{Subject: "gate", IssuedAt: credentials.Epoch + f.Now().Milliseconds(), TargetGroups: targetGroups}
	setpoint = f.keys.SignOrder(header, []byte("open"))
	header.IssuedAt, header.OneShot = header.IssuedAt+1, true
	command := f.keys.SignOrder(header, []byte("close"))
	f.Run(time.Second)
	for _, order := range []credentials.Order{setpoint, command, f.newOrder(100)} {
		f.publishAt(order, center)
		f.requireDelivery(order, liveDeadline, station)
	}
	f.Run(5 * time.Minute)
	center.orderSet.MarkPruned([]record.OrderID{setpoint.ID, command.ID})
	f.restart(center) // This empties its cache.
	setOffline(true, station)
	f.restore(gateway, nil, center)
	f.waitForRecovery(gateway)
	setOffline(false, station)
	return gateway, station, setpoint
}

// checkRepublishedSetpoint returns an error unless station knows that an unavailable command follows setpoint.
func (f *testFleet) checkRepublishedSetpoint(setpoint credentials.Order, gateway, station *testPeer) error {
	f.t.Helper()
	f.waitForRecovery(station)
	f.publishAt(setpoint, gateway)
	f.requireDelivery(setpoint, liveDeadline, station)
	if assessment := station.assessOrder(setpoint.ID); assessment.MissingCommand != eligibility.MissingCommandUnavailable {
		return fmt.Errorf("assessment %+v, expected MissingCommandUnavailable", assessment)
	}
	return nil
}

func TestWipedGatewayListsAPrunedCommandForANewStation(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, station, setpoint := f.addWipedGateway()
	f.restore(station, nil)
	f.enrollAnew(station, gateway)
	if err := f.checkRepublishedSetpoint(setpoint, gateway, station); err != nil {
		t.Error(err)
	}
}

func TestWipedGatewayListsAPrunedSetpointForANewStation(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, station, setpoint := f.addWipedGateway()
	f.restore(station, nil)
	f.enrollAnew(station, gateway)
	f.waitForRecovery(station)
	var violation error
	if issuedAt := station.FindNewestMissingSetpoint(); issuedAt != setpoint.Verified.Header().IssuedAt {
		violation = fmt.Errorf("missing setpoint issued at %d, expected %d", issuedAt, setpoint.Verified.Header().IssuedAt)
	}
	knownbug.ExpectFailure(t, "H73", violation)
}

func TestWipedGatewayListsAPrunedCommandOfItsStationsGroup(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, station, setpoint := f.addWipedGateway("valves")
	f.restore(station, nil, gateway)
	knownbug.ExpectFailure(t, "H71", f.checkRepublishedSetpoint(setpoint, gateway, station))
}
