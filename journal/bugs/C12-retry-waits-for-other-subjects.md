# C12: a retry waited for four handlers of other subjects

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** The first retry came after 47 s instead of 1 s.
- **Cause.** The limit of four counted first attempts too.
- **Fix.** It counts running retries only. The reproduction then measured 1.2 s.
- **Test.** `TestRunningFirstAttemptsDelayNoRetry`. It fails at f9d45ab. `TestRunningOrdersBlockOnlyTheirSubjectsAndRetries` asserted the bug, and now reaches
  the limit with retries.
- **Cost.** A fifth retry still waits while four others run, so that hanging retries cannot take every slot from new orders.
- **Open.** `TestRetryStartsWithinMaximumBackoffBesideRunningRetries` is an expected failure. With finitely many slots, a higher limit only moves the wait.

## What no design can prevent

Proof: a retry is due while others run, and no attempt's duration is known. In one history no new order follows, and the retry must start within 15 s. In the other, as many new orders follow as the consumer
has free slots, all handlers block until their timeout, and the last order is late if the retry has taken a slot. The histories are the same until the decision, at any limit.

A limit that follows `--concurrency` would gain little: each hanging attempt delays the next start by 2 s, so the ninth retry is late at any limit.
The case stays a known issue, since the wait also occurs while most slots are free; see [the review](../review-of-reclassified-issues.md).
