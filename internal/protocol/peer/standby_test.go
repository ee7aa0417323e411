package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

var slowStationClass = record.LinkClass{UplinkKbit: 20, DownlinkKbit: 25, MTU: 1280, NAT: true, Metered: true}

// runSlowSurrounded surrounds an NB-IoT station with a round trip of 3 s, which has four witnesses.
func runSlowSurrounded(t *testing.T, test func(*testing.T, *surroundedFleet)) {
	runSurroundedAs(t, slowStationClass, 1500*time.Millisecond, 4, func(t *testing.T, f *surroundedFleet) {
		if count := len(f.listLinkedWitnesses()); count != 2 {
			t.Fatalf("the station has links to %d witnesses, expected 2", count)
		}
		test(t, f)
	})
}

func (f *surroundedFleet) listLinkedWitnesses() []*testPeer {
	return slices.DeleteFunc(slices.Clone(f.witnesses), func(w *testPeer) bool {
		l := f.station.endpoint.FindLink(w.getSerial())
		return l == nil || !f.station.checkpoints.IsBusy(f.Now(), l)
	})
}

func hidesOrdersAndProofs(message *link.Message) bool {
	return hidesOrders(message) && hidesProofs(message)
}

func TestSlowStationOutlastsNeighborsThatTurnWithAnOrder(t *testing.T) {
	t.Parallel()
	for name, witnessFilter := range map[string]func(*link.Link, *link.Message) bool{
		"honest witnesses":    nil,
		"one silent witness":  func(*link.Link, *link.Message) bool { return false },
		"one that only names": func(_ *link.Link, message *link.Message) bool { return hidesOrders(message) },
	} {
		t.Run(name, func(t *testing.T) {
			runSlowSurrounded(t, func(_ *testing.T, f *surroundedFleet) {
				f.listLinkedWitnesses()[0].filterOutgoing = witnessFilter
				for range 8 {
					f.filterRelays(hidesOrdersAndProofs)
					f.requireDelivery(f.publishOrders(1, 512, f.relays[0])[0], liveDeadline, f.station)
					f.filterRelays(func(*link.Message) bool { return true })
					f.Run(3 * time.Minute)
				}
			})
		})
	}
}

func TestServedSlowStationFetchesNothingFromItsWitnesses(t *testing.T) {
	t.Parallel()
	runSlowSurrounded(t, func(t *testing.T, f *surroundedFleet) {
		counts, linked := map[wire.Kind]int{}, f.listLinkedWitnesses()
		for _, w := range f.witnesses {
			w.filterOutgoing = func(l *link.Link, message *link.Message) bool {
				if l.Certificate().Serial == f.station.getSerial() {
					counts[message.Kind]++
				}
				return true
			}
		}
		const orderCount = 10
		f.LossRate = 0
		for range orderCount {
			f.requireDelivery(f.publishOrders(1, 2000, f.relays[0])[0], liveDeadline, f.station)
		}
		f.Run(time.Hour)
		if dataCount := counts[transfer.KindEnvelope] + counts[transfer.KindPiece]; dataCount > 0 || counts[checkpoint.KindNotice] != 2*orderCount {
			t.Errorf("%d messages with order data and %d notices, expected 0 and %d", dataCount, counts[checkpoint.KindNotice], 2*orderCount)
		}
		for _, w := range linked {
			if l := f.station.endpoint.FindLink(w.getSerial()); l == nil || l.OpenedAt() > f.Now()-time.Hour {
				t.Errorf("the link to witness %d has not lasted for an hour", w.getSerial())
			}
		}
	})
}

func (f *surroundedFleet) requireStandbyReplacement(timeout time.Duration) {
	for _, w := range f.listLinkedWitnesses() {
		w.host.Offline = true
	}
	f.publishOrders(1, 128, f.relays[0])
	if !f.RunUntil(timeout, func() bool {
		linked := f.listLinkedWitnesses()
		return len(linked) == 2 && !linked[0].host.Offline && !linked[1].host.Offline
	}) {
		f.t.Errorf("the station has no links to the two remaining witnesses after %v", timeout)
	}
}

func TestSlowStationReplacesDeadStandbyWitnessesAfterAnOrder(t *testing.T) {
	t.Parallel()
	runSlowSurrounded(t, func(_ *testing.T, f *surroundedFleet) { f.requireStandbyReplacement(2 * time.Minute) })
}

