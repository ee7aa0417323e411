# A fifth retry waits for one of four (open)

**Found by** an earlier round of tests. See the README's known issues.

**Cause.** At most four retries of a consumer run at once, so that attempts which block until their timeout leave it capacity for new orders. The daemon does not know that capacity.

**Why no attempt was made.** Starting an overdue retry would fill a handler's 16 slots with blocked attempts, and delay new orders instead. A limit from the consumer's own concurrency needs a new option, and only moves the wait to a later retry.

**Test.** `TestRetryStartsWithinMaximumBackoffBesideRunningRetries` is an expected failure.
