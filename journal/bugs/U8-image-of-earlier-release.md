# U8: an image from before the upgrade believed one witness

**Found by.** An independent tester (a model) of the recovery fixes.

**Symptom.** A witness without the statement answered first, and the command ran again before the others started the recovery.

**Cause.** A count of 0 in the epoch of the enrollment passed for a first start, which waits for one answer.

**Fix.** A start is the first only if the disk has no snapshot either.

**Test.** `TestImageOfAnEarlierReleaseWaitsForAQuorum`.

**Cost and limits.** The first start after the upgrade waits for a quorum, like every later one.
