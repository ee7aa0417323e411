# Q31 and U22: a new command overtakes a recovered setpoint, which is then skipped

- **Found by** independent testers (models) of the ordering of a subject's orders.
- **Symptom.** During a catch-up, a pump started without its setpoint, which was skipped and reported. In Q31 the station had lost its disk. In U22 it had joined a group whose setpoint was older than its first start.
- **Cause.** Both setpoints count as recovered. They wait for the backlog, which may hold a later command, while a new command does not.
- **Test.** `TestRecoveredSetpointPrecedesNewCommandDuringCatchUp`, an expected failure.

## Why it stays open

Failed attempt: letting the new command end the setpoint's wait. The setpoint then undid a command of the backlog ([Z23](bug-Z23-command-releases-recovered-setpoint.md)), which is worse than a reported skip.
Not tried for U22: exempting a station that has never lost a disk.
