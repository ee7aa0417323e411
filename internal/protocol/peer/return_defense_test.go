package peer

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// suspendedNode is a stopped process, whose socket keeps its packets.
type suspendedNode struct {
	senders   []netip.AddrPort
	datagrams [][]byte
}

func (s *suspendedNode) HandlePacket(_ time.Duration, from netip.AddrPort, datagram []byte) {
	s.senders, s.datagrams = append(s.senders, from), append(s.datagrams, bytes.Clone(datagram))
}
func (*suspendedNode) HandleTimer(time.Duration)         {}
func (*suspendedNode) Flush(time.Duration) time.Duration { return wire.Never }

// suspend stops p, and returns the function that resumes it.
func (f *testFleet) suspend(p *testPeer) (resume func()) {
	node := &suspendedNode{}
	p.host.Node = node
	return func() {
		p.host.Node = p
		for index, datagram := range node.datagrams {
			p.HandlePacket(f.Now(), node.senders[index], datagram)
		}
	}
}

// Regression: a relay that resumes offers nothing to a single-copy peer for a second, and sends it no digest either.
func TestResumedGatewayServesItsSpur(t *testing.T) {
	t.Parallel()
	for _, isLocal := range []bool{false, true} {
		t.Run(fmt.Sprint("published at the gateway ", isLocal), func(t *testing.T) {
			for seed := range uint64(10) {
				f := newTestFleet(t, seed)
				relays := f.addRelays(1)
				spur := f.addPeer(uhfClass, relays[0])
				f.settle()
				f.Run(time.Duration(seed) * 3 * time.Second)
				resume := f.suspend(relays[0])
				f.Run(15 * time.Second)
				resume()
				publisher := relays[1]
				if isLocal {
					publisher = relays[0]
				}
				order, start := f.publishNewOrder(publisher), f.Now()
				f.RunUntil(10*time.Minute, func() bool { return spur.orderSet.IsDurable(order.ID) })
				if elapsed := f.Now() - start; elapsed > liveDeadline {
					t.Errorf("seed %d: delivery took %v, expected at most %v", seed, elapsed, liveDeadline)
				}
			}
		})
	}
}

// A metered leaf rations the relays that have better sources, also if they ask at live priority.
func TestRelayCannotMakeLeafUploadOldBodies(t *testing.T) {
	t.Parallel()
	requireBoundedUpload(t, cellularClass, false, 1, 100<<10)
}

func TestSlowNeighborCannotMakeLeafUploadOldBodies(t *testing.T) {
	t.Parallel()
	class := narrowbandClass
	class.DownlinkKbit = 99
	var violation error
	if sentBytes := requireBoundedUpload(t, class, true, 1, 3*32*record.MaxPayloadSize); sentBytes > 100<<10 {
		violation = fmt.Errorf("the metered leaf sent %d bytes in 21 minutes, expected at most %d", sentBytes, 100<<10)
	}
	knownbug.ExpectFailure(t, "K74", violation)
}

func TestSubscribedRelayCannotMakeLeafUploadOldBodies(t *testing.T) {
	t.Parallel()
	var violation error
	if sentBytes := requireBoundedUpload(t, cellularClass, true, 1, 3*32*record.MaxPayloadSize); sentBytes > 100<<10 {
		violation = fmt.Errorf("the metered leaf sent %d bytes in 21 minutes, expected at most %d", sentBytes, 100<<10)
	}
	knownbug.ExpectFailure(t, "N4", violation)
}

// A relay that subscribes may have no other path, so only its quota limits it.
func TestSubscribedRelayDrawsOnlyItsQuotaFromALeaf(t *testing.T) {
	t.Parallel()
	requireBoundedUpload(t, cellularClass, true, 5, 3*32*record.MaxPayloadSize) // Refills, losses and headers double the quota.
}

// Each catch-up is served, since a station that keeps losing its disk sends the same packets as a hostile one.
func TestMeteredLeafNamesTheNeighborThatKeepsFetchingItsLog(t *testing.T) {
	t.Parallel()
	slowClass := narrowbandClass
	slowClass.DownlinkKbit = 99
	for _, clientClass := range []record.LinkClass{cellularClass, slowClass} {
		f := newTestFleet(t, 1)
		relays, class := f.addRelays(0), meteredClass
		class.NAT = false
		leaf := f.addPeer(class, relays...)
		f.settle()
		const orderCount = 16
		for range orderCount {
			order := f.newOrder(64 << 10)
			f.publishAt(order, relays[0])
			f.requireDelivery(order, time.Minute, leaf)
		}
		client := f.addPeer(clientClass, leaf)
		for catchUpCount := 1; catchUpCount <= 4; catchUpCount++ {
			if f.Run(time.Hour); client.orderSet.Count() != orderCount {
				t.Fatalf("catch-up %d: %d orders, expected %d", catchUpCount, client.orderSet.Count(), orderCount)
			}
			if clients := leaf.Status(f.Now()).ExcessiveClients; catchUpCount <= 2 && len(clients) > 0 {
				t.Errorf("catch-up %d: excessive clients %+v, expected none", catchUpCount, clients)
			}
			setOffline(true, client)
			f.Run(time.Hour)
			setOffline(catchUpCount == 4, client)
			f.restore(client, nil, leaf)
		}
		if clients := leaf.Status(f.Now()).ExcessiveClients; len(clients) != 1 || clients[0].Name != client.config.Certificate.Name {
			t.Errorf("excessive clients %+v, expected %q", clients, client.config.Certificate.Name)
		}
		if clients := leaf.transfer.ListExcessiveClients(f.Now() + 24*time.Hour); len(clients) > 0 {
			t.Errorf("excessive clients %+v a day later, expected none", clients)
		}
	}
}

