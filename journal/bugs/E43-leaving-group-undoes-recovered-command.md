# E43: a recovered station undid a command when it left that command's group

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** A wiped station of north rightly skipped "open" for all and the later command "close" for north. It moved to south, ran "open", and was healthy.
- **Cause.** Whether a skipped command may have run was derived again under the present groups, which it no longer targeted.
- **Fix.** The consumer saves each command that it skips and that may have run elsewhere (`UncertainCommands`). G47 remains for a command that it has not read before the change.
- **Tests.** `TestLeavingAGroupUndoesNoRecoveredCommand`, and `checkMove` of `TestActuatorEndsAtOrderInForceUnderRandomHistories`.
- **Cost.** One synced write for each batch of such skips.
