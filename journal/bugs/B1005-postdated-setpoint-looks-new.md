# A postdated setpoint looked new after a wipe (B1005, B1006)

**Found** by the promise check, on real processes. It ran again as `attempt` 1, and in a partition undid a higher command.

**Cause.** Its issue time was after the fence.

**Fix.** A setpoint that arrives over 1 s before its issue time, within 2 minutes of a fence, starts at `attempt` 2. If that time is within 30 s after the fence, which is the most that `publish` accepts, it also waits for the heads. One that arrives after its issue time equals a new order, and still runs.

**Test.** `TestPostdatedSetpointDoesNotLookNewAfterAWipe`.

**Cost.** A setpoint from a fast clock waits for the witnesses if it is issued in those 30 s.
