# B23, A2, G22: after a lost disk, the current setpoint undid a later command

**Found by** three independent testers (models), of the clients, the core and the operator's tools.

**How it showed.** "open" and the command "close" had run. After a wipe or a restore, the handler got "open" again.

**Cause.** A recovery handed out each current setpoint, and skipped each command. A station that joined a group did the same with that group's orders.

**Fix.** The rule of U12 counts a command that may have run on the lost disk, or that was passed before the device joined its group.

**Test.** `TestRecoveredSetpointUndoesNoCommandAndIsReportedAtAnyAge` and `TestJoinedGroupUndoesNoCommandOfThatGroup`.

**Cost.** A spare does not get a standing setpoint that any command of its subject has followed. It reports that until the setpoint is replaced or the skip is dismissed.
If the command reaches the log only after the setpoint was handed out, only the command's skip is reported.
