# U13: a reused unit skips a setpoint that it pruned as another station (open)

**Found by.** An independent tester (a model) of the second recovery fixes.

**Symptom.** The setpoint is reported as "payload pruned", although the witnesses have it.

**Cause.** The new owner inherits the pruned entry, and no pruned entry is fetched again.

**Options, none built.** Deleting the log would lose publications that have not spread. Treating inherited pruned entries as damaged needs a durable mark, and a rule that keeps a capped unit from fetching them all again.

**Test.** `TestAnotherOwnerInheritsNoPrunedEntry`, an expected failure.