// A hub that has just started refuses while it underestimates its uplink.
func TestSlowStationAsksAgainAfterTheRefusalOfAHub(t *testing.T) {
	t.Parallel()
	runSlowSurrounded(t, func(_ *testing.T, f *surroundedFleet) {
		for _, w := range f.witnesses {
			w.filterIncoming = func(l *link.Link, kind wire.Kind, _ []byte) bool {
				if kind != checkpoint.KindStandby || l.Certificate().Serial != f.station.getSerial() {
					return true
				}
				w.filterIncoming = nil
				l.Send(link.Message{Kind: checkpoint.KindStandbyRefusal})
				return false
			}
		}
		f.requireStandbyReplacement(6 * time.Minute)
	})
}

func TestFastStationKeepsStandbyLinksOnlyWhileItIsExposed(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 4, func(t *testing.T, f *surroundedFleet) {
		f.filterRelays(hidesOrders)
		for _, w := range f.witnesses { // The station's search for addresses must not bring an order in time.
			w.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind.Protocol() != wire.KindReconcile }
		}
		for range 10 {
			f.requireDelivery(f.publishOrders(1, 128, f.relays[0])[0], liveDeadline, f.station)
			if f.Run(time.Minute); len(f.listLinkedWitnesses()) < 2 {
				t.Fatalf("links to %d witnesses a minute after a withheld order, expected 2", len(f.listLinkedWitnesses()))
			}
		}
		if !f.RunUntil(3*time.Minute, func() bool { return len(f.listLinkedWitnesses()) == 0 }) {
			t.Error("the station still has a link to a witness 4 minutes after the last withheld order")
		}
	})
}

func TestBurstRevealsWhatNeighborsAndOneWitnessCensor(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 2, func(_ *testing.T, f *surroundedFleet) {
		honest := f.witnesses[1]
		honest.filterOutgoing = func(l *link.Link, _ *link.Message) bool { return l.Certificate().Serial == f.station.getSerial() }
		censored := f.publishOrders(1, 128, honest)[0]
		f.publishOrders(3, 128, f.relays[0])
		f.requireDelivery(censored, liveDeadline, f.station)
	})
}

func TestStandbyWitnessCannotStartAComparisonOrAFetch(t *testing.T) {
	t.Parallel()
	runSlowSurrounded(t, func(t *testing.T, f *surroundedFleet) {
		hostile, replyCount := f.listLinkedWitnesses()[0], 0
		f.station.filterOutgoing = func(l *link.Link, message *link.Message) bool {
			if l.Certificate().Serial == hostile.getSerial() && (message.Kind == reconcile.KindQuery || message.Kind == transfer.KindRequest) {
				replyCount++
			}
			return true
		}
		l := hostile.endpoint.FindLink(f.station.getSerial())
		digest := reconcile.Digest{Stage: reconcile.StageReply, Fingerprint: 1, Until: credentials.Epoch, Count: 5000}
		l.Send(link.Message{Kind: reconcile.KindDigest, Body: digest.Encode()})
		l.Send(link.Message{Kind: transfer.KindOffer, Body: transfer.Offer{Prefix: 1}.Encode()})
		if f.Run(time.Minute); replyCount > 0 {
			t.Errorf("%d queries and requests to the witness, expected 0", replyCount)
		}
	})
}

func TestStandbyWitnessThatNamesInventedOrdersIsReplaced(t *testing.T) {
	t.Parallel()
	runSlowSurrounded(t, func(t *testing.T, f *surroundedFleet) {
		hostile := f.listLinkedWitnesses()[0]
		for prefix := range uint64(100) {
			if l := hostile.endpoint.FindLink(f.station.getSerial()); l != nil {
				l.Send(link.Message{Kind: checkpoint.KindNotice, Body: transfer.Offer{Prefix: 1 + prefix, Age: 14 * time.Second}.Encode()})
			}
			if f.Run(5 * time.Second); prefix >= 30 && slices.Contains(f.listLinkedWitnesses(), hostile) {
				t.Fatalf("the witness is a standby after %d invented orders, expected at most 30", prefix)
			}
		}
		if count := len(f.listLinkedWitnesses()); count != 2 {
			t.Errorf("links to %d witnesses, expected 2", count)
		}
	})
}

