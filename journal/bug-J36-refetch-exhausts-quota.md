# J36: a new capped station's refetch exhausts the quota of its only source

**Found by.** An independent tester (a model) of the second storage fixes, on real processes.

**Symptom.** A station with a cap of 1 MiB fetched 50 setpoints of 60 kB from its gateway, and then got its consumer. Only 17 had run after 600 s, while `status` estimated under 1 s. 242c3a4 skips and reports such setpoints at once.

**Cause.** The catch-up has used 1 of the 1.25 logs that `computeQuota` allows in an hour, and the refetch needs most of another. J32 then discards the slow transfers. K64 meets the same quota.

**Test.** `TestRefetchAfterACatchUpFitsTheQuota` is the expected failure. In that simulation, 6 of 50 orders return in 2 minutes right after the catch-up, and all of them if the refetch begins an hour later.

**Lead.** In 1 of the tester's 6 runs with that quota exhausted or nearly so, 8 new orders were still missing 131 s after an outage of 20 s. That has no test, and its cause is not established.

## Why it stays open

No fix has been attempted, and nothing shows that none exists. It was found too late for an independent test of a fix.
A larger quota would also raise what a hostile neighbor can draw (N4 and K74).
