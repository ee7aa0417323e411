# M74: the hold for a backlog filled a capped station's disk, and its catch-up stalled

**Found by** an independent tester (a model) of the pruned-order fixes, on real processes. The fix of [E71](bug-E71-pruned-commands-run-reversed.md) had caused it.

**Symptom.** A station with a cap of 1 MiB and a file system of 4 MiB missed 120 orders of 60 kB behind a capped gateway. None ran for 60 s, and only 44 in 130 s.

**Cause.** Each order was held until the earlier ones were in the log, and the cap keeps the orders that a consumer has yet to get. The earlier ones found no space.

**Fix.** A failed write ends the holds. All 120 orders then ran within 24 s, in both of two runs.

**Test.** `TestHoldEndsWhenTheDiskIsFull`.

**Cost.** An earlier command that arrives after that runs last, and is reported ([U12](bug-U12-catch-up-reverses-orders.md)). Until then the held orders can exceed the cap, as any unread ones can.
