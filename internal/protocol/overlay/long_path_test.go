package overlay

import (
	"testing"
	"time"
)

// Regression: after an outage, such a pong tripled the estimate, and the next pings to a witness were 18 s apart.
func TestLatePongIsTimedFromTheLastPing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(10, newGroup("wired", 1, 1, wiredLink), newGroup("station", 1, 0, lteMLink)))
	f.runUntil(0)
	o := f.listGroup("station")[0].Overlay
	o.roundTrip = 2 * time.Second
	now, c := f.getTime()+time.Minute, &candidate{inUse: true}
	c.address = f.nodes[0].getAddress()
	o.expiredAttempts = []*attempt{{candidate: c, nonce: 1, startedAt: now - 10*time.Second, pingedAt: now - 4*time.Second}}
	if o.handleLatePong(now, c.address, 1, true); o.roundTrip != 4*time.Second {
		t.Errorf("round trip %v, expected the 4s since the last ping", o.roundTrip)
	}
}
