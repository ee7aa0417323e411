# E42: the upgrade reopened a pruned setpoint, which undid a later command

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** A capped station of the second release ran "open" and the command "close", and its consumer was renamed. The upgrade opened the gate.
- **Cause.** The fix of Z41 reopens a passed setpoint, and an old state has no record of what an earlier name or a lost disk ran.
- **Fix.** In the subject of such a setpoint, each command that the old state has passed without a result counts as one that may have run.
- **Tests.** `TestUpgradeUndoesNoPassedCommandWithAPrunedSetpoint`.
- **Cost.** If that command expired unread, the setpoint is skipped and reported although it could run.
