# Z1, Z2: a setpoint undid a command, and a command blocked a repair

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** Z1: a station left a group, and its handler ran "run" after an emergency stop. A pin and a change of `--group` did the same. Z2: after a crash of the broker, a command that had not followed the current setpoint kept the bridge from repeating it.

**Cause.** `updateView` had no check for commands. That of `GetSubject` accepted a later sequence number or a later issue time, also of a skipped command.

**Fix.** Both use one invariant: a passed setpoint is not handed out if the last order of its subject that the consumer may have got is a later command. A handed command is ordered by sequence number. A skipped one counts, by issue time, only if it may have run on a lost disk or under another name. An abandoned command never counts, or a false branch could keep its setpoint in force. After a change of view, the withheld setpoint is a reported skip, since the command need not have replaced the withdrawn setpoint.

**Failed attempt.** The first version counted every skipped command with a later issue time. The new property test showed a consumer that then stayed at a withdrawn setpoint.

**Test.** `TestChangeOfViewUndoesNoCommand`, `TestInvariantsHoldUnderRandomChangesOfGroups`, `TestCommandThatDidNotFollowSetpointAllowsItsRepetition`, `TestAbandonedCommandBlocksNoSetpoint`.

**Cost.** A change of view scans the log once more for each affected subject that has a command. By reading: a held command that a later setpoint overtook still counts as the earlier order.
