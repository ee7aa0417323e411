# F81: a setpoint that a late `undelivered` resumed stayed counted as a final failure

- **Found by** an independent tester (a model) of the delivery fixes, on real processes.
- **Symptom.** The setpoint was retried and applied, but `failed_count` included it.
- **Cause.** The command had ended its retries, which counts the failure. `resumeWithheldSetpoint` did not undo that.
- **Fix.** It does.
- **Test.** `TestCommandThatASubscriberReportsAsUndeliveredEndsNoRetries`.
- **Cost.** `failed_count` can fall by 1.
