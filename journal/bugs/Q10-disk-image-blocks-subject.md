# Q10: a detected disk image blocked the subject that was running

- **Found by** an independent tester (a model) of the consumer fixes.
- **Symptom.** The subject's next order was not handed out, and no problem named it.
- **Cause.** Only the store's epoch reached the consumers, and only at a start. The witnesses detect an image later.
- **Fix.** The daemon passes the counter's restore epoch on. Each state records the last one that it has seen, and both kinds of restore share one reset.
- **Test.** `TestRestoreThatWitnessesDetectEndsEarlierAttemptsOnce`. It fails if `SetRestoreEpoch` does nothing.
- **Cost.** An attempt that began between the start and a late detection counts as interrupted until its result arrives.
