# Q31 and U22: a new command overtakes a recovered setpoint, which is then skipped

- **Found by** independent testers (models) of the ordering of a subject's orders.
- **Symptom.** During a catch-up, a pump started without its setpoint, which was skipped and reported. In Q31 the station had lost its disk. In U22 it had joined a group whose setpoint was older than its first start.
- **Cause.** Every recovered setpoint waited for the whole catch-up, which might hold a later command, while a new command did not. The consumer could not know whether it did.
- **Fix.** The witnesses' listings already name every command of the lost disk. They now name its subject too, so the core says of each setpoint whether a later command is missing (`witness/commands.go`).
  Only such a setpoint waits, and only during a recovery. That replaces the timer and the special case of [Z23](Z23-command-releases-recovered-setpoint.md).
- **Test.** `TestRecoveredSetpointPrecedesNewCommandDuringCatchUp`, `TestSetpointWaitsForAListedCommandThroughAnOutageAndARestart` and `TestCommandThatOneWitnessInventsHoldsNoSetpoint`.
- **Cost.** 4 bytes for each listed command, and one flag in the request. Old and new peers still link.
- **Failed attempt.** Letting the new command end the setpoint's wait. The setpoint then undid a command of the backlog (Z23).

## Why it stays open

U22 is fixed, and so is Q31 with upgraded witnesses.

Proof for the rest: a witness of the second release lists a command without its subject, and after `recovery close` there is no listing. If the missing command has the setpoint's subject, the setpoint must not run.
If it has another, the setpoint must run before the new command, which must not wait. The station has the same records in both histories.
`TestRecoveredSetpointPrecedesNewCommandWithoutSubjectsInListings` is the expected failure.
