package peer

import (
	"bytes"
	"maps"
	"net/netip"
	"slices"
	"time"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// testActuator acts on each delivery as soon as the core's assessment permits. It looks again only when the core
// reports a change, like a real consumer.
type testActuator struct {
	// position counts the examined elements of testPeer.deliveries.
	position int
	held     []record.OrderID
	// As in package delivery, the superseded orders are examined again when the discounts change.
	superseded []record.OrderID
	discounts  orderset.Discounts
	// actions has the payload of each order, without its padding, and with " again" unless it is a first attempt.
	actions []string
}

func (p *testPeer) runActuator(now time.Duration) {
	a := p.actuator
	a.held, a.position = append(a.held, p.deliveries[a.position:]...), len(p.deliveries)
	if discounts := p.GetDiscounts(); !maps.Equal(discounts, a.discounts) {
		a.held, a.superseded, a.discounts = append(a.held, a.superseded...), nil, discounts
	}
	a.held = slices.DeleteFunc(a.held, func(id record.OrderID) bool {
		assessment := p.AssessOrder(now, id, nil)
		entry, _ := p.orderSet.Index().Find(id)
		if assessment.Hold != eligibility.HoldNone { // As in package delivery, only the snapshot's holds postpone a skip.
			isHistoryKnown := assessment.Hold != eligibility.HoldSnapshotOpen && assessment.Hold != eligibility.HoldSnapshotListing
			return isHistoryKnown && entry.OneShot && assessment.History == eligibility.HistoryRecovered
		}
		isSkipped := assessment.PendingSuccessor != record.OrderID{} || assessment.Expiry == eligibility.ExpiryReached ||
			assessment.History == eligibility.HistoryUnknowable || entry.OneShot && assessment.History == eligibility.HistoryRecovered
		for successor := range p.orderSet.Index().Successors(&entry, nil) {
			if p.orderSet.IsDurable(successor.ID) {
				a.superseded = append(a.superseded, id)
				return true
			}
		}
		action := string(bytes.TrimRight(p.stored[id][1], "\x00"))
		if entry.OneShot && assessment.History == eligibility.HistoryUncertain {
			action += " again"
		}
		if !isSkipped && utf8.ValidString(action) { // Random payloads only fill the history.
			a.actions = append(a.actions, action)
			p.RecordHandout(now, entry.OneShot)
		}
		return true
	})
}

// addStation starts a peer with an actuator.
func (f *testFleet) addStation(class record.LinkClass, pinned ...*testPeer) *testPeer {
	station := f.addPeer(class, pinned...)
	station.actuator, station.config.HasConsumers = new(testActuator), true // The counter runs from the next start.
	return station
}

// newAction returns an order for intake 14 whose payload is text, padded to size bytes.
func (f *testFleet) newAction(text string, size int) credentials.Order {
	f.Run(time.Millisecond)
	payload := append([]byte(text), make([]byte, max(0, size-len(text)))...)
	return f.keys.NewOrder("intake/14", credentials.Epoch+f.Now().Milliseconds(), payload)
}

func (f *testFleet) requireActions(p *testPeer, expected ...string) {
	f.t.Helper()
	if !slices.Equal(p.actuator.actions, expected) {
		f.t.Fatalf("actions of peer %d: %q, expected %q", p.getSerial(), p.actuator.actions, expected)
	}
}

// setWitnesses takes effect at the next start of p.
func (p *testPeer) setWitnesses(witnesses ...*testPeer) {
	p.config.Bootstrap = make([]netip.AddrPort, len(witnesses))
	for index, w := range witnesses {
		p.config.Bootstrap[index] = w.host.Address
	}
}

// setClock gives p, from its next start, a wall clock that is wrong by offset.
func (p *testPeer) setClock(offset time.Duration) {
	p.config.WallClock = func(now time.Duration) int64 { return credentials.Epoch + (now + offset).Milliseconds() }
}
