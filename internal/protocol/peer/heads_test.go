package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const day = 24 * time.Hour

// newAgedOrder returns an order with header that was issued age ago, and whose payload is text padded to size bytes.
func (f *testFleet) newAgedOrder(header record.Header, age time.Duration, text string, size int) credentials.Order {
	header.IssuedAt = credentials.Epoch + (f.Now() - age).Milliseconds()
	return f.keys.SignOrder(header, append([]byte(text), make([]byte, max(0, size-len(text)))...))
}

func (f *testFleet) requirePublications(p *testPeer, orders ...credentials.Order) {
	f.t.Helper()
	for _, order := range orders {
		f.requirePublication(p, order.File, nil)
	}
}

func (f *testFleet) addCappedPeer(pinned ...*testPeer) *testPeer {
	p := f.addPeer(wiredClass)
	p.config.HasDiskCap = true
	f.restart(p, pinned...)
	return p
}

// setGroups restarts p with a certificate for groups.
func (f *testFleet) setGroups(p *testPeer, groups []string, pinned ...*testPeer) {
	template := *p.config.Certificate
	template.Groups = groups
	certificate, err := f.keys.Chain.IssueCertificate(template, f.keys.EnrollmentKey.Signer)
	if err != nil {
		f.t.Fatal(err)
	}
	f.setIdentity(p, credentials.Device{Certificate: certificate, Key: p.config.DeviceKey}, pinned...)
}

func (p *testPeer) pruneOrders(orders ...credentials.Order) {
	for _, order := range orders {
		p.orderSet.MarkPruned([]record.OrderID{order.ID})
		delete(p.stored, order.ID)
	}
	p.transfer.HandleChainChanged(p.now) // This empties its cache.
}

// applyRetention prunes like the daemon, and returns the number of pruned orders.
func (p *testPeer) applyRetention(now time.Duration) (prunedCount int) {
	for _, id := range p.deliveries {
		if entry, _ := p.orderSet.Index().Find(id); entry.IsReadable() && entry.IssuedAt < p.GetPruningStart(now) && !p.IsHeadKept(id) {
			p.pruneOrders(credentials.Order{ID: id})
			prunedCount++
		}
	}
	return prunedCount
}

// addOldSite returns a witness and a station in the group "valves", once the witness knows that it is one.
func (f *testFleet) addOldSite(class record.LinkClass) (witness, station *testPeer) {
	witness, station = f.addPeer(wiredClass), f.addStation(class)
	f.setGroups(station, []string{"valves"}, witness)
	f.settle()
	return witness, station
}

var (
	valveSetpoint = record.Header{Subject: "valve", TargetGroups: []string{"valves"}}
	valveCommand  = record.Header{Subject: "valve", TargetGroups: []string{"valves"}, OneShot: true}
	otherSetpoint = record.Header{Subject: "pump", TargetGroups: []string{"pumps"}}
)

