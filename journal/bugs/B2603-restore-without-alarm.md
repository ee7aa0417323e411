# Two kinds of restore lost results without the alarm

**Found** by an independent tester (a model), on real processes. After the return of a disk image, or of a backup from before the upgrade, an applied command was `unconfirmed` without an alarm.

**Cause.** The record compared only the store's epoch. An image keeps that, and the files of the earlier release have none.

**Fix.** Each fence that follows a loss raises the alarm up to its date. For an image, that happens once a witness has answered.

**Test.** `TestRestoreWithoutAnotherEpochIsReportedAsALoss`, `TestCoverageReportsTheRestoreOfABackupOfTheEarlierRelease`.
