# G30: a restore across a change of groups kept a stale result

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A station applied "close", was backed up, moved to another group and applied its "open". After the restore, "close" was `applied` and the gate was open.

**Cause.** The backup had the earlier groups and results, so no view changed.

**Fix.** After a restore, a current setpoint is reopened if its subject has a setpoint of another group that the lost disk may have held.

**Test.** `TestRestoreRepeatsSetpointThatAnotherGroupMayHaveReplaced`.

**Cost.** Such a setpoint is repeated as attempt 2, or skipped and reported if a command has followed it, also if the groups never changed.
If the other setpoint is not in the backup, the result stands until the consumer has read it.
