package peer

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/record"
)

func TestReturningStationNeverActsOnSupersededOrder(t *testing.T) {
	t.Parallel()
	for _, closeSize := range []int{0, 65536} {
		for _, class := range []record.LinkClass{cellularClass, meteredClass, uhfClass} {
			for _, isRestarted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d bytes at %v kbit, restart %t", closeSize, class.DownlinkKbit, isRestarted), func(t *testing.T) {
					for seed := range uint64(5) {
						f := newTestFleet(t, seed)
						relays := f.addRelays(0)
						station := f.addStation(class, relays...)
						f.settle()
						station.host.Offline = true
						open, closing := f.newAction("open", 0), f.newAction("close", closeSize)
						f.publishAt(open, relays...)
						f.Run(time.Second)
						f.publishAt(closing, relays...)
						if f.Run(3 * time.Second); isRestarted {
							f.restart(station, relays...)
						}
						station.host.Offline = false
						f.requireDelivery(closing, 5*time.Minute, station)
						f.requireDelivery(open, 2*time.Minute, station)
						f.settle()
						f.requireActions(station, "close")
					}
				})
			}
		}
	}
}

func TestVerifiedHeaderSupersedesAcrossRestartAndIsReportedWhenOverdue(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	current, stale := f.addPeer(wiredClass), f.addPeer(wiredClass)
	station := f.addStation(narrowbandClass, current)
	f.settle()
	open, closing := f.newAction("open", 0), f.newAction("close", 65536)
	f.publishAt(open, stale)
	f.publishAt(closing, current)
	f.Run(5 * time.Second)
	current.host.Offline = true
	f.restart(station, stale)
	f.requireDelivery(open, liveDeadline, station)
	f.settle()
	f.requireActions(station)
	if overdue := station.Status(f.Now()).OverdueOrders; !slices.Equal(overdue, []record.OrderID{closing.ID}) || !station.successors.IsOverdue(f.Now(), closing.ID) {
		t.Errorf("overdue orders %v, assessment %+v, expected %s in both", overdue, station.assessOrder(open.ID), closing.ID)
	}
	f.publishAt(closing, stale)
	f.requireDelivery(closing, 2*time.Minute, station)
	f.requireActions(station, "close")
	if overdue := station.Status(f.Now()).OverdueOrders; len(overdue) > 0 {
		t.Errorf("overdue orders %v, expected none", overdue)
	}
}

func TestUnsealedSuccessorSupersedesOnlyOnceItIsAdopted(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		f := newTestFleet(t, 1)
		holder, sealer := f.addPeer(wiredClass), f.addPeer(wiredClass)
		open, closing := f.newAction("open", 0), f.newAction("close", 0)
		f.publishAt(open, holder, sealer)
		f.publishAt(closing, holder)
		f.settle()
		f.rotateAt(sealer, open)
		f.restart(holder, sealer)
		f.settle()
		station := f.addStation(cellularClass, holder)
		if isWiped { // Only the witness knows the successor, and only the other peer delivers.
			holder.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.OrderPrefix == 0 }
			station.setWitnesses(holder)
			f.restore(station, nil, sealer)
		}
		f.requireDelivery(open, 2*time.Minute, station)
		f.settle()
		// The lost disk may have run the successor, so its fence withholds the sealed order.
		f.requireActions(station, map[bool][]string{false: {"open"}}[isWiped]...)
		holder.filterOutgoing = nil
		f.requirePublication(sealer, f.keys.Adopt(closing.ID), nil)
		f.requireDelivery(closing, 2*time.Minute, station)
		f.requireActions(station, map[bool][]string{false: {"open", "close"}, true: {"close again"}}[isWiped]...)
	}
}

