package peer

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func (f *cellFleet) requireNoLinkMessages(kinds ...wire.Kind) {
	f.t.Helper()
	for _, kind := range kinds {
		if count := f.linkMessageCounts[kind]; count > 0 {
			f.t.Errorf("the stations got %d messages of kind %#x on links, expected 0", count, kind)
		}
	}
}

func TestCellGetsOrdersOfEverySizeByEncryptedBroadcast(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 1, 1, 6)
	for _, size := range []int{32, 128, record.MaxInlinePayloadSize, record.MaxInlinePayloadSize + 1, record.MaxPayloadSize} {
		order := f.publishOrder(size)
		f.requireDelivery(order, liveDeadline, f.stations...)
		if slices.ContainsFunc(f.broadcasts, func(packet []byte) bool { return bytes.Contains(packet, order.Payload[:16]) }) {
			t.Errorf("a payload of %d bytes was broadcast in the clear", size)
		}
	}
	if largest := slices.MaxFunc(f.broadcasts, func(a, b []byte) int { return len(a) - len(b) }); len(largest) > 548 {
		t.Errorf("a broadcast has %d bytes, limit 548", len(largest))
	}
	f.requireNoLinkMessages(transfer.KindOffer, transfer.KindEnvelope, transfer.KindPiece)
}

func TestCellStationKeepsOneLinkAndContactsOnlyWitnesses(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 2, 1, 3)
	for range 3 { // The base and the witnesses know their addresses.
		relay := f.addPeer(wiredClass)
		relay.config.Bootstrap = listAddresses(f.witnesses)
		f.restart(relay)
	}
	allowed := listAddresses(slices.Concat(f.witnesses, f.bases))
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		if from.Group.IsValid() && !slices.Contains(allowed, to.Address) || to.Group.IsValid() && !slices.Contains(allowed, from.Address) {
			t.Fatalf("packet from %v to %v, expected only the base and the witnesses to reach a station", from.Address, to.Address)
		}
		return true
	}
	f.restart(f.stations[0])
	f.Run(10 * time.Minute)
	f.requireServed(time.Minute, f.bases[0], f.stations...)
	for _, station := range f.stations {
		if links := slices.Collect(station.endpoint.Links()); len(links) != 1 || !station.HasNeighbors() {
			t.Errorf("station %d has %d links, expected 1, which is a neighbor", station.getSerial(), len(links))
		}
	}
}

func TestCellRepairsBlocksThatAStationHasNeverHeardOf(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 3, 1, 6)
	f.isLost = func(*testPeer, []byte) bool { return true }
	orders := []credentials.Order{f.publishOrder(100), f.publishOrder(900), f.publishOrder(5000)}
	f.Run(8 * time.Second)
	f.isLost = nil
	for _, order := range orders {
		f.requireDelivery(order, liveDeadline/2, f.stations...)
	}
	if count := f.bases[0].Status(f.Now()).Cell.Counters.RepairRequests; count == 0 || count > uint64(3*len(f.stations)) {
		t.Errorf("the base got %d repair requests, expected 1 to %d", count, 3*len(f.stations))
	}
	f.requireNoLinkMessages(transfer.KindEnvelope, transfer.KindPiece)
}

func TestCellStationRefusesBroadcastsThatItsBaseHasNotSigned(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 4, 1, 2)
	victim, insider, base := f.stations[0], f.stations[1], f.bases[0]
	f.LossRate = 0
	f.Run(5 * time.Second)
	base.host.Offline = true
	f.Run(time.Second)
	order, before := f.newOrder(50), victim.Status(f.Now()).Cell.Counters
	f.injectBlock(victim, insider, encodeOrderItem(order.Verified.Encode()))
	replayed := f.broadcasts[len(f.broadcasts)-1]
	victim.HandlePacket(f.Now(), base.host.Address, slices.Clone(replayed))
	for index := 1; index < len(replayed); index++ {
		tampered := slices.Clone(replayed)
		tampered[index] ^= 0x40
		victim.HandlePacket(f.Now(), base.host.Address, tampered)
	}
	f.Run(time.Second)
	after := victim.Status(f.Now()).Cell.Counters
	if refusedCount := int(after.RefusedBroadcasts - before.RefusedBroadcasts); after.Broadcasts != before.Broadcasts || refusedCount != len(replayed)+1 {
		t.Fatalf("counters %+v after %+v, expected %d more refusals and no other change", after, before, len(replayed)+1)
	}
	// The same block is valid with the base's signature, so the forgeries have not displaced it.
	f.injectBlock(victim, base, encodeOrderItem(order.Verified.Encode()))
	f.requireDelivery(order, time.Second, victim)
}

