# B3603: a restored radio station went back to an older setpoint

**Found by** an independent tester (a model), on real daemons.

**Symptom.** A station started from a disk image during a long replay, and ran "open" after "close", although all witnesses ran.

**Cause.** That of [B3604](B3604-wait-timed-out-without-air-time.md). The wait timed out before the registration was sent.

**Fix.** While air time is lacking, the start's wait restarts until one witness has answered. The setpoints that may predate the start then wait for the majority.

**Test.** `TestRestoredListenerInALongReplayRevertsNoSetpoint`, which fails without the fix.

**Cost.** That of B3604.