func TestStationRetriesSlowlyWhileReturnedWitnessesAreOverloaded(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 2, func(t *testing.T, f *surroundedFleet) {
		for _, w := range f.witnesses {
			w.host.Offline = true
		}
		f.Run(time.Minute)
		f.blockWitnesses()
		for _, w := range f.witnesses {
			w.host.Offline = false
			f.restart(w)
		}
		before := f.getStatus().Counters
		f.Run(time.Minute)
		if after := f.getStatus().Counters; after.Queries > before.Queries+16 || after.Visits > before.Visits+1 {
			t.Errorf("counters from %+v to %+v in a minute, expected at most 16 queries and 1 visit", before, after)
		}
		f.Filter = nil
		f.requireCurrent(2*time.Minute, true)
	})
}

func TestBodyThatNoNeighborServesComesFromAWitness(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 4, func(_ *testing.T, f *surroundedFleet) {
		f.LossRate = 0
		f.filterRelays(func(message *link.Message) bool { return message.Kind != transfer.KindPiece })
		for range 4 {
			f.requireDelivery(f.publishOrders(1, 8192, f.relays[0])[0], 10*time.Second, f.station)
			f.Run(5 * time.Minute)
		}
	})
}

func TestFirstVisitBecomesAStandbyLinkWithoutAHandshake(t *testing.T) {
	t.Parallel()
	runSlowSurrounded(t, func(t *testing.T, f *surroundedFleet) {
		blockRelays := func(from, to *virtualnet.Host, _ []byte) bool {
			return to != f.station.host || !slices.ContainsFunc(f.relays, func(relay *testPeer) bool { return relay.host == from })
		}
		publishBurst := func(count int) (orders []credentials.Order) {
			for range count {
				orders = append(orders, f.publishOrders(1, 128, f.relays[0])...)
				f.Run(3 * time.Second)
			}
			return orders
		}
		old := f.station // A new station has no saved addresses, so it asks its witnesses for pushes.
		f.station = f.addPeer(old.config.Certificate.Link)
		f.station.host.Delay, f.station.config.Bootstrap = old.host.Delay, old.config.Bootstrap
		f.LossRate, f.Filter = 0, blockRelays
		f.restart(f.station, f.relays...)
		publishBurst(10)
		visits := slices.DeleteFunc(slices.Collect(f.station.endpoint.Links()), f.station.overlay.IsNeighbor)
		f.Filter = nil
		f.RunUntil(time.Minute, func() bool { return f.station.overlay.NeighborCount() >= len(f.relays) })
		f.Filter = blockRelays
		f.requireDelivery(publishBurst(10)[0], 0, f.station)
		if publishBurst(6); !slices.ContainsFunc(visits, f.station.checkpoints.IsWorkingStandby) {
			t.Errorf("none of %d first visits is a standby link, expected at least one", len(visits))
		}
	})
}

// An order that nobody serves keeps every proof unsatisfied, as a long backlog does.
func TestNoticesCountWhileAProofStaysUnsatisfied(t *testing.T) {
	t.Parallel()
	runSlowSurrounded(t, func(_ *testing.T, f *surroundedFleet) {
		unserved := f.newOrder(128)
		for _, w := range f.witnesses {
			w.filterOutgoing = func(l *link.Link, message *link.Message) bool {
				return l.Certificate().Serial != f.station.getSerial() || message.OrderPrefix != unserved.ID.Prefix()
			}
		}
		f.LossRate = 0
		f.filterRelays(hidesOrders)
		f.publishAt(unserved, f.relays[0])
		const interval = 2 * time.Second
		var orders []credentials.Order
		for index := range 80 {
			if dueIndex := index - int(liveDeadline/interval); dueIndex >= 0 {
				f.requireDelivery(orders[dueIndex], 0, f.station)
			}
			orders = append(orders, f.publishOrders(1, 128, f.relays[0])...)
			f.Run(interval)
		}
	})
}

// Regression: on a long path, the queries and handshakes of an escape took longer than the deadline.
func TestFastStationKeepsStandbyLinksOnlyOnALongPath(t *testing.T) {
	t.Parallel()
	class := record.LinkClass{UplinkKbit: 200, DownlinkKbit: 1000, MTU: 1280, NAT: true, Metered: true}
	for delay, expectedCount := range map[time.Duration]int{300 * time.Millisecond: 0, 1200 * time.Millisecond: 2} {
		t.Run(delay.String(), func(t *testing.T) {
			runSurroundedAs(t, class, delay, 4, func(t *testing.T, f *surroundedFleet) {
				if count := len(f.listLinkedWitnesses()); count != expectedCount {
					t.Errorf("the station has links to %d witnesses, expected %d", count, expectedCount)
				}
			})
		})
	}
}
