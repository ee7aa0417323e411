# B72: a forwarded retry was never retained again

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** With `--retain`, a subscriber reported `failed` with `retry` and stopped. After a command that reached no subscriber, or a broker's loss of state, the topic stayed empty, and the returning subscriber got nothing.
- **Cause.** Since the fix of T41, the entry stays failed while its retry is forwarded. `describeSubject` called it `void`, which a bridge never repeats.
- **Fix.** `ForwardedRetries` has the entries whose last retry was forwarded and has no result. Their subject is `acknowledged`, and the revision of the subjects covers that set.
- **Test.** `TestForwardedRetryCanBeRepeatedUntilItIsDismissed`.
- **Cost.** One more set in the consumer's state. A retry that ff4ce500 has forwarded is not in it.
