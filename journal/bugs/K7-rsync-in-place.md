# K7: `rsync --inplace --delete` of a first-release backup went unnoticed

**Found by** the developers (models), who noted it in `journal/restore-detection.md`; an independent tester (a model) reproduced it.

**How it showed.** No recovery started, and an acknowledged command ran again as attempt 1.

**Cause.** Only a modification time before the creation time exposed an overwritten `log/synchronized`. Without `-t`, it is later.

**Fix.** Every release writes that file once, right after creating it, so a modification more than 1 s later exposes a copy too.

**Test.** `TestBackupFromBeforeTheUpgradeIsDetectedWithoutItsModificationTimes`.

**Cost.** If the first release once stalled for over 1 s between creating and writing that file, its upgrade starts a needless recovery.
