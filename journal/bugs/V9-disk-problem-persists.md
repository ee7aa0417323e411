# V9: `disk_write_failed` outlasted a full disk

**Found by** an independent tester (a model), in the design review.

**How it showed.** A failed request to open a consumer kept the station unhealthy until a restart.

**Cause.** An error ended only when a write of the same name succeeded.

**Fix.** Every 5 s, the store writes and removes the temporary file of each failed name, and renames the marker. Repeating the failed write itself was rejected, because its caller has discarded that state.

**Test.** `TestFailedWriteThatNobodyRepeatsIsReportedOnlyUntilTheDiskWorks`.

**Cost.** One small write for each failed name every 5 s, during the fault.
