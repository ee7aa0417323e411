# B23, A2, G22: after a lost disk, the current setpoint undid a later command

**Found by** three independent testers (models), of the clients, the core and the operator's tools.

**How it showed.** "open" and the command "close" had run. After a wipe or a restore, the handler got "open" again.

**Cause.** A recovery handed out each current setpoint, and skipped each command. A station that joined a group did the same with that group's orders.

**Fix.** The rule of U12 counts a command that may have run on the lost disk, or that was passed before the device joined its group.
That alone left 91 of 400 subjects wrong on real processes at 1.5 Mbit/s and 20% loss, because a catch-up fetches small orders first and a third of the commands had 3 KB.
An independent tester (a model) found the same, as Q21. So recovered setpoints first waited for the catch-up, for at most 90 s.
That failed on a slow link, and the 90 s also ran while the link was down. Now a setpoint waits, without a timeout, for exactly the later commands that the witnesses list for its subject ([Q31](Q31-U22-command-overtakes-recovered-setpoint.md)).
It also waits for an inquiry about such a command, and is skipped if every copy of that is pruned.

**Test.** `TestRecoveredSetpointUndoesNoCommandAndIsReportedAtAnyAge`, `delivery/recovered_test.go`, `peer/later_command_test.go` and `TestJoinedGroupUndoesNoCommandOfThatGroup`.

**Cost.** A spare does not get a standing setpoint that any command of its subject has followed. It reports that until the setpoint is replaced or the skip is dismissed.
With witnesses of the second release, a recovered setpoint waits for the later commands of all subjects, however long they take.

## Why it stays open

Proof: after `recovery close` without any answer, the station has no listing. If its catch-up then stalls, it cannot tell a backlog with a later command from one without, and the operator has asked for its setpoints.
It hands them out after 2 minutes without an order. The command's skip then says so, at any age (`TestCommandThatARecoveredSetpointHasUndoneIsReportedAtAnyAge`).
`TestSetpointUndoesNoCommandOfAStalledCatchUpWithoutListings` is the expected failure.
