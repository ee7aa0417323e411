# B50: a dismissed setpoint ran after a power loss

- **Found by** an independent tester (a model) of the clients and bridges.
- **Symptom.** The operator dismissed a failing setpoint during an attempt, and the device lost power. The handler then got it again.
- **Cause.** Only the acknowledgement of that attempt ended the retries.
- **Fix.** A dismissed order is skipped at every decision.
- **Test.** `TestOrderThatIsDismissedDuringAnAttemptDoesNotReturnAfterACrash`.
- **Cost.** None known.
