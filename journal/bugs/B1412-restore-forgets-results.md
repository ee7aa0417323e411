# A restore lost results without the alarm

**Found** by an independent tester (a model), on real processes of 29166018. A failed station that had gone silent was shown as never heard.

**Cause.** The saved results did not know the store's epoch.

**Fix.** The record saves the epoch, and another one counts as a loss.

**Test.** `TestRestoreIsReportedAsALoss`.

**Cost.** A wipe of the store alone raises the alarm too, since the two cannot be told apart.
