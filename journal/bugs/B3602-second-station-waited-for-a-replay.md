# B3602: only the first returning station got its own orders first

**Found by** an independent tester (a model), on real daemons.

**Symptom.** A station that started 20 s after another lacked its single order after 200 s.

**Cause.** The replay for the first station had queued that order as one for other devices, and the second join left it there.

**Fix.** A join moves its station's orders out of the lanes for other devices.

**Test.** `TestOwnOrderGoesAheadOfTheReplayForAnotherStation`, which fails without the fix.

**Cost.** One pass over those lanes for each such join.