func TestInventedSuccessorDelaysOnlyTheCopiesOfItsSender(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays := f.addRelays(0)
		station := f.addStation(cellularClass, relays...)
		f.settle()
		relays[0].filterOutgoing = func(l *link.Link, message *link.Message) bool {
			if message.OrderPrefix != 0 && l.Certificate().Serial == station.getSerial() {
				wrapper := append(binary.BigEndian.AppendUint64([]byte{1}, f.random.Uint64()), byte(message.Kind))
				message.Kind, message.Body = successor.KindSuperseded, append(wrapper, message.Body...)
			}
			return true
		}
		order := f.newAction("close", 4096)
		f.publishAt(order, relays[0])
		f.requireDelivery(order, 5*time.Second, station)
		f.requireActions(station, "close")
	}
}

func TestSupersededOrderDoesNotWaitForANewerSuccessor(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 600} { // The larger envelope has two parts.
		f := newTestFleet(t, 1)
		relay := f.addPeer(wiredClass)
		station := f.addStation(uhfClass, relay)
		f.settle()
		open, half, closing := f.newAction("open", size), f.newAction("half", size), f.newAction("close", size)
		relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			return message.OrderPrefix != closing.ID.Prefix() && message.Kind != successor.KindHeader
		}
		station.host.Offline = true
		f.publishAt(open, relay)
		f.publishAt(half, relay)
		f.publishAt(closing, relay)
		f.Run(3 * time.Second)
		station.host.Offline = false
		f.requireDelivery(open, liveDeadline, station)
		if f.Run(liveDeadline); station.OrderSet().Contains(half.ID) {
			t.Errorf("size %d: the station holds order %s, expected it to wait for its successor", size, half.ID)
		}
		f.requireActions(station)
		relay.filterOutgoing = nil
		f.requireDelivery(closing, 5*time.Minute, station)
		f.requireDelivery(half, 5*time.Minute, station)
		f.requireActions(station, "close")
	}
}

// Regression: an order that was published here superseded nothing while its write waited for the comparison of chains.
func TestPublicationSupersedesBeforeItsWrite(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	station, open := f.addPeer(cellularClass, relays...), f.newAction("open", 0)
	f.publishAt(open, relays...)
	f.requireDelivery(open, liveDeadline, station)
	f.restart(station, relays...)
	successor := f.newAction("close", 0)
	f.publishAt(successor, station)
	station.actuator = new(testActuator)
	if station.Flush(f.Now()); station.orderSet.IsDurable(successor.ID) {
		t.Fatal("the successor was written during the comparison of chains")
	}
	f.requireActions(station)
	f.requireDelivery(successor, liveDeadline, station)
	f.requireActions(station, "close")

	last := f.newAction("stop", 0)
	f.publishAt(last, station)
	if pending, _ := station.FindSuccessor(f.Now(), successor.ID); pending != last.ID || station.orderSet.IsDurable(last.ID) {
		t.Errorf("pending successor %s, durable %t, expected %s and false", pending, station.orderSet.IsDurable(last.ID), last.ID)
	}
}

// Each piece of a superseded body used to allow one request, for an envelope at the highest priority.
func TestNamingOneSuccessorOftenAllowsFewHeaderRequests(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relay := f.addPeer(wiredClass)
	station := f.addStation(cellularClass, relay)
	f.settle()
	open, closing := f.newAction("open", 0), f.newAction("close", 0)
	f.publishAt(open, relay)
	f.requireDelivery(open, liveDeadline, station)
	f.publishAt(closing, relay)
	f.requireDelivery(closing, liveDeadline, station)
	headerCount := 0
	relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == successor.KindHeader {
			headerCount++
		}
		return true
	}
	request := link.Message{Kind: successor.KindHeaderRequest, Body: binary.BigEndian.AppendUint64(nil, closing.ID.Prefix())}
	for range 50 {
		relay.buildWrapper(relay.endpoint.FindLink(station.getSerial()), transfer.KindEnvelope, open.ID.Prefix())
		station.endpoint.FindLink(relay.getSerial()).Send(request)
	}
	if f.Run(time.Minute); headerCount == 0 || headerCount > 4 {
		t.Errorf("header count %d, expected 1 to 4", headerCount)
	}
}
