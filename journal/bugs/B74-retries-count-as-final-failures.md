# B74: each retry of a subscriber counted as a final failure

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A setpoint that failed three times with `retry`, and was then applied, left `failed_count` at 3, on which the example alerts fire.
- **Cause.** Since the fix of T41, the bridge's acknowledgement of a retry passed a failed entry, which counted it.
- **Fix.** The entry joins `ForwardedRetries` (B72) uncounted. It counts at a final failure, at its dismissal, or when a retry that the subscriber requests is skipped.
- **Test.** `TestFailureOfASubscriberCountsOnceWhenItsRetriesEnd`.
- **Cost.** If the subscriber never reports on a forwarded retry, only a dismissal counts it. Coverage shows `failed` meanwhile.
