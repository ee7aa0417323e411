# U13: a reused unit skips a setpoint that it pruned as another station

**Found by.** An independent tester (a model) of the second recovery fixes.

**Symptom.** The setpoint is reported as "payload pruned", although the witnesses have it.

**Cause.** The new owner inherits the pruned entry, and no pruned entry is fetched again.

**Fix.** That of [G23](G23-setpoint-pruned-before-it-is-due.md), its general form. A peer without a cap also fetches every pruned current setpoint, so that `current` has its payload.

**Replaced attempt.** A start with another owner deleted the pruned segments of the retention window. That worked, but renumbered the log, raised `lost_count`, and did not help a new consumer or group.

**Tests.** `TestReusedUnitGetsASetpointThatItPrunedAsAnotherStation` and `TestPowerLossDuringARefetchKeepsEveryEntry`. They replace an expected failure of the store, which demanded that no pruned entry is inherited.
