package peer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// reportVirtualTimes runs measure on a fresh seed for each iteration.
func reportVirtualTimes(b *testing.B, measure func(f *testFleet) time.Duration) {
	var durations []time.Duration
	for b.Loop() {
		durations = append(durations, measure(newTestFleet(b, rand.Uint64())))
	}
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	for unit, percent := range map[string]int{"median-s": 50, "p95-s": 95, "worst-s": 100} {
		b.ReportMetric(durations[(len(durations)-1)*percent/100].Seconds(), unit)
	}
}

// addWitnesses returns five connected wired peers that hold history.
func (f *testFleet) addWitnesses(history []credentials.Order) (witnesses []*testPeer) {
	entries := make([]orderset.Entry, len(history))
	for range 5 {
		w := f.addPeer(wiredClass)
		for index, order := range history {
			entries[index], w.stored[order.ID] = orderset.NewEntry(order.Verified), [2][]byte{order.Envelope, order.Payload}
		}
		w.setClock(0)
		w.host.Delay, w.config.Index = 5*time.Millisecond, orderset.NewIndex(entries)
		f.startCore(w, w.config, witnesses)
		witnesses = append(witnesses, w)
	}
	f.settle()
	return witnesses
}

// BenchmarkRecovery measures the virtual time from a start on an empty disk, with 30 days of history.
func BenchmarkRecovery(b *testing.B) {
	history, keys := make([]credentials.Order, 9000), credentials.New(1)
	for index := range history {
		header := record.Header{Subject: fmt.Sprint("gate/", index%997), IssuedAt: credentials.Epoch - int64(index)*288_000, OneShot: index%10 == 0}
		history[index] = keys.SignOrder(header, make([]byte, 512))
	}
	for delay, class := range map[time.Duration]record.LinkClass{45 * time.Millisecond: cellularClass, 300 * time.Millisecond: uhfClass} {
		b.Run(fmt.Sprint(class.DownlinkKbit, "kbit"), func(b *testing.B) {
			reportVirtualTimes(b, func(f *testFleet) time.Duration {
				witnesses, station := f.addWitnesses(history), f.addPeer(class)
				station.host.Delay = delay
				station.setWitnesses(witnesses...)
				f.restore(station, nil)
				start := f.Now()
				f.RunUntil(time.Hour, func() bool { return !station.GetEvidence(f.Now()).IsStartAwaited })
				return f.Now() - start
			})
		})
	}
}

// BenchmarkConfirmation measures the virtual time of a publication at a 4G peer that has no link to a witness.
func BenchmarkConfirmation(b *testing.B) {
	for _, batch := range []struct{ count, size int }{{1, 256}, {50, 256}, {1, 65536}} {
		b.Run(fmt.Sprintf("%dx%dB", batch.count, batch.size), func(b *testing.B) {
			reportVirtualTimes(b, func(f *testFleet) time.Duration {
				witnesses := f.addWitnesses(nil)
				neighbors, publisher := f.addPeers(4, wiredClass, witnesses...), f.addPeer(cellularClass)
				publisher.host.Delay = 45 * time.Millisecond
				publisher.setWitnesses(witnesses...)
				f.restart(publisher, neighbors...)
				f.Run(30 * time.Minute)
				for _, w := range witnesses { // In so small a network they are its neighbors too.
					if l := publisher.endpoint.FindLink(w.getSerial()); l != nil {
						l.Close(link.ReasonFinished)
					}
				}
				start, orders := f.Now(), make([]credentials.Order, batch.count)
				for index := range orders {
					orders[index] = f.newOrder(batch.size)
					f.publishAt(orders[index], publisher)
				}
				f.Run(0)
				publisher.results = nil
				for _, order := range orders {
					publisher.Confirm(f.Now(), 0, record.Hash(order.ID))
				}
				if !f.RunUntil(time.Minute, func() bool {
					return len(publisher.results) == batch.count && len(publisher.ListUnconfirmedOrders()) == 0
				}) {
					b.Fatal("the orders were not confirmed within a minute")
				}
				return f.Now() - start
			})
		})
	}
}