func TestCellStationBansABaseThatBroadcastsAForgedOrder(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 5, 2, 1)
	station, forged := f.stations[0], slices.Clone(f.newOrder(50).Verified.Encode())
	forged[len(forged)-10] ^= 1
	f.bases[1].host.Offline = true
	f.Run(5 * time.Second)
	f.injectBlock(station, f.bases[0], encodeOrderItem(forged))
	f.bases[1].host.Offline = false
	f.requireServed(2*time.Minute, f.bases[1], station)
	if len(station.deliveries) > 0 || !slices.Equal(station.banned, []uint32{f.bases[0].getSerial()}) {
		t.Errorf("deliveries %v and bans %v, expected none and the first base", station.deliveries, station.banned)
	}
}

func TestExcludedStationCannotDecryptLaterBroadcasts(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"revoked", "revoked after it has left", "retired"} {
		f := newCellFleet(t, 6, 1, 3)
		stolen, honest := f.stations[0], f.stations[1:]
		if variant == "revoked after it has left" {
			stolen.Shutdown(f.Now())
			f.LossRate = 0
			f.Run(100 * time.Millisecond)
			stolen.host.Offline, f.LossRate = true, 0.2
		}
		exclusion := f.keys.Revoke(stolen.config.Certificate.DeviceKey)
		if variant == "retired" {
			var issued []*record.Certificate
			for _, p := range slices.Concat(f.witnesses, f.bases, honest) {
				issued = append(issued, p.config.Certificate)
			}
			f.keys, exclusion = f.keys.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true, Draft: record.RotationDraft{IssuedCertificates: issued}})
		}
		f.requirePublication(f.witnesses[0], exclusion, nil)
		f.broadcasts = nil
		order := f.publishOrder(100)
		f.requireDelivery(order, liveDeadline, honest...)
		f.settle()
		countCopies := func(station *testPeer) (count int) {
			for _, packet := range f.broadcasts {
				if bytes.Contains(decryptBroadcast(f.cellKeys[station], packet), order.Payload[:16]) {
					count++
				}
			}
			return count
		}
		if countCopies(stolen) > 0 || len(stolen.deliveries) > 0 || countCopies(honest[0]) == 0 {
			t.Errorf("%s: the excluded key opens %d copies of the order and an honest one %d, expected 0 and some; deliveries %v",
				variant, countCopies(stolen), countCopies(honest[0]), stolen.deliveries)
		}
	}
}

func TestCellGetsARotationByBroadcast(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 7, 1, 5)
	sealed := f.publishOrder(100)
	f.requireDelivery(sealed, liveDeadline, f.stations...)
	f.rotateAt(f.witnesses[0], sealed)
	f.requireDelivery(f.publishOrder(100), liveDeadline/2, f.stations...)
	f.requireServed(time.Minute, f.bases[0], f.stations...)
	f.requireNoLinkMessages(chain.KindRotations, transfer.KindChainPart, transfer.KindEnvelope)
}

func TestRestartedCellSharesOneReplay(t *testing.T) {
	t.Parallel()
	const orderCount, payloadSize = 40, 400
	f := newCellFleet(t, 8, 1, 8)
	var orders []credentials.Order
	for _, station := range f.stations {
		station.host.Offline = true
	}
	for range orderCount {
		orders = append(orders, f.publishOrder(payloadSize))
		f.Run(time.Second)
	}
	f.settle()
	sentBytes := f.bases[0].Status(f.Now()).Cell.Counters.BroadcastBytes
	for _, station := range f.stations {
		station.host.Offline = false
		f.restart(station)
	}
	for _, order := range orders {
		f.requireDelivery(order, 2*time.Minute, f.stations...)
	}
	f.requireServed(time.Minute, f.bases[0], f.stations...)
	f.requireNoLinkMessages(transfer.KindEnvelope)
	unicastBytes := uint64(len(f.stations) * orderCount * len(orders[0].Verified.Encode()))
	if sentBytes = f.bases[0].Status(f.Now()).Cell.Counters.BroadcastBytes - sentBytes; sentBytes > unicastBytes*2/3 {
		t.Errorf("the replay took %d bytes, expected far fewer than the %d of one lossless copy for each station", sentBytes, unicastBytes)
	}
}

