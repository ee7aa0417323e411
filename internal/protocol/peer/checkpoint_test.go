package peer

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// surroundedFleet is a station whose only neighbors are the relays. They are linked to its witnesses, which are full.
type surroundedFleet struct {
	*testFleet
	witnesses, relays []*testPeer
	station           *testPeer
	// suspendedTime is added to the wall clock of the station.
	suspendedTime time.Duration
}

// fullWitness answers queries for addresses, and refuses metered peers as neighbors.
type fullWitness struct{ testInterceptor }

func (fullWitness) ClaimLink(_ time.Duration, l *link.Link) bool {
	if l.Purpose()&overlay.PurposeNeighbor != 0 && l.Certificate().Link.Metered {
		l.Close(link.ReasonFull)
	}
	return !l.IsOpen()
}

func (w fullWitness) FilterOutgoing(_ time.Duration, l *link.Link, message *link.Message) bool {
	return w.filterOutgoing == nil || w.filterOutgoing(l, message)
}

func runSurrounded(t *testing.T, witnessCount int, test func(*testing.T, *surroundedFleet)) {
	runSurroundedAs(t, meteredClass, 0, witnessCount, test)
}

// runSurroundedAs takes the class of the station, which must be metered, and its further one-way delay.
func runSurroundedAs(t *testing.T, class record.LinkClass, extraDelay time.Duration, witnessCount int, test func(*testing.T, *surroundedFleet)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newSurroundedFleet(t, seed, class, extraDelay, witnessCount)
			f.requireCurrent(0, true)
			test(t, f)
		})
	}
}

func newSurroundedFleet(t *testing.T, seed uint64, class record.LinkClass, extraDelay time.Duration, witnessCount int) *surroundedFleet {
	f := &surroundedFleet{testFleet: newTestFleet(t, seed)}
	for range witnessCount {
		w := f.addPeer(wiredClass)
		w.config.Interceptor = fullWitness{testInterceptor{w}}
		w.config.WallClock = func(now time.Duration) int64 { return credentials.Epoch + now.Milliseconds() }
		f.restart(w)
		f.witnesses = append(f.witnesses, w)
	}
	f.relays, f.station = f.addPeers(4, cellularClass, f.witnesses...), f.addPeer(class)
	f.station.host.Delay += extraDelay
	f.station.config.WallClock = func(now time.Duration) int64 { return credentials.Epoch + (now + f.suspendedTime).Milliseconds() }
	for _, w := range f.witnesses {
		f.station.config.Bootstrap = append(f.station.config.Bootstrap, w.host.Address)
	}
	f.restart(f.station, f.relays...)
	f.Run(20 * time.Minute) // The station's search for more neighbors visits the witnesses until it has backed off.
	return f
}

func (f *surroundedFleet) getStatus() checkpoint.Status {
	return f.station.checkpoints.GetStatus(f.Now())
}

func (f *surroundedFleet) requireCurrent(timeout time.Duration, isExpected bool) {
	f.t.Helper()
	if !f.RunUntil(timeout, func() bool { return f.getStatus().IsCurrent == isExpected }) && f.getStatus().IsCurrent != isExpected {
		f.t.Fatalf("status %+v after %v, expected IsCurrent %v", f.getStatus(), timeout, isExpected)
	}
}

func (f *surroundedFleet) requireUnchanged(duration time.Duration, isCurrent bool) {
	f.t.Helper()
	if f.RunUntil(duration, func() bool { return f.getStatus().IsCurrent != isCurrent }) {
		f.t.Fatalf("status %+v at %v, expected IsCurrent to stay %v", f.getStatus(), f.Now(), isCurrent)
	}
}

// blockWitnesses drops the packets between the station and its witnesses.
func (f *surroundedFleet) blockWitnesses() {
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		return from != f.station.host && to != f.station.host ||
			!slices.ContainsFunc(f.witnesses, func(w *testPeer) bool { return w.host == from || w.host == to })
	}
}

// filterRelays applies filter to what the relays send to the station.
func (f *surroundedFleet) filterRelays(filter func(*link.Message) bool) {
	for _, relay := range f.relays {
		relay.filterOutgoing = func(l *link.Link, message *link.Message) bool {
			return l.Certificate().Serial != f.station.getSerial() || filter(message)
		}
	}
}

func hidesOrders(message *link.Message) bool {
	return message.Kind.Protocol() != wire.KindTransfer && message.Kind.Protocol() != wire.KindReconcile
}

func hidesProofs(message *link.Message) bool {
	return message.Kind != checkpoint.KindProof && message.Kind != checkpoint.KindTick
}

