# B1803: the status took quadratic time in the skipped commands

**Found by.** An independent tester (a model) of overload, on real daemons.

**Symptom.** After 1,440 commands of one subject had expired unread, `/metrics` locked a station with a tenth of a core for 50 s. On a whole core, `status` took 14 s for 4,000.

**Cause.** `GetStatus` evaluated the subject once for each report.

**Fix.** It evaluates each subject once, with all reported orders; 00e0d254 did that. Those are now merged in one sort, and a pending scan of all subjects proceeds in steps before the request.
`status` takes 0.08 s for 6,000.

**Test.** `TestStatusReadsEachSkippedCommandOnce` and `TestStatusAfterAdvanceScanEvaluatesNoSubject`.

**Cost.** None known. [Long histories](../long-histories.md) has the measurements.
