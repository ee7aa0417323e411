package peer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// busyFleet has two desks, three witnesses and 27 stations, and changes its partition every 5 to 45 s.
type busyFleet struct {
	*testFleet
	random          *rand.Rand
	desks, stations []*testPeer
	// isCutOff is true on one side of the partition.
	isCutOff map[*virtualnet.Host]bool
	orders   []busyOrder
}

// busyOrder has its index in busyFleet.orders as its payload. known has the orders of its subject that its desk had.
type busyOrder struct {
	id      record.OrderID
	subject string
	known   []KnownOrder
}

func newBusyFleet(b *testing.B, seed uint64) *busyFleet {
	f := &busyFleet{testFleet: newTestFleet(b, seed), random: rand.New(rand.NewPCG(seed, 0))}
	witnesses := f.addPeers(3, wiredClass)
	f.desks = f.addPeers(2, wiredClass)
	for index := range 27 {
		f.stations = append(f.stations, f.addStation(cellularClass))
		f.setGroups(f.stations[index], []string{fmt.Sprint("zone", index%3)})
	}
	for _, p := range f.peers {
		p.setWitnesses(witnesses...)
		f.enrollAnew(p)
	}
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return f.isCutOff[from] == f.isCutOff[to] }
	f.Run(2 * time.Minute)
	return f
}

// publishFrom drafts an order from the log of desk. About half of the subjects target one zone.
func (f *busyFleet) publishFrom(desk *testPeer, subject string, signsPredecessor bool) {
	header := record.Header{Subject: subject, OneShot: f.random.IntN(100) < 35}
	if zone := int(subject[len(subject)-1]) % 6; zone < 3 {
		header.TargetGroups = []string{fmt.Sprint("zone", zone)}
	}
	known := desk.ListSubjectOrders(subject, header.TargetGroups, record.Rank{})
	if len(known) > 0 && signsPredecessor {
		header.Predecessor = known[len(known)-1].ID.Prefix()
	}
	order := f.newAgedOrder(header, 0, fmt.Sprint(len(f.orders)), []int{0, 0, 0, 4000, 20_000}[f.random.IntN(5)])
	f.orders = append(f.orders, busyOrder{order.ID, subject, known})
	f.publishAt(order, desk)
}

// runLoad publishes about 50 orders a minute on 60 subjects, of which two get a third. The other desk follows one in ten.
func (f *busyFleet) runLoad(duration time.Duration, splitsDesks, signsPredecessor bool) {
	for endsAt, faultAt := f.Now()+duration, f.Now(); f.Now() < endsAt; f.Run(time.Duration(1+f.random.IntN(2200)) * time.Millisecond) {
		if f.Now() >= faultAt {
			f.isCutOff, faultAt = map[*virtualnet.Host]bool{}, f.Now()+time.Duration(5+f.random.IntN(41))*time.Second
			percent := []int{0, 0, 5, 40, 60}[f.random.IntN(5)]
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

// wasKnown reports whether the desk of the command that has overtaken an order at station had that order.
func (f *busyFleet) wasKnown(station *testPeer, orderIndex int) bool {
	for _, action := range station.actuator.actions {
		if index, _ := strconv.Atoi(action); index > orderIndex && f.orders[index].subject == f.orders[orderIndex].subject {
			return slices.ContainsFunc(f.orders[index].known, func(known KnownOrder) bool { return known.ID == f.orders[orderIndex].id })
		}
	}
	return false
}

// runHealingPartitions publishes pairs of orders in partitions that end up to 3 s after the last one.
func (f *busyFleet) runHealingPartitions(signsPredecessor bool) {
	for round := range 20 {
		f.isCutOff = map[*virtualnet.Host]bool{}
		for _, p := range f.peers {
			f.isCutOff[p.host] = p != f.desks[0] && f.random.IntN(2) == 0
		}
		for index := range 20 {
			f.Run(time.Duration(1+f.random.IntN(1000)) * time.Millisecond)
			f.publishFrom(f.desks[0], fmt.Sprint("gate/", round, "/", index%10), signsPredecessor)
		}
		f.Run(time.Duration(f.random.IntN(3000)) * time.Millisecond)
		f.isCutOff = nil
		f.Run(20 * time.Second)
	}
}

// BenchmarkOvertakenOrders reports the overtaken deliveries in 1,000, and those of them that the command's desk knew.
// Each iteration has its own seed.
func BenchmarkOvertakenOrders(b *testing.B) {
	for name, run := range map[string]func(f *busyFleet, signsPredecessor bool){
		"one room":    func(f *busyFleet, signsPredecessor bool) { f.runLoad(10*time.Minute, false, signsPredecessor) },
		"split desks": func(f *busyFleet, signsPredecessor bool) { f.runLoad(10*time.Minute, true, signsPredecessor) },
		"healing":     (*busyFleet).runHealingPartitions,
	} {
		for _, signsPredecessor := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/predecessor=%t", name, signsPredecessor), func(b *testing.B) {
				var deliveryCount, overtakenCount, knownCount float64
				for seed := uint64(1); b.Loop(); seed++ {
					f := newBusyFleet(b, seed)
					run(f, signsPredecessor)
					for _, station := range f.stations {
						for index, order := range f.orders {
							state, reason := station.Actuators().GetReceipt(f.Now(), order.id)
							if state != survey.StateUntargeted {
								deliveryCount++
							}
							if reason == string(actuator.ReasonOvertaken) {
								overtakenCount, knownCount = overtakenCount+1, knownCount+map[bool]float64{true: 1}[f.wasKnown(station, index)]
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
