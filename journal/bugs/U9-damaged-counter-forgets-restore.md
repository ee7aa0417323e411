# U9: a damaged counter started a recovery at a station that had once been restored

**Found by.** An independent tester (a model) of the second recovery fixes.

**Symptom.** The station skipped and reported a pending command, although its log and consumer were intact.

**Cause.** Only the counter named the epoch of the restore, so the saved snapshot matched no epoch.

**Fix.** That epoch shares its low 32 bits with the store's, and after damage it is read from the snapshot. Accepting any snapshot was rejected, since it would hide a new epoch of the store.

**Test.** `TestDamagedCounterSkipsNoCommandAfterARestoredImage`.

**Cost and limits.** No format changes. With a damaged counter, a new epoch of the store matches an old snapshot with a probability of 2^-32.