func TestCellStationFetchesAnOrderThatPrecedesItsNewest(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 9, 1, 2)
	station, signedEarly := f.stations[0], f.newOrder(100)
	f.Run(time.Second)
	f.requireDelivery(f.publishOrder(100), liveDeadline, station)
	station.host.Offline = true
	f.requirePublication(f.witnesses[0], signedEarly.File, nil)
	f.settle()
	station.host.Offline = false
	f.restart(station)
	f.requireDelivery(signedEarly, time.Minute, station)
}

// publishUnheard makes station lose the block of order, and drops its repair requests until the result is set.
func (f *cellFleet) publishUnheard(station *testPeer, order credentials.Order) (isRepairAllowed *bool) {
	isRepairAllowed = new(bool)
	station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		return message.Kind != cell.KindRepair || *isRepairAllowed
	}
	f.LossRate, f.isLost = 0, func(*testPeer, []byte) bool { return true }
	f.requirePublication(f.witnesses[0], order.File, nil)
	f.Run(time.Second)
	f.isLost = nil
	return isRepairAllowed
}

func TestCellStationRunsNoSupersededOrderFromARepair(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 10, 1, 1)
	station, older, newer := f.stations[0], f.newAction("open", 20), f.newAction("close", 20)
	isRepairAllowed := f.publishUnheard(station, newer)
	f.requirePublication(f.witnesses[0], older.File, nil)
	f.Run(5 * time.Second)
	f.requireActions(station)
	*isRepairAllowed = true
	f.requireDelivery(older, liveDeadline, station)
	f.Run(time.Second)
	f.requireActions(station, "close")
}

func TestCellCommandWaitsForTheRepairOfALowerOne(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 11, 1, 1)
	station := f.stations[0]
	f.runUntilConfirmed(time.Minute, station)
	isRepairAllowed := f.publishUnheard(station, f.newCommand(0))
	f.requirePublication(f.witnesses[0], f.newCommand(0).File, nil)
	f.Run(7 * time.Second)
	*isRepairAllowed = true
	f.Run(liveDeadline)
	f.requireActions(station, "sound", "sound")
}

func TestSecondBaseTakesOver(t *testing.T) {
	t.Parallel()
	faults := map[string]func(base *testPeer){
		"killed": func(base *testPeer) { base.host.Offline = true },
		"cut off": func(base *testPeer) {
			base.filterIncoming = func(l *link.Link, _ wire.Kind, _ []byte) bool { return cell.IsCellLink(l) }
		},
	}
	for name, causeFault := range faults {
		f := newCellFleet(t, 12, 2, 4)
		order := f.newOrder(100)
		causeFault(f.bases[0])
		f.requirePublication(f.witnesses[0], order.File, nil)
		f.requireDelivery(order, 2*time.Minute, f.stations...)
		f.requireServed(2*time.Minute, f.bases[1], f.stations...)
		f.requireDelivery(f.publishOrder(100), liveDeadline, f.stations...)
		if state := f.bases[1].Status(f.Now()).Cell.State; state != cell.StateBroadcasting {
			t.Errorf("%s: the second base is %s, expected %s", name, state, cell.StateBroadcasting)
		}
	}
}

func TestBaseThatKeepsClosingItsLinksLosesItsStations(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 18, 2, 2)
	base := f.bases[0]
	base.filterIncoming = func(l *link.Link, _ wire.Kind, _ []byte) bool { return cell.IsCellLink(l) }
	order := f.publishOrder(100)
	for range 12 { // Each welcome would renew the trust.
		for l := range base.endpoint.Links() {
			if cell.IsCellLink(l) && f.stations[0].endpoint.FindLink(f.bases[1].getSerial()) == nil {
				l.Close(link.ReasonEvicted)
			}
		}
		f.Run(18 * time.Second)
	}
	f.requireDelivery(order, 0, f.stations[0])
}

