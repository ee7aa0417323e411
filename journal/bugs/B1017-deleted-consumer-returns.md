# A deleted consumer returned after a restart of the daemon

**Found** by reading. Its client took the missing name for a lost disk, and opened it again.

**Cause.** The deleted names were kept only in memory.

**Fix.** The journal has the last 64, with their epochs.

**Test.** `TestDeletionEndsAnEpochAcrossARestart`.
