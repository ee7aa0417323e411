# B23, A2, G22: after a lost disk, the current setpoint undid a later command

**Found by** three independent testers (models), of the clients, the core and the operator's tools.

**How it showed.** "open" and the command "close" had run. After a wipe or a restore, the handler got "open" again.

**Cause.** A recovery handed out each current setpoint, and skipped each command. A station that joined a group did the same with that group's orders.

**Fix.** The rule of U12 counts a command that may have run on the lost disk, or that was passed before the device joined its group.
That alone left 91 of 400 subjects wrong on real processes at 1.5 Mbit/s and 20% loss, because a catch-up fetches small orders first and a third of the commands had 3 KB.
An independent tester (a model) found the same, as Q21. So recovered setpoints also wait for the catch-up, as in G24.

**Test.** `TestRecoveredSetpointUndoesNoCommandAndIsReportedAtAnyAge`, `TestRecoveredSetpointWaitsForCommandsOfBacklog` and `TestJoinedGroupUndoesNoCommandOfThatGroup`.

**Cost.** A spare does not get a standing setpoint that any command of its subject has followed. It reports that until the setpoint is replaced or the skip is dismissed.
Recovered setpoints are up to 90 s later.

## Why it stays open

Failed attempt: the wait ends after 90 s, so a longer catch-up can still bring the command after its setpoint was handed out. The command's skip then says so, at any age (`TestCommandThatARecoveredSetpointHasUndoneIsReportedAtAnyAge`).
Without a timeout, a spare on UHF would get no standing setpoint for hours, and a witness's listing does not name a command's subject. `TestRecoveredSetpointUndoesNoCommandOfSlowBacklog` is the expected failure.
