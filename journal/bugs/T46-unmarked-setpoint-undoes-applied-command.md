# T46: a setpoint without a marker undid an applied command silently

- **Found by** an independent tester (a model) of the MQTT markers and retries.
- **Symptom.** A broker returned from a crash with a save from before the upgrade. The subscriber got the earlier setpoint again, and the command stayed `applied`.
- **Cause.** Since the fix of U43 and U45, `reportLostCommands` took a missing marker for an empty topic.
- **Fix.** With `--retain`, it fails such a command if the subject has a setpoint and no marker.
- **Test.** `TestAppliedCommandThatASetpointWithoutAMarkerMayUndoIsReported`.
- **Cost.** The command also fails if the broker has lost the setpoint too, as one without persistence does at each restart. The markers of the two cases are the same.
