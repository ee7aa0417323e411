# K9: a station does not regain a setpoint from before the retention window

**Found by** the promise check; see [the limits of a recovery](K1-K4-K5-K9-limits-of-recovery.md).

**How it showed.** After 50 days away, `GET /v1/current` answered 200 with an outdated setpoint, and without another subject.

**Cause.** Only the command line asked the status for the gap.

**Fix.** The API answers 203 with `Quorumcast-Gap-Until`, and the Go client ends with `CodeIncomplete`, unless each requested subject has an order from after the gap.
Status 503 was rejected: every device that joins an old network has a gap for good, and could then read nothing.

**Cost.** On such a device, a Go program that asks for all subjects always gets that error after the last order.

**Tests.** `TestCurrentOrdersAcrossAGapEndWithAnError`. `TestWipedStationRegainsASetpointFromBeforeTheWindow` is an expected failure.

## Why it stays open

Proof: a wiped station is offered a genuine setpoint of 35 days ago. In one history it is current. In another, a successor of 34 days ago exists, every honest peer has
pruned both orders' signatures, and a hostile neighbor replays the first. What the station can verify is the same in both. The first demands the action, and the second is a
replay, which the promises forbid. Only a promise to keep every subject's last order for good at honest peers would separate them, and the requirement is 30 days.
