package peer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// busyFleet has two desks, three witnesses and 27 stations, with a partition or an outage every 5 to 15 s.
type busyFleet struct {
	*testFleet
	random          *rand.Rand
	desks, stations []*testPeer
	// isCutOff is true on one side of the partition.
	isCutOff map[*virtualnet.Host]bool
	orders   []record.OrderID
	// wasKnownAbove has the orders that the desk of a higher command had when it drafted that.
	wasKnownAbove map[record.OrderID]bool
}

func newBusyFleet(b *testing.B, seed uint64) *busyFleet {
	f := &busyFleet{testFleet: newTestFleet(b, seed), random: rand.New(rand.NewPCG(seed, 0)), wasKnownAbove: map[record.OrderID]bool{}}
	witnesses := f.addPeers(3, wiredClass)
	f.desks = f.addPeers(2, wiredClass)
	for range 27 {
		f.stations = append(f.stations, f.addStation(cellularClass))
	}
	for _, p := range f.peers {
		p.setWitnesses(witnesses...)
		f.enrollAnew(p)
	}
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return f.isCutOff[from] == f.isCutOff[to] }
	f.Run(2 * time.Minute)
	return f
}

// publishFrom drafts an order from the log of desk.
func (f *busyFleet) publishFrom(desk *testPeer, subject string, signsPredecessor bool) {
	header := record.Header{Subject: subject, OneShot: f.random.IntN(100) < 35}
	known := desk.ListSubjectOrders(subject, nil, record.Rank{})
	for _, lower := range known {
		if f.wasKnownAbove[lower.ID] = f.wasKnownAbove[lower.ID] || header.OneShot; signsPredecessor {
			header.Predecessor = lower.ID.Prefix()
		}
	}
	order := f.newAgedOrder(header, 0, fmt.Sprint(len(f.orders)), []int{0, 0, 0, 4000}[f.random.IntN(4)])
	f.orders = append(f.orders, order.ID)
	f.publishAt(order, desk)
}

// runLoad publishes about 50 orders a minute on 60 subjects, of which two get a third. The other desk follows one in ten.
func (f *busyFleet) runLoad(duration time.Duration, splitsDesks, signsPredecessor bool) {
	for endsAt, faultAt := f.Now()+duration, f.Now(); f.Now() < endsAt; f.Run(time.Duration(1+f.random.IntN(2200)) * time.Millisecond) {
		if f.Now() >= faultAt {
			f.isCutOff, faultAt = map[*virtualnet.Host]bool{}, f.Now()+time.Duration(5+f.random.IntN(11))*time.Second
			percent := []int{0, 0, 5, 40}[f.random.IntN(4)]
			for _, p := range f.peers {
				f.isCutOff[p.host] = f.random.IntN(100) < percent && (splitsDesks || p != f.desks[0] && p != f.desks[1])
			}
		}
		subject, deskIndex := fmt.Sprint("gate/", f.random.IntN([]int{2, 60, 60}[f.random.IntN(3)])), f.random.IntN(2)
		if f.publishFrom(f.desks[deskIndex], subject, signsPredecessor); f.random.IntN(10) == 0 {
			f.Run(time.Duration(1+f.random.IntN(3000)) * time.Millisecond)
			f.publishFrom(f.desks[1-deskIndex], subject, signsPredecessor)
		}
	}
	f.isCutOff = nil
	f.Run(2 * time.Minute)
}

// BenchmarkOvertakenOrders reports the overtaken deliveries in 1,000, and those of them that the command's desk knew.
// Each iteration has its own seed.
func BenchmarkOvertakenOrders(b *testing.B) {
	for _, splitsDesks := range []bool{false, true} {
		for _, signsPredecessor := range []bool{false, true} {
			b.Run(fmt.Sprintf("split=%t/predecessor=%t", splitsDesks, signsPredecessor), func(b *testing.B) {
				var deliveryCount, overtakenCount, knownCount float64
				for seed := uint64(1); b.Loop(); seed++ {
					f := newBusyFleet(b, seed)
					f.runLoad(10*time.Minute, splitsDesks, signsPredecessor)
					for _, station := range f.stations {
						for _, id := range f.orders {
							_, reason := station.Actuators().GetReceipt(f.Now(), id)
							if deliveryCount++; reason == string(actuator.ReasonOvertaken) {
								overtakenCount, knownCount = overtakenCount+1, knownCount+map[bool]float64{true: 1}[f.wasKnownAbove[id]]
							}
						}
					}
				}
				b.ReportMetric(deliveryCount, "deliveries")
				b.ReportMetric(1000*overtakenCount/deliveryCount, "overtaken/1000")
				b.ReportMetric(1000*knownCount/deliveryCount, "known/1000")
			})
		}
	}
}
