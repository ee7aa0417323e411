# Z9: the late detection of a disk image handed out a running order again

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** When the witnesses returned, `next` gave a running order with attempt 2 in the same epoch.

**Cause.** `applyRestoreEpoch` ended every attempt.

**Fix.** An attempt that the running daemon handed out ends only with its result or a new epoch of the consumer.

**Test.** `TestLateDetectionOfRestoreEndsOnlyAttemptsOfImage`.

**A second case.** If the daemon restarts between the handout and the detection, its disk does not tell that attempt from one of the image. Its process does: it repeats `running`.
So a running attempt now ends only if that has not come within 30 s of the start. The test is `TestLateDetectionOfRestoreKeepsAttemptAcrossRestart`.

**Cost.** If the image has a running attempt and the consumer is not opened again, that subject waits until 30 s after the start. Two tests of the immediate end now advance the clock.
