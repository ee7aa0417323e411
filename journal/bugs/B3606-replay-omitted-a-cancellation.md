# B3606: a replay omitted a cancellation, so a radio station ran the cancelled order (open after a restart of the base)

**Found by** an independent tester (a model), on real daemons.

**Symptom.** A station lost power with a stored order that it had not run. The order was cancelled, and the station ran it after its start.

**Cause.** A cancellation is dated 1 ms after its order. A replay had only the orders that were issued after the station's newest one, and the comparison waited for the end of the replay.

**Fix.** The replay begins with up to 16 own orders of an earlier date that have reached the base after the station's newest one. The base knows arrivals only since its start, so the bug remains if it restarts in between, or beyond 16 such orders.

**Test.** `TestReplayHasTheBackdatedSuccessorOfAStoredOrder`, which fails without the fix. `TestReplayOfARestartedBaseHasTheBackdatedSuccessorOfAStoredOrder` is an expected failure.

**Cost.** A join reads up to 65,536 more entries of the index, and can repeat up to 16 orders that the station holds.
