package session

import (
	"errors"
	"testing"
	"time"
)

// dialAtPriority returns the error of one dial by a new node.
func (f *testFleet) dialAtPriority(responder *testNode, priority Priority) error {
	f.tb.Helper()
	n := f.addNode()
	if err := n.Dial(f.Now(), DialRequest{Address: responder.host.Address, Priority: priority}); err != nil {
		f.tb.Fatal(err)
	}
	if f.Run(200 * time.Millisecond); len(n.established)+len(n.dialErrors) != 1 {
		f.tb.Fatalf("the dial at priority %d has no result after 200 ms", priority)
	}
	return errors.Join(n.dialErrors...)
}

func TestOverloadedResponderDefersDialsByPriorityUntilItRecovers(t *testing.T) {
	f := newTestFleet(t, 0)
	responder := f.addNode()
	for index, step := range []struct {
		priority Priority
		expected error
	}{
		{PriorityOptional, ErrBusy}, {PriorityLeaf, nil}, {PriorityRelay, nil}, {PriorityLeaf, ErrBusy}, {PriorityUrgent, nil},
		{PriorityRelay, ErrBusy}, {PriorityUrgent, nil},
	} {
		responder.HandleOverload(f.Now())
		if err := f.dialAtPriority(responder, step.priority); !errors.Is(err, step.expected) {
			t.Fatalf("dial %d at priority %d: error %v, expected %v", index, step.priority, err, step.expected)
		}
	}
	f.Run(15 * time.Second)
	if err := f.dialAtPriority(responder, PriorityOptional); err != nil {
		t.Fatalf("15 s after the overload: %v, expected a session", err)
	}
}

func TestLastingOverloadAdmitsRelaysBeforeLeavesAndNeverStops(t *testing.T) {
	const duration = time.Minute
	f := newTestFleet(t, 0)
	f.useCountingDH = true
	responder, admittedCounts := f.addNode(), map[Priority]int{}
	for end := f.Now() + duration; f.Now() < end; {
		for _, priority := range []Priority{PriorityLeaf, PriorityRelay} {
			if responder.HandleOverload(f.Now()); f.dialAtPriority(responder, priority) == nil {
				admittedCounts[priority]++
			}
		}
	}
	expectedCount := int(minAdmissionRate * duration.Seconds())
	if count := admittedCounts[PriorityRelay]; count < expectedCount || count > expectedCount+minAdmissionBurst || admittedCounts[PriorityLeaf] > 1 {
		t.Errorf("admittedCounts is %v, expected about %d relays and at most the first leaf", admittedCounts, expectedCount)
	}
}

func TestInitiationsThatNeverCompleteTakeNothingFromTheAdmissions(t *testing.T) {
	f := newTestFleet(t, 0)
	responder, outsider := f.addNode(), f.addNode()
	responder.refusedSerials = []uint32{outsider.config.Certificate.Serial}
	for range 10 {
		responder.HandleOverload(f.Now())
		if err := outsider.Dial(f.Now(), DialRequest{Address: responder.host.Address, Priority: PriorityRelay}); err != nil {
			t.Fatal(err)
		}
		f.Run(100 * time.Millisecond)
	}
	if err := f.dialAtPriority(responder, PriorityLeaf); err != nil {
		t.Fatalf("after 10 refused dials: %v, expected a session", err)
	}
}
