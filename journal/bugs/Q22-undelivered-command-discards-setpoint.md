# Q22: a command that reached nobody discarded its subject's setpoint

**Found by** an independent tester (a model) of the fixes of U12 and Q11.

**How it showed.** A subscriber connected after the command had failed, and got no setpoint.

**Cause.** Each handout counted as one that may have run.

**Fix.** The bridges acknowledge such an attempt with `undelivered`. An order with only such attempts withholds nothing, so retries and the repair of retained messages continue.

**Test.** `TestUndeliveredCommandEndsNoRetry`.

**Cost.** One more field, which needs the new daemon. [B42](B42-undelivered-count-is-evicted.md) corrected where it is stored.
