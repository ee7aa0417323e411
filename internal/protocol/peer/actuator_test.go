package peer

import (
	"bytes"
	"slices"
	"time"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const testActuatorName = "default"

// testActuator applies each order at once. Like a real consumer, it asks again only when the core reports a change.
type testActuator struct {
	options actuator.Options
	// isPaused makes it ask for nothing.
	isPaused bool
	// actions has the payload of each order, without its padding, and with " again" unless it is a first attempt.
	actions []string

	// core is the one at which it has opened epoch.
	core             *Peer
	epoch            uint64
	isWaiting, isDue bool
	handout          *actuator.Handout
}

// runActuator makes the consumer's next call, and reports whether there was one.
func (p *testPeer) runActuator(now time.Duration, isChanged bool) bool {
	a := p.actuator
	if a == nil {
		return false
	} else if a.core != p.Peer {
		*a = testActuator{options: a.options, isPaused: a.isPaused, actions: a.actions, core: p.Peer, isDue: true}
	}
	a.isDue = a.isDue || isChanged
	if a.isPaused || a.isWaiting || !a.isDue || p.diskError != nil {
		return false
	}
	a.isWaiting, a.isDue = true, false
	switch handout := a.handout; {
	case a.epoch == 0:
		p.Actuators().Open(now, testActuatorName, a.options, func(epoch uint64, err error) {
			if a.isWaiting, a.isDue = false, true; err == nil {
				a.epoch = epoch
			}
		})
	case handout == nil:
		p.Actuators().TakeNext(now, testActuatorName, a.epoch, nil, func(handout *actuator.Handout, err error) {
			a.handout, a.isWaiting, a.isDue = handout, false, a.isDue || handout != nil || err != nil
		})
	default:
		a.applyOrder(p.stored[handout.Rank.ID][1], handout.Attempt)
		acknowledgement := actuator.Acknowledgement{ID: handout.Rank.ID, Attempt: handout.Attempt, Response: actuator.ResponseApplied}
		p.Actuators().Acknowledge(now, testActuatorName, a.epoch, acknowledgement, func(error) { a.handout, a.isWaiting, a.isDue = nil, false, true })
	}
	return true
}

func (a *testActuator) applyOrder(payload []byte, attempt uint32) {
	action := string(bytes.TrimRight(payload, "\x00"))
	if attempt > 1 {
		action += " again"
	}
	if utf8.ValidString(action) { // Random payloads only fill the history.
		a.actions = append(a.actions, action)
	}
}

// addStation starts a peer with an actuator.
func (f *testFleet) addStation(class record.LinkClass, pinned ...*testPeer) *testPeer {
	station := f.addPeer(class, pinned...)
	station.actuator = new(testActuator)
	return station
}

// newAction returns an order for intake 14 whose payload is text, padded to size bytes.
func (f *testFleet) newAction(text string, size int) credentials.Order {
	f.Run(time.Millisecond)
	payload := append([]byte(text), make([]byte, max(0, size-len(text)))...)
	return f.keys.NewOrder("intake/14", credentials.Epoch+f.Now().Milliseconds(), payload)
}

// newDatedAction returns an order for intake 14 whose issue time is offset from the present.
func (f *testFleet) newDatedAction(text string, offset time.Duration) credentials.Order {
	return f.keys.NewOrder("intake/14", credentials.Epoch+(f.Now()+offset).Milliseconds(), []byte(text))
}

// newCommand returns a one-shot order whose issue time is offset from the present.
func (f *testFleet) newCommand(offset time.Duration) credentials.Order {
	header := record.Header{Subject: "siren", IssuedAt: credentials.Epoch + (f.Now() + offset).Milliseconds(), OneShot: true}
	_, _ = f.random.Read(header.Nonce[:])
	return f.keys.SignOrder(header, []byte("sound"))
}

func (f *testFleet) newExpiringOrder(text string, lifetime time.Duration) credentials.Order {
	issuedAt := credentials.Epoch + f.Now().Milliseconds()
	header := record.Header{Subject: "intake/" + text, IssuedAt: issuedAt, ExpiresAt: issuedAt + lifetime.Milliseconds()}
	return f.keys.SignOrder(header, []byte(text))
}

func (f *testFleet) requireActions(p *testPeer, expected ...string) {
	f.t.Helper()
	if !slices.Equal(p.actuator.actions, expected) {
		f.t.Fatalf("actions of peer %d: %q, expected %q; evidence %+v", p.getSerial(), p.actuator.actions, expected, p.GetEvidence(f.Now()))
	}
}

// assessOrder describes an order for a reader without a cursor.
func (p *testPeer) assessOrder(id record.OrderID) actuator.Assessment {
	assessment, _ := p.Actuators().AssessOrder(p.now, id, actuator.Options{})
	return assessment
}

// isBacklog reports whether the order was issued before p's latest fence.
func (p *testPeer) isBacklog(id record.OrderID) bool { return p.assessOrder(id).IsFenced }

// requireLive fails the test unless p delivers order and gives it to consumers, as a first attempt, within timeout.
func (f *testFleet) requireLive(order credentials.Order, timeout time.Duration, p *testPeer) {
	f.t.Helper()
	if !f.RunUntil(timeout, func() bool {
		assessment := p.assessOrder(order.ID)
		return p.orderSet.IsDurable(order.ID) && !assessment.Status.IsHeld() && !assessment.IsRecovered
	}) {
		f.t.Fatalf("peer %d after %v: delivered %t, %+v, expected a live order",
			p.getSerial(), timeout, p.orderSet.IsDurable(order.ID), p.assessOrder(order.ID))
	}
}

func (f *testFleet) requireBacklog(order credentials.Order, peers ...*testPeer) {
	f.t.Helper()
	for _, p := range peers {
		if !p.isBacklog(order.ID) {
			f.t.Fatalf("peer %d: delivered %t, %+v, expected backlog", p.getSerial(), p.orderSet.IsDurable(order.ID), p.assessOrder(order.ID))
		}
	}
}
