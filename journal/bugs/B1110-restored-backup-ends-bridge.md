# A restored backup ended a running bridge

**Found** by an independent tester (a model), on real processes of 29166018. The bridge exited with "was opened by another process" at half of the stations.

**Cause.** Each lost disk adds a random offset to the epochs, so the backup's could be the higher one.

**Fix.** A higher epoch counts as another process only if it was opened since the last loss or restore.

**Test.** `TestEpochOfABackupEndsNoEpochOfALostDisk`.

**Cost.** A disk image that only the witnesses reveal still has the comparison; the bridge then exits and is restarted.
