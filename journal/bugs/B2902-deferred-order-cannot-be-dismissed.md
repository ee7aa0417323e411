# The dismissal of an observer's reported order had no effect

- **Found by** an independent tester (a model), in a review of the fixes.
- **Symptom.** A historian with 300 failing orders reported one. `consumer dismiss` exited with 0, but the report and the retries went on.
- **Cause.** The report names a deferred entry, and an acknowledgement searched only the pending ones.
- **Fix.** A dismissal takes its entry out of the deferred range. The report then names the next one, while any is deferred.
- **Test.** `TestDismissalEndsTheRetriesOfADeferredOrder`.
- **Cost.** A dismissal can split a range in two.
