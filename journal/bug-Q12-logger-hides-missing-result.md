# Q12: a logger's `applied` hides a missing result (open)

- **Found by** an independent tester (a model) of the consumer fixes, by reading.
- **Symptom.** `coverage --applied` passes although the subscriber of an MQTT bridge has confirmed nothing.
- **Cause.** In the receipt, `applied` outranks an acknowledgement without a result.
- **Fix.** None was built.
- **Other attempts and options.** The daemon does not know which consumer is the actuator. With the opposite rank, a station with a handler and an MQTT display
  would never be `applied`.
- **Test.** `TestResultOfLoggerHidesNoMissingResult` is an expected failure.