func TestStationGetsItsHeadFromBeforeTheWindow(t *testing.T) {
	t.Parallel()
	type site struct {
		*testFleet
		witness, station *testPeer
	}
	for name, test := range map[string]struct {
		reconnect func(site)
		expected  string
	}{
		"after a wipe":      {func(s site) { s.restore(s.station, nil, s.witness) }, "close again"},
		"at a spare":        {func(s site) { s.enrollAnew(s.station, s.witness) }, "close again"},
		"after a restart":   {func(s site) { s.restart(s.station, s.witness) }, "close"},
		"without a restart": {func(site) {}, "close"},
	} {
		for _, class := range []record.LinkClass{cellularClass, uhfClass} {
			t.Run(fmt.Sprint(name, " at ", class.DownlinkKbit), func(t *testing.T) {
				f := newTestFleet(t, 1)
				witness, station := f.addOldSite(class)
				f.publishAt(f.newAgedOrder(otherSetpoint, 900*day, "first", 0), witness)
				f.Run(10 * time.Minute)
				setOffline(true, station)
				open, closing := f.newAgedOrder(valveSetpoint, 800*day, "open", 0), f.newAgedOrder(valveSetpoint, 700*day, "close", 5000)
				other := f.newAgedOrder(otherSetpoint, 600*day, "other", 0)
				f.requirePublications(witness, open, closing, other, f.newAgedOrder(otherSetpoint, 0, "today", 0))
				if f.Run(10 * time.Minute); witness.applyRetention(f.Now()) != 2 {
					t.Fatal("the witness has not pruned exactly the two displaced orders")
				}
				setOffline(false, station)
				test.reconnect(site{f, witness, station})
				f.requireDelivery(closing, 2*time.Minute, station)
				f.requireEndOfRecovery(2*time.Minute, station)
				f.restart(station, witness)
				f.settle()
				f.requireActions(station, test.expected)
				if station.applyRetention(f.Now()); !station.orderSet.IsStored(closing.ID) || station.orderSet.IsStored(other.ID) ||
					len(station.deliveries) != len(slices.Compact(slices.Clone(station.deliveries))) {
					t.Errorf("deliveries %v, expected the station to keep only its own old head %s, and to store it once", station.deliveries, closing.ID)
				}
			})
		}
	}
}

func TestStationFetchesThePrunedHeadOfItsNewGroup(t *testing.T) {
	t.Parallel()
	for _, hasDiskCap := range []bool{false, true} {
		f := newTestFleet(t, 1)
		witness, station := f.addOldSite(cellularClass)
		head := f.newAgedOrder(otherSetpoint, 90*day, "run", 5000)
		f.requirePublications(witness, head)
		f.requireDelivery(head, liveDeadline, station)
		f.requirePublications(witness, f.newOrder(100))
		if f.settle(); station.applyRetention(f.Now()) != 1 {
			t.Fatal("the station has kept the head of another group")
		}
		station.config.HasDiskCap = hasDiskCap
		f.setGroups(station, []string{"pumps"}, witness)
		f.Run(3 * time.Minute)
		if !station.orderSet.IsStored(head.ID) || !slices.ContainsFunc(station.actuator.actions, func(action string) bool { return action[:3] == "run" }) {
			t.Errorf("cap %t: stored %t, actions %q", hasDiskCap, station.orderSet.IsStored(head.ID), station.actuator.actions)
		}
	}
}

// A new command displaces the one that the lost disk has run, and must not expose the setpoint below both.
func TestFenceGetsTheCommandThatANewOneHasDisplaced(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness, station := f.addOldSite(cellularClass)
	f.requirePublications(witness, f.newAgedOrder(valveSetpoint, 90*day, "open", 0), f.newAgedOrder(valveCommand, 80*day, "flush", 0))
	f.settle()
	setOffline(true, station)
	station.setSynchronized()
	station.actuator.actions = nil
	f.restore(station, nil, witness)
	f.Run(30 * time.Second)
	f.requirePublications(witness, f.newAgedOrder(valveCommand, 0, "stop", 0))
	witness.applyRetention(f.Now())
	setOffline(false, station)
	f.requireEndOfRecovery(2*time.Minute, station)
	f.settle()
	f.requireActions(station, "stop")
}

// The gateway is the station's only witness, and is in none of its groups.
func TestWipedGatewaySuppliesTheOldHeadsOfItsStations(t *testing.T) {
	t.Parallel()
	for _, isNew := range []bool{false, true} {
		f := newTestFleet(t, 1)
		center := f.addPeer(wiredClass)
		gateway, station := f.addPeer(wiredClass, center), f.addStation(cellularClass)
		f.separatePeers([]*testPeer{center}, []*testPeer{station})
		f.setGroups(station, []string{"valves"}, gateway)
		mode := record.Header{Subject: "mode", TargetGroups: []string{"valves"}}
		f.requirePublications(center, f.newAgedOrder(valveSetpoint, 90*day, "open", 0), f.newAgedOrder(valveCommand, 80*day, "close", 0),
			f.newAgedOrder(mode, 70*day, "auto", 0))
		f.settle()
		f.rotateAtWithHeads(center)
		f.requirePublications(center, f.newOrder(100))
		f.settle()
		f.restore(gateway, nil, center)
		f.restore(station, nil, gateway)
		expected := "auto again"
		if station.actuator.actions = nil; isNew {
			f.enrollAnew(station, gateway)
			expected = "auto"
		}
		f.requireEndOfRecovery(3*time.Minute, gateway, station)
		f.settle()
		f.requireActions(station, expected)
	}
}

