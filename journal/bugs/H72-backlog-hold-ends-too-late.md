# H72: the hold for a backlog still filled a capped station's disk, and its consumer stopped

**Found by** an independent tester (a model) of the last fixes, on real processes. The fix of [E71](E71-pruned-commands-run-reversed.md) had caused it, and the first fix of [M74](M74-backlog-hold-fills-the-disk.md) had not removed it.

**Symptom.** A station with a cap of 1 MiB and a file system of 4 MiB missed 120 orders of 60 kB behind a capped gateway. Only 4 ran in 130 s, and each write of the consumer's state failed with ENOSPC.

**Cause.** The holds ended only at a failed write. The unwritten orders then competed with the consumer's state file for any freed space. If they got it, no order could be acknowledged, so none could be pruned.

**Fix.** Whenever pruning leaves the log above `storage.max_mib`, the daemon calls `CancelBacklogHolds`. That replaces the rule for failed writes: below the cap, a release would free no space.
With the tester's script, all 120 orders ran in each of 14 runs, no write failed, and the store peaked at 1.3 to 3.2 MiB. Before, the disk was full in each of 6 runs, and 2 had stalled after 75 s.

**Tests.** `TestBacklogHoldsEndOnceTheLogExceedsTheDiskCap` and `TestCancelBacklogHoldsReleasesAHeldOrderAndReportsThatOnce`. They replace `TestHoldEndsWhenTheDiskIsFull`.

**Cost.** A station above its cap has no hold, whatever the reason, such as a stopped consumer. An earlier command that arrives after the release runs last, and is reported ([U12](U12-catch-up-reverses-orders.md)).
Unacknowledged orders can still exceed the cap, if they arrive faster than the consumer takes them.