// injectProof makes every relay send a proof or a tick to the station, past its filter.
func (f *surroundedFleet) injectProof(kind wire.Kind, body []byte) {
	for _, relay := range f.relays {
		filter := relay.filterOutgoing
		relay.filterOutgoing = nil
		if l := relay.endpoint.FindLink(f.station.getSerial()); l != nil { // The station closes a link that wastes its bytes.
			l.Send(link.Message{Kind: kind, Body: body})
		}
		relay.filterOutgoing = filter
	}
}

func TestSurroundedStationGetsAnOrderFromAWitness(t *testing.T) {
	t.Parallel()
	for name, filter := range map[string]func(*link.Message) bool{
		"silent relays":    func(message *link.Message) bool { return hidesOrders(message) && hidesProofs(message) },
		"censoring relays": hidesOrders,
		"withheld body":    func(message *link.Message) bool { return message.Kind != transfer.KindPiece },
	} {
		t.Run(name, func(t *testing.T) {
			runSurrounded(t, 2, func(_ *testing.T, f *surroundedFleet) {
				f.filterRelays(filter)
				f.requireDelivery(f.publishOrders(1, 4096, f.relays[0])[0], liveDeadline, f.station)
			})
		})
	}
}

func TestOrderOfSurroundedPublisherReachesTheFleet(t *testing.T) {
	t.Parallel()
	class := cellularClass
	class.Metered = true
	runSurroundedAs(t, class, 0, 4, func(t *testing.T, f *surroundedFleet) {
		for _, relay := range f.relays { // They confirm storage, and discard the station's orders.
			relay.filterIncoming = func(l *link.Link, kind wire.Kind, body []byte) bool {
				if l.Certificate().Serial != f.station.getSerial() {
					return true
				}
				confirmStorageFalsely(l, kind, body)
				return hidesOrders(&link.Message{Kind: kind})
			}
		}
		if count := len(f.listLinkedWitnesses()); count > 0 {
			t.Fatalf("the station has links to %d witnesses, expected 0", count)
		}
		start := f.Now()
		f.requireDelivery(f.publishOrders(1, 512, f.station)[0], 5*time.Second, slices.Concat(f.witnesses, f.relays)...)
		t.Logf("the last peer delivered after %v at loss rate %g", f.Now()-start, f.LossRate)
	})
}

func TestSurroundedStationEscapesAfterItsRoundTripHasGrown(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 2, func(_ *testing.T, f *surroundedFleet) {
		f.filterRelays(func(message *link.Message) bool { return hidesOrders(message) && hidesProofs(message) })
		f.station.host.Delay = 3 * time.Second
		f.Run(time.Minute)
		f.requireDelivery(f.publishOrders(1, 128, f.relays[0])[0], 2*time.Minute, f.station)
	})
}

func TestServedStationStaysCurrentWithoutAskingWitnesses(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 2, func(t *testing.T, f *surroundedFleet) {
		before := f.getStatus().Counters
		const burstAuditCount = 8
		// The issue times are out of order, so the station often holds an order that a checkpoint's range covers and its witness lacked.
		var orders []credentials.Order
		for range 60 {
			orders = append(orders, f.newOrder(2000))
			f.requireUnchanged(20*time.Second, true)
		}
		for _, order := range slices.Backward(orders) {
			if err := f.relays[0].orderSet.Accept(f.Now(), orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginPublish}); err != nil {
				t.Fatal(err)
			}
			f.requireUnchanged(time.Second, true)
		}
		if after := f.getStatus().Counters; after.Visits != before.Visits || after.Queries > before.Queries+8+burstAuditCount {
			t.Errorf("the counters went from %+v to %+v in 21 minutes, expected no visit and at most 8 queries besides the audits", before, after)
		}
	})
}

func TestStationWithoutWitnessesSaysSoAndBacksOff(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 2, func(t *testing.T, f *surroundedFleet) {
		if !f.station.Status(f.Now()).Synchronized {
			t.Fatal("the station is not synchronized before the outage")
		}
		before := f.getStatus().Counters
		for _, w := range f.witnesses {
			w.host.Offline = true
		}
		if f.Run(30 * time.Second); f.station.Status(f.Now()).Synchronized {
			t.Fatal("the station is synchronized 30 s after the end of its witnesses")
		}
		f.requireUnchanged(time.Hour, false)
		f.requireDelivery(f.publishOrders(1, 128, f.relays[0])[0], liveDeadline, f.station)
		if after := f.getStatus(); after.Counters.Queries > before.Queries+30 || after.Counters.Visits > before.Visits+3 || after.Age < time.Hour {
			t.Errorf("status %+v after an hour from %+v, expected at most 30 queries and 3 visits", after, before)
		}
		for _, w := range f.witnesses {
			w.host.Offline = false
			f.restart(w)
		}
		f.requireCurrent(2*time.Minute, true)
	})
}

