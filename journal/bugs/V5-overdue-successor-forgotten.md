# V5: `successor_overdue` ended while its header still blocked a subject

**Found by.** An independent tester (a model) in the design review.

**Symptom.** The station was healthy, and `current` failed.

**Cause.** Only the report applied the retention window.

**Fix.** An older header is reported while the log has an order that it supersedes. A new order of the subject ends that.

**Alternatives and wrong guesses.** Dropping the header would release an order whose successor other stations may have run.

**Test.** `TestUnsealedHeaderIsOverdueUntilANewOrderReplacesIt`.

**Cost.** None known.
