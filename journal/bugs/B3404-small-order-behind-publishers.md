# B3404: on a hung disk, a small order waited behind large publishers

**Found by.** An independent tester (a model) of overload, on real daemons. It was a regression of the fix of [B1805](B1805-concurrent-sheets.md).

**Symptom.** The operator's disk hung, and 12 sheets of 1 MB were published. A small order then needed 26 to 28 s to a station, and 51 s behind 110 sheets of small orders.

**Cause.** All publishers shared one queue. Its first request waited for capacity until the pending publications timed out, and no smaller one could pass.

**Fix.** Small requests have their own queue, and reserved capacity in the core. Once 64 of their records have overtaken a waiting large request, the others wait for it, so it cannot starve.
At most two publishers compete for the core's lock. On real daemons, the small order reached the station in under 0.1 s in both cases (one run each).

**Test.** `TestSmallPublicationsOvertakeALargeOneOnAHungDiskUpToALimit` fails with a single queue, at the limit of bytes and at that of records.

**Cost.** Large requests wait at 896 pending records instead of 1,024. On a hung disk, small requests beyond those 64 records still wait for the timeout of 30 s, and so does an urgent order in a large request.
