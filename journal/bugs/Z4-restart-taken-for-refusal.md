# Z4: a broker's restart repeated every setpoint

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** The broker got SIGTERM while a marker was in flight. All 10 earlier setpoints returned.

**Cause.** Some brokers refuse by disconnecting, so one lost connection counted as a refusal, and the next connection read no markers.

**Fix.** A refusal takes three consecutive unanswered requests. Reads and writes are counted apart, so a failed write never prevents a read.

**Test.** `TestConnectionLossDuringMarkerRequestsRepeatsNoOtherSetpoint`.

**Cost.** A broker that refuses by disconnecting causes two more reconnections. The setpoint whose marker was lost is still repeated, since the bridge cannot tell whether the broker kept it.