func TestStationsRestoreTheHeadsOfAWipedWitness(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness, station := f.addOldSite(cellularClass)
	var orders []credentials.Order
	for index := range 700 { // more than one link may list at first
		header := record.Header{Subject: fmt.Sprint("valve/", index), TargetGroups: []string{"valves"}}
		orders = append(orders, f.newAgedOrder(header, 90*day, "open", 0))
		f.publishAt(orders[index], witness)
		f.Run(10 * time.Millisecond)
	}
	f.requireDeliveries(orders, 2*time.Minute, station)
	f.requirePublications(witness, f.newOrder(100))
	f.settle()
	f.restore(witness, nil)
	f.requireDeliveries(orders, 5*time.Minute, witness)
}

// rotateAtWithHeads publishes a rotation whose seal is drafted at p.
func (f *testFleet) rotateAtWithHeads(p *testPeer) {
	f.t.Helper()
	draft := record.RotationDraft{IssuedAt: credentials.Epoch + f.Now().Milliseconds()}
	for _, entry := range p.chain.ListRetainedOrders() {
		if entry.Generation == p.Chain().Generation() {
			draft.SealedOrders = append(draft.SealedOrders, record.NewSealEntry(entry.ID, entry.IssuedAt))
		}
	}
	var file *record.File
	f.keys, file = f.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: draft})
	f.requirePublication(p, file, nil)
}

func TestHeadsSurviveManyRotationsAtWipedPeers(t *testing.T) {
	t.Parallel()
	const rotationCount = 12
	f := newTestFleet(t, 1)
	first := f.addPeer(wiredClass)
	second, station := f.addPeer(wiredClass, first), f.addStation(narrowbandClass)
	f.setGroups(station, []string{"valves"}, second)
	f.settle()
	setOffline(true, station)
	var expected []string
	for index := range rotationCount {
		header, age := record.Header{Subject: fmt.Sprint("valve/", index), TargetGroups: []string{"valves"}}, time.Duration(rotationCount-index)*100*day
		expected = append(expected, fmt.Sprint(index, " again"))
		f.requirePublications(first, f.newAgedOrder(header, age, "displaced", 0), f.newAgedOrder(header, age-day, fmt.Sprint(index), 0),
			f.newAgedOrder(otherSetpoint, age-90*day, "other", 0))
		f.rotateAtWithHeads(first)
		f.settle()
		first.applyRetention(f.Now())
	}
	f.restart(first)
	f.restore(second, nil, first)
	f.restore(station, nil, second)
	setOffline(false, station)
	f.separatePeers([]*testPeer{first}, []*testPeer{station})
	f.requireEndOfRecovery(5*time.Minute, second, station)
	f.settle()
	slices.Sort(station.actuator.actions)
	slices.Sort(expected)
	f.requireActions(station, expected...)
	if unsealed := station.Status(f.Now()).Chain.UnsealedOrders; len(unsealed) > 0 {
		t.Errorf("unsealed orders %v, expected none", unsealed)
	}
}

// The seal omits the station's last command, which another has displaced. That must not bring the setpoint below both back.
func TestSealThatOmitsADisplacedCommandLowersNoCursor(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness, station := f.addOldSite(cellularClass)
	f.requirePublications(witness, f.newAgedOrder(valveSetpoint, 90*day, "open", 0))
	f.settle()
	f.requirePublications(witness, f.newAgedOrder(valveCommand, 80*day, "flush", 0))
	f.settle()
	setOffline(true, station)
	f.requirePublications(witness, f.newAgedOrder(valveCommand, 70*day, "stop", 0), f.newOrder(100))
	f.rotateAtWithHeads(witness)
	f.Run(10 * time.Minute)
	setOffline(false, station)
	f.Run(5 * time.Minute)
	f.requireActions(station, "open", "flush", "stop")
}

