# T41: the forwarding of a retry erased the subscriber's failure

- **Found by** an independent tester (a model) of the MQTT markers and retries.
- **Symptom.** After a subscriber's `failed` with `retry`, the station was healthy until its next report, `coverage --wait` exited with 0, and a dismissal got status 400.
- **Cause.** The fix of H51. The bridge's acknowledgement of the retry has no result, and replaced the failure.
- **Fix.** The consumer's state records which failures came from a subscriber. The bridge's report on a retry leaves those, and the subscriber's next failure starts the next retry, unless the order was dismissed.
- **Test.** `TestForwardingOfARetryKeepsTheFailureOfTheSubscriber`.
- **Cost.** One more set in the consumer's state. The fix caused B72 and B74.
