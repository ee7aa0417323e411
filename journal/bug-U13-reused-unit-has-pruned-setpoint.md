# U13: a reused unit skips a setpoint that it pruned as another station

**Found by.** An independent tester (a model) of the second recovery fixes.

**Symptom.** The setpoint is reported as "payload pruned", although the witnesses have it.

**Cause.** The new owner inherits the pruned entry, and no pruned entry is fetched again.

**Fix.** A start with another owner deletes the pruned segments that reach into the retention window, so their orders come again as a recovered backlog. `device install` marks a store
without an owner as another device's. Deleting the whole log would lose publications that have not spread. Treating the entries as damaged would hold the consumers for good if no peer has them.

**Cost.** The remaining entries are renumbered, and `lost_count` counts the deleted ones.

**Tests.** `TestAnotherOwnerInheritsNoPrunedEntry`, with a power loss at each step, and `TestEndEpochDiscardsThePrunedEntriesOfAnUnknownOwner`.