func TestSplitCellMergesAtItsFirstBase(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 19, 2, 3)
	f.isLost = func(station *testPeer, packet []byte) bool {
		return station != f.stations[0] && decryptBroadcast(f.cellKeys[f.stations[0]], packet) != nil
	}
	f.requireServed(3*time.Minute, f.bases[1], f.stations[1:]...)
	f.Run(3 * time.Minute) // No message of the joins is pending then.
	f.requireServed(time.Minute, f.bases[0], f.stations[0])
	f.isLost = nil
	// The second base gets no notice of the departure of one station.
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		return from != f.stations[1].host || to != f.bases[1].host
	}
	f.requireServed(3*time.Minute, f.bases[0], f.stations...)
	f.Filter = nil
	f.Run(2 * time.Minute)
	if status := f.bases[1].Status(f.Now()).Cell; status.State != cell.StateStandby {
		t.Errorf("the second base has %+v, expected the state %s", status, cell.StateStandby)
	}
}

// restartAsCensor makes the first base pass on proofs and all orders but hidden.
func (f *cellFleet) restartAsCensor(hidden record.OrderID) {
	base := f.bases[0]
	base.config.IsBroadcastSuppressed = func(id record.OrderID) bool { return id == hidden }
	base.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		return !cell.IsCellLink(l) || message.Kind != transfer.KindEnvelope
	}
	for _, standby := range f.bases[1:] {
		standby.host.Offline = true
	}
	f.restart(base)
	f.Run(time.Minute)
	f.requireServed(3*time.Minute, base, f.stations...)
	for _, standby := range f.bases[1:] {
		standby.host.Offline = false
	}
	f.settle()
}

func TestCellStationsNoticeAWithheldOrderAndGetItElsewhere(t *testing.T) {
	t.Parallel()
	for baseCount := 1; baseCount <= 2; baseCount++ {
		f := newCellFleet(t, 13, baseCount, 3)
		hidden := f.keys.NewOrder("hidden", credentials.Epoch+f.Now().Milliseconds(), []byte("close"))
		f.restartAsCensor(hidden.ID)
		f.requirePublication(f.witnesses[0], hidden.File, nil)
		for range 6 { // Further orders must not extend the trust.
			f.publishOrder(100)
			f.Run(5 * time.Second)
		}
		f.Run(2 * time.Second)
		for _, station := range f.stations {
			if status := station.Status(f.Now()); status.Checkpoint.IsCurrent || status.Cell.State != cell.StateUnserved {
				t.Errorf("%d bases: station %d has %+v and is %s, expected not current and unserved", baseCount, station.getSerial(), status.Checkpoint, status.Cell.State)
			}
		}
		f.requireDelivery(hidden, 2*time.Minute, f.stations...)
		f.requireServed(2*time.Minute, f.bases[baseCount-1], f.stations...)
	}
}

func TestCellStationsStayWithTheirBaseWhileNoWitnessRuns(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 14, 2, 3)
	for _, w := range f.witnesses {
		w.host.Offline = true
	}
	f.Run(10 * time.Minute)
	order := f.newOrder(100)
	f.bases[0].Publish(f.Now(), 1, order.File)
	f.requireDelivery(order, liveDeadline, f.stations...)
	for _, station := range f.stations {
		if status := station.Status(f.Now()); status.Checkpoint.IsCurrent || status.Cell.Counters.Joins != 1 {
			t.Errorf("station %d has %+v and %+v, expected not current and one join", station.getSerial(), status.Checkpoint, status.Cell)
		}
	}
}

func TestProofOfTheBaseItselfDoesNotServeAStation(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 15, 1, 1)
	station, base := f.stations[0], f.bases[0]
	station.config.Bootstrap = append(station.config.Bootstrap, base.host.Address)
	f.restart(station)
	f.requireServed(2*time.Minute, base, station)
	f.Run(20 * time.Minute) // It has an anchor at each witness then.
	for _, w := range f.witnesses {
		w.host.Offline = true
	}
	f.Run(time.Minute)
	f.LossRate = 0
	f.Run(5 * time.Second)
	key, previous := f.cellKeys[station], f.broadcasts[len(f.broadcasts)-1]
	answer := base.checkpoints.BuildAnswer(f.Now())
	reader := wire.NewReader(answer[8:])
	reader.Uvarint()
	beacon := slices.Concat(decryptBroadcast(key, previous)[:8], []byte{byte(wire.KindCheckpoint + 1)}, reader.Rest())
	before := station.Status(f.Now()).Cell.Counters.Broadcasts
	station.HandlePacket(f.Now(), base.host.Address, f.sealBroadcast(key, base, previous, beacon))
	f.Run(100 * time.Millisecond)
	if status := station.Status(f.Now()).Cell; status.State != cell.StateUnserved || status.Counters.Broadcasts == before {
		t.Errorf("status %+v, expected one more broadcast and the state %s", status, cell.StateUnserved)
	}
}

