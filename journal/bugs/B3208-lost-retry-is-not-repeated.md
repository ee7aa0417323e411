# A retry that the subscriber had lost was not sent again

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A subscriber reported a setpoint as `failed` with `retry`, and lost the next message. Nothing followed, and the station reported the failure as final.

**Cause.** The forwarded retry keeps the subscriber's failure as the report, and the fix of [B2310](B2310-lost-setpoint-is-not-sent-again.md) looked only for the report of a missing result.

**Fix.** A forwarded retry lacks a result too, and the receipt says that the setpoint will be retried. Each retry restarts the bridge's doubling interval, which an hour of failures would otherwise have made an hour long.

**Test.** `TestForwardedRetryOfASetpointLacksAResult` and `TestRetryOfASetpointRestartsTheIntervalOfItsRepetitions`. `TestFailureOfASubscriberIsRetriedAndCountsOnce` now expects that announcement.

**Cost.** None.