// The log is that of a release whose seals listed only the retention window.
func TestUnlistedHeadThatWasValidAtTheUpgradeStaysValid(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness, station := f.addOldSite(cellularClass)
	head, recent := f.newAgedOrder(valveSetpoint, 90*day, "open", 0), f.newOrder(100)
	f.requirePublications(station, head, recent)
	f.settle()
	f.restore(witness, nil)
	setOffline(true, station)
	f.rotateAt(witness, recent)
	setOffline(false, station)
	f.settle()
	f.requireUnsealed(station, head, true)
	delete(station.states, "upgrade-generation")
	for range 2 {
		f.restart(station, witness)
		f.settle()
		f.requireUnsealed(station, head, false)
		f.rotateAt(witness)
		f.settle()
	}
}

func TestWitnessCannotInventAHead(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witnesses, station := f.addRelays(0), f.addStation(cellularClass)
	f.requirePublications(witnesses[0], f.newAction("open", 0))
	f.settle()
	witnesses[0].filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if page, err := heads.DecodePage(message.Body); message.Kind == heads.KindPage && err == nil {
			rank := record.Rank{Generation: 1, Version: credentials.Epoch + time.Hour.Milliseconds(), ID: record.OrderID{1}}
			page.Outcome, page.Heads = heads.OutcomeComplete, []heads.Head{{Rank: rank, IssuedAt: credentials.Epoch}}
			message.Body = page.Encode()
		}
		return true
	}
	f.restore(station, nil, witnesses...)
	f.Run(liveDeadline)
	f.requireActions(station, "open again")
	if passedRank, isDone := station.heads.GetProgress(station.endpoint.FindLink(witnesses[0].getSerial())); isDone || passedRank != record.MaxRank {
		t.Errorf("the comparison with the liar has passed %s, done %t", passedRank, isDone)
	}
}

func TestIntactStationComparesItsHeadsInOneSmallExchange(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.hasUniqueSubjects = true
	witness, station := f.addOldSite(cellularClass)
	for index := range 100 {
		f.requirePublications(witness, f.newAgedOrder(record.Header{Subject: fmt.Sprint("mode/", index)}, 90*day, "auto", 0))
	}
	f.requirePublications(witness, f.newAgedOrder(valveSetpoint, 90*day+time.Second, "open", 0), f.newAgedOrder(valveCommand, 80*day, "flush", 0))
	f.settle()
	f.publishOrders(1, 100, witness)
	f.settle()
	setOffline(true, station)
	f.publishOrders(100, 100, witness) // Those come by reconciliation.
	f.settle()
	byteCount := 0
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
		if kind == heads.KindPage {
			byteCount += len(body)
		}
		return true
	}
	setOffline(false, station)
	f.restart(station, witness)
	if f.Run(time.Hour); byteCount == 0 || byteCount > 30 || station.heads.IsDue(f.Now()) {
		t.Errorf("%d bytes of pages, due %t, expected one empty page and its copies", byteCount, station.heads.IsDue(f.Now()))
	}
}

func TestOldHeadThatIsPublishedReachesTheWitnessAndASpare(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness, spare := f.addOldSite(cellularClass)
	publisher := f.addPeer(wiredClass, witness)
	setOffline(true, spare)
	f.requirePublications(publisher, f.newOrder(100))
	head := f.newAgedOrder(valveSetpoint, 90*day, "close", 5000)
	f.publishAndConfirm(publisher, head)
	f.requireDelivery(head, liveDeadline, witness)
	f.requirePublication(publisher, f.newAgedOrder(valveSetpoint, 91*day, "open", 0).File, orderset.ErrTooOld)
	setOffline(true, publisher)
	setOffline(false, spare)
	f.enrollAnew(spare, witness)
	f.settle()
	f.requireActions(spare, "close again")
}

