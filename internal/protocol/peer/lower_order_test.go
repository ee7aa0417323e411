package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

var (
	gateSetpoint = record.Header{Subject: "gate"}
	gateCommand  = record.Header{Subject: "gate", OneShot: true}
)

// publishInTurn publishes an order with each of texts, a second apart. Those that start with "set" are setpoints.
func (f *testFleet) publishInTurn(publisher *testPeer, size int, texts ...string) (orders []credentials.Order) {
	for _, text := range texts {
		header := gateCommand
		if text[:3] == "set" {
			header = gateSetpoint
		}
		orders = append(orders, f.newAgedOrder(header, 0, text, size))
		f.publishAt(orders[len(orders)-1], publisher)
		f.Run(time.Second)
	}
	return orders
}

// A catch-up brings the newest order first.
func TestCommandsWaitForTheirLowerOrdersAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{cellularClass, meteredClass, narrowbandClass} {
		for _, outage := range []time.Duration{0, 10 * time.Minute} {
			t.Run(fmt.Sprint(class.DownlinkKbit, " kbit, ", outage), func(t *testing.T) {
				for seed := range uint64(5) {
					f := newTestFleet(t, seed)
					f.hasUniqueSubjects = true
					relays := f.addRelays(0)
					station := f.addStation(class, relays...)
					f.settle()
					setOffline(true, station)
					f.publishInTurn(relays[0], 0, "set 1", "dose 1", "set 2", "dose 2")
					f.publishOrders(int(outage/(10*time.Second)), 100, relays[1])
					f.publishInTurn(relays[1], 0, "dose 3", "dose 4", "dose 5", "dose 6")
					f.Run(outage)
					setOffline(false, station)
					f.Run(3 * time.Minute)
					f.requireActions(station, "set 2", "dose 2", "dose 3", "dose 4", "dose 5", "dose 6")
				}
			})
		}
	}
}

func TestLiveCommandFetchesTheLowerOrderWhoseOffersWereLost(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 5000} {
		f := newTestFleet(t, 1)
		relay := f.addPeer(wiredClass)
		station := f.addStation(cellularClass, relay)
		station.ignoresCheckpoints = true
		f.settle()
		relay.filterOutgoing = func(*link.Link, *link.Message) bool { return false }
		f.publishInTurn(relay, size, "set 40")
		relay.filterOutgoing = nil
		f.publishInTurn(relay, size, "add 10")
		f.Run(decision.LowerOrderTimeout / 2)
		f.requireActions(station, "set 40", "add 10")
	}
}

func TestInventedLowerOrderDelaysACommandOnlyUntilItsSenderIsFoundOut(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	relay := f.addPeer(wiredClass)
	station := f.addStation(cellularClass, relay)
	f.settle()
	relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == transfer.KindEnvelope {
			wrapper := append(binary.BigEndian.AppendUint64([]byte{33}, f.random.Uint64()), byte(message.Kind))
			message.Kind, message.Body, message.OrderPrefix = successor.KindSuperseded, append(wrapper, message.Body...), 0
		}
		return true
	}
	command := f.publishInTurn(relay, 0, "dose 1")[0]
	f.requireDelivery(command, 0, station)
	f.requireActions(station)
	f.Run(decision.LowerOrderTimeout)
	f.requireActions(station, "dose 1")
	f.Run(2 * time.Minute)
	f.publishInTurn(relay, 0, "dose 2")
	f.requireActions(station, "dose 1", "dose 2")
}

// The body takes over 10 s, during which the sender of the name fails to serve it and its other offers.
func TestInventedLowerOrderAddsNoWaitAfterALongBody(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	relay := f.addPeer(wiredClass)
	liar := f.addPeer(wiredClass, relay)
	station := f.addStation(narrowbandClass, relay, liar)
	f.settle()
	liar.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == transfer.KindOffer {
			wrapper := []byte{3 * 33}
			for range 3 {
				wrapper = binary.BigEndian.AppendUint64(wrapper, f.random.Uint64())
			}
			wrapper = append(wrapper, byte(message.Kind))
			message.Kind, message.Body, message.RebuildBody = successor.KindSuperseded, append(wrapper, message.Body...), nil
		}
		return message.Kind != transfer.KindPiece
	}
	command := f.publishInTurn(relay, 64000, "dose 1")[0]
	f.requireDelivery(command, 2*time.Minute, station)
	f.Run(time.Second)
	var violation error
	if len(station.actuator.actions) == 0 {
		violation = errors.New("the command is still held 1 s after its body")
	}
	knownbug.ExpectFailure(t, "K53", violation)
	f.Run(decision.LowerOrderTimeout)
	f.requireActions(station, "dose 1")
}

func TestTombstoneSupersedesAMissedCommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newTestFleet(t, seed)
		relays := f.addRelays(0)
		station := f.addStation(cellularClass, relays...)
		f.settle()
		setOffline(true, station)
		orders := f.publishInTurn(relays[0], 0, "dose")
		// The version outranks the command, although the drafting clock is slow.
		header := record.Header{Subject: "gate", Tombstone: true, Version: orders[0].Verified.Header().IssuedAt + 1}
		orders = append(orders, f.newAgedOrder(header, time.Hour, "", 0))
		f.publishAt(orders[1], relays[0])
		f.Run(3 * time.Second)
		setOffline(false, station)
		f.requireDeliveries(orders, time.Minute, station)
		f.settle()
		f.requireActions(station)
	}
}

func TestHeaderOfACommandOutlastsARestart(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station, command := f.addPeer(cellularClass), f.newAgedOrder(gateCommand, 0, "dose", 5000)
	station.verifyHeader(t, command)
	f.Run(time.Second)
	f.restart(station)
	if orders := station.ListSubjectOrders("gate", nil, record.Rank{}); len(orders) != 1 || orders[0].ID != command.ID || orders[0].IsComplete {
		t.Fatalf("orders %+v, expected the header of %s", orders, command.ID)
	}
	f.requirePublications(station, command)
	if _, isSaved := station.journal[successor.JournalPrefix+command.ID.String()]; isSaved {
		t.Error("the header stays in the journal after its order has reached the log")
	}
}

func TestLateLowerOrderDoesNotEndTheWaitOfLaterCommands(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	relay := f.addPeer(wiredClass)
	station := f.addStation(cellularClass, relay)
	station.ignoresCheckpoints = true
	f.settle()
	publishWithDelay := func(delay time.Duration, lowerText, higherText string) {
		lower := f.newAgedOrder(gateCommand, 0, lowerText, 0)
		relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.OrderPrefix != lower.ID.Prefix() }
		f.publishAt(lower, relay)
		f.Run(time.Second)
		f.publishInTurn(relay, 0, higherText)
		f.Run(delay)
		relay.filterOutgoing = nil
		f.publishAt(lower, station)
		f.Run(5 * time.Minute)
	}
	publishWithDelay(90*time.Second, "dose 1", "dose 2")
	publishWithDelay(3*time.Second, "dose 3", "dose 4")
	f.requireActions(station, "dose 2", "dose 3", "dose 4")
}

// The station gets the command's envelope before the rotation whose keys have signed it, and the lower command a second after that.
func TestCommandThatPrecedesItsRotationWaitsForItsLowerOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	relay := f.addPeer(wiredClass)
	station := f.addStation(cellularClass, relay)
	f.settle()
	var delayed []func()
	var lowerPrefix uint64
	isChainDelayed, isLowerDropped := true, false
	relay.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		if isChainDelayed && message.Kind.Protocol() == wire.KindChain {
			copied := *message
			delayed = append(delayed, func() { l.Send(copied) })
			return false
		}
		return !isLowerDropped || message.Key != lowerPrefix
	}
	f.rotateAt(relay)
	lower := f.newAgedOrder(gateCommand, 0, "dose 1", 0)
	lowerPrefix, isLowerDropped = lower.ID.Prefix(), true
	f.publishAt(lower, relay)
	f.Run(100 * time.Millisecond)
	command := f.publishInTurn(relay, 0, "dose 2")[0]
	isChainDelayed = false
	for _, send := range delayed {
		send()
	}
	f.requireDelivery(command, liveDeadline, station)
	f.Run(time.Second)
	f.requireActions(station)
	f.publishAt(lower, station)
	f.Run(time.Second)
	f.requireActions(station, "dose 1", "dose 2")
}
