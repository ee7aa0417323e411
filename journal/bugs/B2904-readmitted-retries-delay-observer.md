# An observer's new order waited behind 128 retries

- **Found by** an independent tester (a model), in a review of the fixes.
- **Symptom.** With 300 orders that each failed after 0.5 s, a new order waited about a minute.
- **Cause.** The fix of B1306 handed out each readmitted entry before it read a new one, so that none was deferred again without an attempt.
- **Fix.** A readmitted retry goes after new entries and before other retries. It is not deferred while it is due, and postpones the next readmission.
- **Test.** `TestObserverReadsANewOrderBeforeReadmittedRetries`.
- **Cost.** The handout of such a retry examines all pending entries, at most 256, as that of any other retry does.