func TestOldProofsDoNotMakeAStationCurrent(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name      string
		delay     time.Duration
		interrupt func(*surroundedFleet)
	}{
		{"delayed", 30 * time.Second, func(*surroundedFleet) {}},
		{"replayed after a restart", 14 * time.Second, func(f *surroundedFleet) {
			f.restart(f.station, f.relays...)
			f.Run(10 * time.Second)
		}},
		{"replayed after a suspension", 14 * time.Second, func(f *surroundedFleet) { f.suspendedTime = time.Hour }},
	} {
		t.Run(test.name, func(t *testing.T) {
			runSurrounded(t, 1, func(t *testing.T, f *surroundedFleet) {
				var recorded []link.Message // ExpiresAt holds the time of the replay
				f.blockWitnesses()
				f.filterRelays(func(message *link.Message) bool {
					if !hidesProofs(message) {
						recorded = append(recorded, link.Message{Kind: message.Kind, Body: message.Body, ExpiresAt: f.Now() + test.delay})
					}
					return hidesProofs(message)
				})
				f.publishOrders(1, 128, f.relays[0])
				f.Run(test.delay)
				test.interrupt(f)
				replayCount := 0
				for range 120 {
					f.requireUnchanged(time.Second, false)
					if replayCount < len(recorded) && f.Now() >= recorded[replayCount].ExpiresAt {
						f.injectProof(recorded[replayCount].Kind, recorded[replayCount].Body)
						replayCount++
					}
				}
				if replayCount == 0 {
					t.Fatal("no proof was replayed")
				}
				f.Filter = nil
				f.requireCurrent(20*time.Minute, true)
			})
		})
	}
}

func TestForgedProofsDoNotMakeAStationCurrent(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 1, func(t *testing.T, f *surroundedFleet) {
		var genuine checkpoint.Proof
		f.filterRelays(func(message *link.Message) bool {
			if message.Kind == checkpoint.KindProof {
				genuine, _ = checkpoint.DecodeProof(message.Body)
			}
			return true
		})
		f.publishOrders(1, 128, f.relays[0])
		if f.Run(20 * time.Second); genuine.Checkpoint == nil {
			t.Fatal("no checkpoint followed the order")
		}
		f.blockWitnesses()
		f.filterRelays(hidesProofs)
		f.requireCurrent(checkpoint.MaxCurrentAge, false)
		for slotCount := 20; slotCount < 30; slotCount++ {
			moved, resigned := *genuine.Checkpoint, *genuine.Checkpoint
			moved.Slot += slotCount
			resigned.Slot += slotCount
			resigned.Sign(f.keys.Chain.NetworkID(), f.relays[0].config.DeviceKey)
			extended := checkpoint.Proof{Checkpoint: genuine.Checkpoint, TickCount: slotCount, Value: genuine.Value}
			for _, proof := range []checkpoint.Proof{{Checkpoint: &moved}, {Checkpoint: &resigned}, extended} {
				f.injectProof(checkpoint.KindProof, proof.Encode())
			}
			f.injectProof(checkpoint.KindTick, extended.GetTick().Encode())
			f.requireUnchanged(checkpoint.SlotDuration, false)
		}
	})
}

func TestWitnessThatHidesAnOrderIsAudited(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 2, func(_ *testing.T, f *surroundedFleet) {
		honest := f.witnesses[1]
		f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
			return from != honest.host && to != honest.host || from == f.station.host || to == f.station.host
		}
		f.LossRate = 0
		f.Run(time.Minute)
		f.requireDelivery(f.publishOrders(1, 128, honest)[0], 90*time.Minute, f.station)
	})
}

func TestWitnessThatInventsOrdersCostsNoLinkAndLittleTraffic(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 4, func(t *testing.T, f *surroundedFleet) {
		index := slices.IndexFunc(f.witnesses, func(w *testPeer) bool { return w.config.Certificate.Name == f.getStatus().WitnessName })
		hostile := f.witnesses[index]
		hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return hidesOrders(message) }
		var links []*link.Link
		for _, relay := range f.relays {
			links = append(links, f.station.endpoint.FindLink(relay.getSerial()))
		}
		before, staleCount := f.getStatus().Counters, 0
		for second := range 600 {
			if second%4 == 0 {
				hostile.orderSet.Index().Insert(orderset.Entry{ID: record.OrderID{1, byte(second), byte(second >> 8)}})
			}
			if f.Run(time.Second); !f.getStatus().IsCurrent {
				staleCount++
			}
		}
		f.requireDelivery(f.publishOrders(1, 128, f.relays[0])[0], liveDeadline, f.station)
		if slices.ContainsFunc(links, func(l *link.Link) bool { return !l.IsOpen() }) {
			t.Error("the station has closed a link to a relay")
		}
		if after := f.getStatus().Counters; staleCount > 0 || after.Visits > before.Visits+20 {
			t.Errorf("not current for %d s, counters from %+v to %+v; expected 0 s and at most 20 visits", staleCount, before, after)
		}
	})
}

