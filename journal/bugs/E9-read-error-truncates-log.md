# E9: a read error at a start truncated an intact log

**Found by.** An independent tester (a model) of the core.

**Symptom.** After EIO during one start, an order that only this peer had was lost.

**Cause.** With no readable record, the whole last segment counted as a torn tail.

**Fix.** The start truncates no data file after a read error. That was fixed as a lead of the storage tester, before this report.

**Test.** `TestReadErrorAtTheStartTruncatesNoDataFile`.
