# U79: a command that ran after a report of `undelivered` left the earlier setpoint retained

- **Found by** an independent tester (a model) of the MQTT fixes.
- **Symptom.** The subscriber failed "close" as `undelivered`, so the bridge retained "open" again. The subscriber then applied "close", and a new subscription undid it.
- **Cause.** The bridge asked once in a connection whether a command had followed a setpoint. Since B73, a subscriber's report can change the answer.
- **Fix.** The list of subjects has `has_later_command` for an acknowledged setpoint too, and that overrides the earlier answer. Its revision changes when an order is no longer undelivered.
- **Test.** `TestCommandThatRunsAfterAnUndeliveredReportLeavesNoRetainedSetpoint`.
- **Cost.** Each changed list looks up the last handout of every subject. The setpoint stays retained for up to 2 s after the report.
