package actuator

import (
	"testing"
	"time"
)

func TestForwardedOrderFromBeforeAStartWaitsForTheCatchUp(t *testing.T) {
	for _, hasCaughtUp := range []bool{false, true} {
		d := newOpenDevice(t, Options{AwaitsResult: true})
		setpoint := d.publish("gate", "open")
		d.requireNext("a", "open")
		d.respond("a", setpoint, ResponseNone)
		d.advance(time.Minute)
		d.evidence.StartObservedAt, d.evidence.StartWaitEndedAt = d.now, d.now
		d.restart()
		d.config.IsCatchingUp = func(time.Duration) bool { return true }
		d.requireCheck(setpoint, 0, "awaits_start")
		d.publish("pump", "on")
		d.requireActions("a", "on")
		if hasCaughtUp {
			d.config.IsCatchingUp = func(time.Duration) bool { return false }
		} else {
			d.advance(catchUpTimeout)
		}
		d.requireCheck(setpoint, 0, "pending")
	}
}
