# E45: with `include_recovered`, a setpoint undid a later command that had expired

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** "Open" and the command "close" had run. After a wipe or a rename the handler got "open" alone.
- **Cause.** The option turned the check off, on the assumption that the command is handed out again.
- **Fix.** The special case is gone: a command that may have run withholds the setpoint unless it will be handed out. The setpoint waits until that command has arrived and its short holds have ended, for any consumer.
- **Tests.** `TestIncludeRecoveredUndoesNoCommandThatItCannotRepeat`, `TestNewNameWithIncludeRecoveredUndoesNoExpiredCommand`, and `checkReplay` of `TestActuatorEndsAtOrderInForceUnderRandomHistories`.
- **Cost.** With that option, a recovered setpoint now waits for a listed later command. One that expires between the two handouts is reported as expired.