func TestDeviceThatDoesNotHearTheChannelGetsNoKey(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 16, 1, 1)
	remote := f.addCellStation()
	remote.host.Group = netip.AddrPort{}
	// It pretends to have heard a broadcast.
	f.RunUntil(time.Minute, func() bool { return remote.endpoint.FindLink(f.bases[0].getSerial()) != nil })
	remote.sendTo(f.bases[0], link.Message{Kind: cell.KindJoin, Body: make([]byte, 10)})
	f.Run(3 * time.Minute)
	if _, hasKey := f.cellKeys[remote]; hasKey || f.bases[0].Status(f.Now()).Cell.StationCount != 1 {
		t.Errorf("the device has the key: %t; base %+v, expected one station", hasKey, f.bases[0].Status(f.Now()).Cell)
	}
}

func TestCellStationPublishesThroughItsBaseWithoutWitnesses(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 17, 1, 3)
	for _, w := range f.witnesses {
		w.host.Offline = true
	}
	order := f.newOrder(2000)
	f.stations[0].Publish(f.Now(), 1, order.File)
	f.requireDelivery(order, liveDeadline, f.stations...)
}

func TestStationWhoseOnlyWitnessIsItsBaseIsRefused(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	base, station := f.addPeer(wiredClass), f.addPeer(cellClass)
	config := station.config
	config.Bootstrap, config.Cell.Bases = []netip.AddrPort{base.host.Address}, []netip.AddrPort{base.host.Address}
	if _, err := New(f.Now(), config); err == nil {
		t.Error("New accepted a station whose only bootstrap peer is its base")
	}
}

// FuzzCellBroadcast gives a station a frame and a block that its base has signed, and gives both ends the messages of their link.
func FuzzCellBroadcast(f *testing.F) {
	envelope := credentials.New(1).NewOrder("gate", credentials.Epoch, []byte("close")).Verified.Encode()
	f.Add([]byte{1, 0, 0, 0, 9, 3, 50, 1, 0x82, 0, 0, 1}, encodeOrderItem(envelope))
	f.Add([]byte{0, 0, 0, 2, 0, 1, 3, 0, 0, 1, 2, 3}, slices.Concat([]byte{3, 1}, make([]byte, 8), []byte{0}, wire.AppendLengthPrefixed(nil, envelope)))
	f.Add([]byte{0, 0, 0, 0, 1}, slices.Concat([]byte{0x20}, make([]byte, 8), []byte{1, 0}))
	f.Fuzz(func(t *testing.T, frame, block []byte) {
		fleet := newCellFleet(t, 1, 1, 1)
		station, base := fleet.stations[0], fleet.bases[0]
		fleet.publishOrder(100)
		fleet.Run(5 * time.Second)
		for kind := cell.KindJoin; kind <= cell.KindRepair; kind++ {
			_ = (*linkHandler)(base.Peer).HandleMessage(fleet.Now(), base.endpoint.FindLink(station.getSerial()), kind, frame)
		}
		fleet.Run(5 * time.Second)
		fleet.injectBlock(station, base, block)
		previous := fleet.broadcasts[len(fleet.broadcasts)-1]
		previous = fleet.sealBroadcast(fleet.cellKeys[station], base, previous, nil)
		station.HandlePacket(fleet.Now(), base.host.Address, fleet.sealBroadcast(fleet.cellKeys[station], base, previous, frame))
		if l := station.cell.station.GetLink(fleet.Now()); l != nil {
			_ = (*linkHandler)(station.Peer).HandleMessage(fleet.Now(), l, cell.KindWelcome, block)
		}
		fleet.Run(time.Minute)
		if len(station.deliveries) > 2 { // Only the seed's order is valid.
			t.Errorf("deliveries %v, expected at most 2", station.deliveries)
		}
	})
}
