# M74: the hold for a backlog filled a capped station's disk, and its catch-up stalled

**Found by** an independent tester (a model) of the pruned-order fixes, on real processes. The fix of [E71](E71-pruned-commands-run-reversed.md) had caused it.

**Symptom.** A station with a cap of 1 MiB and a file system of 4 MiB missed 120 orders of 60 kB behind a capped gateway. None ran for 60 s, and only 44 in 130 s.

**Cause.** Each order was held until the earlier ones were in the log, and the cap keeps the orders that a consumer has yet to get. The earlier ones found no space.

**Failed attempt.** A failed write ended the holds. All 120 orders ran in both of two runs, but that was too late in others: see [H72](H72-backlog-hold-ends-too-late.md).

**Fix.** The holds end once pruning leaves the log above `storage.max_mib`.

**Test.** `TestBacklogHoldsEndOnceTheLogExceedsTheDiskCap`.

**Cost.** An earlier command that arrives after that runs last, and is reported ([U12](U12-catch-up-reverses-orders.md)).
