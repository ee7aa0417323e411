# B73: a subscriber's `undelivered` was ignored

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A subscriber failed a setpoint with `retry`, and the next command of its subject with `undelivered`. The setpoint was never sent again.
- **Cause.** `undelivered` counted only for an attempt in progress, and the bridge had acknowledged the command. If the retry became due before the report, the setpoint had also been passed for good.
- **Fix.** The first result of a forwarded attempt may be `undelivered`, unless an earlier attempt may have had an effect (`UncertainForwards`) or the report names another attempt.
  `WithheldAttempts` records the setpoints that were passed for a command. Once no such command may have run, the current one is due again, unless it was dismissed or got another result.
  A command whose retries have ended stays failed, since the operator may have issued it again.
- **Same place.** A bridge's repeated acknowledgement, as after a lost response, ended the retry that the subscriber had requested meanwhile. It is now ignored.
- **Tests.** `TestCommandThatASubscriberReportsAsUndeliveredEndsNoRetries`, `TestRetriedCommandWithholdsItsSetpointUnlessEveryAttemptWasUndelivered` and `TestRepeatedAcknowledgementOfABridgeKeepsTheRetry`.
  `TestUndeliveredCommandResumesNoSetpointThatEndedForAnotherCause` guards against an excess retry.
- **Cost.** A set, and a map of up to 1,024 setpoints, in the consumer's state. A setpoint that was passed before the report stays in `failed_count` or `skipped_count`.
