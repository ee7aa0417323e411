# H51: a subscriber's `failed` with `retry` got no retry

- **Found by** an independent tester (a model) of the clients and connectors, by reading.
- **Symptom.** The request got status 204, and the order stayed `failed`, unless the request overtook the bridge's acknowledgement.
- **Cause.** The bridge's acknowledgement without a result passes the entry, and only an entry with an attempt was retried.
- **Fix.** Such a failure defers the entry again, so the usual rules for retries apply. The consumer's state keeps the number of the forwarded attempt, for the backoff.
- **Tests.** `TestFailureOfAForwardedOrderIsRetriedWithBackoff`, `TestFailureOfAForwardedOrderRepeatsNoCommandAndUndoesNoLaterOrder`.
- **Cost.** Up to 64 numbers in the consumer's state. Beyond that, an order's retries start again at `attempt` 2 and a delay of 1 s.
