# Q12: a logger's `applied` hides a missing result

- **Found by** an independent tester (a model) of the consumer fixes, by reading.
- **Symptom.** `coverage --applied` passes although the subscriber of an MQTT bridge has confirmed nothing.
- **Cause.** In the receipt, `applied` outranks an acknowledgement without a result.
- **Fix.** If a consumer has ever reported `applied`, its acknowledgement without a result outranks another's `applied`.
- **Test.** `TestResultOfLoggerHidesNoResultThatSubscriberOwes`.
- **Cost.** One manual result for a display makes its station `stored` until that consumer is deleted.

## Why it stays open

Proof: one consumer reports `applied`, and the other never reports a result. A logger beside an MQTT actuator and a handler beside an MQTT display send the same requests. The first station has
confirmed nothing, and the second has applied the order. `TestResultOfLoggerHidesNoMissingResult` is the expected failure.
