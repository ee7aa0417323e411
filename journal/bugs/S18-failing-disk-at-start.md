# S18: a read-only or failing disk prevented the start

**Found by** an independent tester (a model), in the data path.

**How it showed.** The gateway exited with 1, and the station behind it got no orders.

**Cause.** The lock file, the directory syncs, the repair of the log's end and the API socket each had to succeed.

**Fix.** The lock falls back to a read-only descriptor. The other writes are repeated before any later one, and the socket every second. Records at the end of the log that cannot be synced stay hidden until they are.

Two attempts failed `TestRandomSeriesOfFaults`. Truncating those records lost one that an earlier start had shown. Showing them at the next append changed the log in an append that then failed.

**Test.** `TestStoreOpensWhileEveryWriteFailsAndContinuesAfterwards`, `TestTailThatCannotBeSyncedAtTheStartIsShownOnceTheDiskWorks`.

**Cost.** On a read-only disk there is no API socket, so only the log, the metrics and receipts report the fault.