// The gateway is the station's only neighbor, and has dropped all but the newest command.
func TestOrdersThatACappedGatewayHasDroppedComeFromTheWitness(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness := f.addPeer(wiredClass)
	gateway, station := f.addCappedPeer(witness), f.addStation(cellularClass)
	station.setWitnesses(witness)
	f.restart(station, gateway)
	f.settle()
	for absence := range 4 {
		setOffline(true, station)
		var commands []credentials.Order
		for index := range 10 {
			f.Run(3500 * time.Millisecond)
			commands = append(commands, f.newAgedOrder(record.Header{Subject: fmt.Sprint("dose/", index), OneShot: true}, 0, "dose", 60000))
			f.publishAt(commands[index], witness)
			f.requireDelivery(commands[index], liveDeadline, gateway)
		}
		gateway.pruneOrders(commands[:9]...)
		setOffline(false, station)
		f.requireDeliveries(commands, 2*time.Minute, station)
		if f.settle(); len(station.actuator.actions) != 10*(absence+1) || !station.Status(f.Now()).Synchronized {
			t.Fatalf("absence %d: %d actions, status %+v", absence, len(station.actuator.actions), station.Status(f.Now()).CatchUp)
		}
	}
}

func TestStationOffersTheHeadThatItsWitnessLacks(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	center := f.addPeer(wiredClass)
	witness, station := f.addPeer(wiredClass, center), f.addStation(cellularClass)
	f.setGroups(station, []string{"valves"})
	head := f.newAgedOrder(valveSetpoint, 90*day, "open", 5000)
	f.requirePublications(station, head)
	f.requirePublications(center, f.newOrder(100))
	f.settle()
	station.published = nil
	f.restart(station, witness)
	f.requireDelivery(head, time.Minute, witness)
}

// The seal lists too many orders for the station to rebuild its first page, which has left the window.
func TestReturningStationFetchesTheSealPageOfItsOldHead(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness, station := f.addOldSite(cellularClass)
	station.actuator.isPaused = true
	f.requirePublications(witness, f.newAgedOrder(valveSetpoint, 90*day, "open", 0))
	f.settle()
	setOffline(true, station)
	f.requirePublications(witness, f.newAgedOrder(otherSetpoint, 89*day, "other", 0))
	f.rotateAtWithHeads(witness)
	f.requirePublications(witness, f.newAgedOrder(otherSetpoint, 0, "today", 0))
	f.rotateAtWithHeads(witness)
	witness.published = nil // It would offer those orders, whose page the station would then request.
	f.restart(witness)
	f.Run(10 * time.Minute)
	setOffline(false, station)
	f.restart(station, witness)
	station.actuator.isPaused = false
	f.settle()
	f.requireActions(station, "open")
}

// The disk has an order that its seal omits, or lacks it, and predates the supplement that adopts it.
func TestStartWaitsForTheSupplementThatAdoptsAHead(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		f := newTestFleet(t, 1)
		witness, station := f.addOldSite(cellularClass)
		station.actuator.isPaused = true
		open, closing := f.newAction("open", 0), f.newAction("close", 0)
		f.requirePublications(witness, open)
		f.settle()
		setOffline(true, station)
		f.requirePublications(station, closing)
		f.rotateAt(witness, open)
		setOffline(false, station)
		f.settle()
		setOffline(true, station)
		f.requirePublication(witness, f.keys.Adopt(closing.ID), nil)
		f.requirePublications(witness, closing)
		f.settle()
		expected := "close"
		if f.restart(station, witness); isWiped {
			f.restore(station, nil, witness)
			expected = "close again"
		}
		witness.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == chain.KindAmendment {
				message.Delay = 4 * time.Second
			}
			return true
		}
		setOffline(false, station)
		station.actuator.isPaused = false
		f.settle()
		f.requireActions(station, expected)
	}
}
