# O8: a first-release backup passed for the original without creation times

**Found by** an independent tester (a model), in backup, restore and upgrade.

**How it showed.** Restored on a replacement without creation times, the backup got epoch 0 and repeated commands.

**Cause.** An unknown creation time counted as a match.

**Fix.** A recorded creation time must match. If none was recorded, the last data file must not have changed after its last append, and that append must lie within 10 s of its delivery time. The fixtures' tests had relied on the bug to pass a checkout off as the original; they now report the recorded time.

**Test.** `TestBackupOfTheFirstReleaseIsDetectedOnAFileSystemWithoutBirthTimes`, `TestUpgradeWithoutBirthTimesKeepsEpochZeroOnlyForTheOriginal`.

**Cost.** Without creation times, a `chown` or a repair between the last order and the upgrade from the first release starts a needless recovery.
