# U5: a damaged counter made an intact station skip a command

**Found by.** An independent tester (a model) of the recovery fixes.

**Symptom.** With both copies of that state zeroed, the station started a recovery, and skipped a pending command.

**Cause.** The store omitted the damaged state, and a missing counter is the sign of an image of an earlier release.

**Fix.** The store returns it as empty. The station then adopts the witnesses' count of its epoch without a recovery.

**Test.** `TestDamagedCounterSkipsNoCommand` and `TestDamagedCounterDiffersFromAMissingOne`.

**Cost and limits.** An image whose counter is also damaged goes unnoticed (K2).
