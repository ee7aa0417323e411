# J4: an upgrade took an intact store for a copy

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** Without creation times, a failed append or a `chown` before the upgrade from f9d45ab started a recovery, which skipped a command.

**Cause.** The fix of O5 judged a marker without an inode generation by the data file's times, which both events change.

**Fix.** That check now applies only if the marker's access time also differs from its modification time. The store neither reads nor writes that empty file, so they stay equal through renames and `chown`. `tar` restores the modification time only.

**Test.** `TestUpgradeOfAMarkerWithoutGenerationKeepsTheEpochAfterAChangeOfTheDataFilesTimes`.

**Cost.** On such a file system, a backup from f9d45ab whose restore leaves both times equal, as `cp` may, rests on inode numbers and the witnesses' counter. A needless recovery still follows if another program has read the marker and one of the two events occurred.
