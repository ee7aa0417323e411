# A lost file or an unwritten result raised no alarm

**Found** by an independent tester (a model), on real processes. `receipts/results` was deleted or emptied, or `receipts/` was read-only during a survey.

**Cause.** Nothing outside that directory told how far the journal should reach.

**Fix.** `receipts.sequence` gets the number of each batch before the journal does. A journal below that number has lost results. That also reveals damage to the end of both copies.

**Test.** `TestDeletedRecordIsReportedAsALoss`, `TestResultsThatTheDirectoryHasRefusedAreReportedAsLost`, `TestDamageLosesResultsButChangesNone`.

**Cost.** One write of 8 bytes for each batch, without a sync. A kill between the two writes raises the alarm.

**Open.** If the whole disk refuses writes until the restart, its content equals that after a kill without a loss. Only an alarm after every unclean end could report that, and it would mostly be false.
That was not built. `TestResultsThatTheWholeDiskHasRefusedAreReportedAsLost` is the expected failure.
