# Q41: a late setpoint undid a command whose attempt was interrupted

- **Found by** a developer (a model), with the property test `TestActuatorEndsAtOrderInForceUnderRandomHistories`. It was not run on real processes.
- **Symptom.** A consumer crashed during the command "stop", which expired before its next attempt. The earlier setpoint "run" then arrived, and was handed out.
- **Cause.** Skipping the command discarded its attempts, and it had no result, so it no longer counted as one that may have run.
- **Fix.** The consumer's results keep such commands in a set of their own.
- **Test.** `TestLateSetpointUndoesNoInterruptedCommandThatHasExpired`.
- **Cost.** One more field in a consumer's state.