func TestPrunedOrderAtTheWitnessDoesNotKeepAStationStale(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 1, func(_ *testing.T, f *surroundedFleet) {
		entry := orderset.NewEntry(f.newOrder(128).Verified)
		entry.Pruned = true
		f.Run(time.Second)
		f.witnesses[0].orderSet.Index().Insert(entry)
		f.publishOrders(1, 128, f.witnesses[0])
		f.Run(2 * time.Minute)
		f.publishOrders(1, 128, f.witnesses[0])
		f.requireUnchanged(5*time.Minute, true)
		f.filterRelays(hidesOrders)
		f.blockWitnesses()
		f.publishOrders(1, 128, f.witnesses[0])
		f.requireCurrent(liveDeadline, false)
	})
}

func TestAnotherDeviceAtTheAddressOfAWitness(t *testing.T) {
	t.Parallel()
	for _, isPinned := range []bool{false, true} {
		t.Run(fmt.Sprint("pinned ", isPinned), func(t *testing.T) {
			runSurrounded(t, 1, func(_ *testing.T, f *surroundedFleet) {
				w := f.witnesses[0]
				if isPinned {
					f.station.config.WitnessPins = []record.DeviceFingerprint{w.config.Certificate.ComputeFingerprint()}
					clear(f.station.states)
					f.restart(f.station, f.relays...)
					f.requireCurrent(liveDeadline, true)
					clear(f.station.states)
				}
				other := f.keys.NewDevice(100, wiredClass)
				w.config.Certificate, w.config.DeviceKey = other.Certificate, other.Key
				f.restart(w)
				f.restart(f.station, f.relays...)
				f.requireUnchanged(70*time.Minute, false)
				f.station.config.WitnessPins = []record.DeviceFingerprint{other.Certificate.ComputeFingerprint()}
				f.restart(f.station, f.relays...)
				f.requireCurrent(liveDeadline, true)
			})
		})
	}
}

func TestWitnessThatHasMovedIsRecognizedByItsKeys(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 1, func(_ *testing.T, f *surroundedFleet) {
		w := f.witnesses[0]
		w.host.Offline, w.host.Node = true, f.relays[0]
		w.host = f.AddHost()
		w.host.Node, w.config.Interceptor = w, testInterceptor{w}
		f.restart(f.station, f.relays...)
		f.requireUnchanged(time.Minute, false)
		w.config.Bootstrap = []netip.AddrPort{f.station.host.Address}
		f.restart(w)
		f.requireCurrent(liveDeadline, true)
	})
}

func TestSignalQueriesAreNotAmplifiedAndAreRationed(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	w := f.addPeer(wiredClass)
	f.addPeer(wiredClass, w)
	f.settle()
	f.publishOrders(2*checkpoint.MaxPrefixCount, 128, w)
	victim := netip.MustParseAddrPort("192.0.2.1:9")
	measureReply := func(kind wire.Kind, size int) (replySize int) {
		var effects Effects
		w.checkpoints.HandleSignal(f.Now(), victim, kind, bytes.Repeat([]byte{1}, size))
		w.pending.moveTo(&effects)
		for _, packet := range effects.Packets {
			const signalHeaderSize = 10
			replySize += len(packet.Data) - signalHeaderSize
		}
		return replySize
	}
	for kind, size := range map[wire.Kind]int{checkpoint.KindQuery: checkpoint.QuerySize, checkpoint.KindCertificateQuery: checkpoint.CertificateQuerySize} {
		if full, short := measureReply(kind, size), measureReply(kind, size-1); full < ed25519.SignatureSize || full > size || short != 0 {
			t.Errorf("kind %#x: replies of %d and %d bytes to %d and %d bytes", kind, full, short, size, size-1)
		}
	}
	byteCount := 0
	for range 1000 {
		f.Run(10 * time.Millisecond)
		for range 50 {
			byteCount += measureReply(checkpoint.KindQuery, checkpoint.QuerySize)
		}
	}
	if limit := link.ConvertKbit(wiredClass.UplinkKbit).ComputeBytesIn(time.Second); byteCount > limit || byteCount == 0 {
		t.Errorf("%d bytes of replies in 10 s, expected 1 to %d", byteCount, limit)
	}
}