// requireBoundedUpload lets a peer of hostileClass request all 32 old bodies of a metered leaf 2*roundCount times in 21 minutes,
// and returns the bytes that the leaf has sent.
func requireBoundedUpload(t *testing.T, hostileClass record.LinkClass, isSubscribed bool, roundCount, maxBytes int) int {
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	class := meteredClass
	class.NAT = false
	leaf := f.addPeer(class, relays...)
	f.settle()
	var orders []credentials.Order
	for range 32 {
		orders = append(orders, f.newOrder(64<<10))
		f.publishAt(orders[len(orders)-1], relays[0])
		f.requireDelivery(orders[len(orders)-1], time.Minute, leaf)
	}
	f.Run(11 * time.Minute)
	hostile := f.addPeer(hostileClass, leaf)
	hostile.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind.Protocol() != wire.KindReconcile && kind.Protocol() != wire.KindTransfer
	}
	hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		return isSubscribed || message.Kind != transfer.KindSubscription
	}
	f.settle()
	sentBytes := leaf.host.SentBytes
	for _, order := range slices.Repeat(orders, roundCount) {
		for _, limit := range []int{100, 255} {
			if l := hostile.endpoint.FindLink(leaf.getSerial()); l != nil {
				l.Send(newPieceRequest(order, 0, limit))
			}
			f.Run(20 * time.Second / time.Duration(roundCount))
		}
	}
	count := leaf.host.SentBytes - sentBytes
	if count > maxBytes {
		t.Errorf("the metered leaf sent %d bytes in 21 minutes, expected at most %d", count, maxBytes)
	}
	return count
}

// Regression: a partner that has restarted reports the orders on its disk as no older than its start, so it does not
// contradict one hostile partner that reports an old command as new.
func TestOneHostilePartnerCannotRepeatOldCommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays := f.addRelays(0)
		station := f.addPeer(cellularClass, relays...)
		f.settle()
		command := f.newCommand(0)
		f.publishAt(command, relays[0])
		f.requireDelivery(command, liveDeadline, append(relays, station)...)
		f.Run(time.Hour)
		relays[2].filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == starts.KindAnswer {
				answer, _ := starts.DecodeAnswer(message.Body)
				if answer.Token != nil {
					answer.Token.Later = nil
				}
				message.Body = answer.Encode()
			}
			return true
		}
		setOffline(true, relays...)
		f.restore(station, nil, relays...)
		f.Run(2 * time.Second)
		relays[0].setClock(0)
		relays[1].setClock(0)
		f.restart(relays[0])
		f.restart(relays[1], relays[0])
		setOffline(false, relays...)
		station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != transfer.KindEnvelope }
		f.RunUntil(time.Minute, func() bool { return station.Status(f.Now()).NeighborCount == len(relays) })
		station.filterIncoming = nil
		f.requireEndOfRecovery(10*time.Minute, station)
		f.requireBacklog(command, station)
	}
}

// Live priority is a client's claim.
func TestOldBodiesAreNotServedAsLiveOnes(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relay := f.addPeer(wiredClass)
	var orders []credentials.Order
	for range 32 {
		orders = append(orders, f.newOrder(64<<10))
		order := orders[len(orders)-1]
		if err := relay.orderSet.Accept(f.Now(), orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginLive}); err != nil {
			t.Fatal(err)
		}
	}
	f.Run(24 * time.Hour)
	f.publishNewOrder(relay)
	client := f.addPeer(wiredClass, relay)
	ignoreOrders(client)
	f.settle()
	counts := map[link.Priority]int{}
	relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == transfer.KindPiece {
			counts[message.Priority]++
		}
		return true
	}
	for _, order := range orders {
		client.sendTo(relay, newPieceRequest(order, 0, 255))
		f.Run(time.Second)
	}
	if len(counts) != 1 || counts[link.PriorityCatchUp] == 0 {
		t.Errorf("pieces of day-old bodies by priority: %v, expected only catch-up", counts)
	}
}

// One of two honest partners gets a new command by reconciliation. Its report must not cancel the other's.
func TestPartnerThatLostThePushDoesNotMakeNewCommandBacklog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays, station := f.addRelays(200), f.addPeer(uhfClass)
		f.restore(station, nil, relays[:2]...)
		f.Run(30 * time.Second)
		relays[1].filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool { return !isOfferOrPush(kind, body) }
		station.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool { return !isOfferOrPush(kind, body) }
		command := f.newCommand(0)
		f.publishAt(command, relays[0])
		f.requireDelivery(command, time.Minute, relays[1])
		station.filterIncoming = nil
		pushEnvelope(relays[0], station, command.Envelope)
		f.requireEndOfRecovery(20*time.Minute, station)
		if station.isBacklog(command.ID) {
			t.Errorf("seed %d: a command from 30 s after the start is backlog, expected a live order", seed)
		}
	}
}

// A partner that was suspended gets an old command from its socket's queue, long after the station's start.
func TestResumedPartnerDoesNotMakeOldCommandLive(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		relays, station := f.addRelays(3), f.addPeer(cellularClass)
		resume := f.suspend(relays[1])
		command := f.newCommand(0)
		f.publishAt(command, relays[0])
		f.Run(20 * time.Second)
		f.restore(station, nil, relays[1])
		f.Run(5 * time.Second)
		resume()
		f.requireEndOfRecovery(5*time.Minute, station)
		f.requireBacklog(command, station)
	}
}
