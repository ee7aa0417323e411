# F43: E43 remained at a station that recovered under 631e980 (partly open)

- **Found by** an independent tester (a model) of the delivery and witness fixes.
- **Symptom.** A north station was wiped under 631e980, and reported the command "close" as recovered. It was upgraded and moved to south, ran south's earlier setpoint "open", and was healthy.
- **Cause.** The fix of [E43](bug-E43-leaving-group-undoes-recovered-command.md) added `UncertainCommands`, and filled it only for old states without a view. Those of 631e980 have one.
- **Fix.** Each start adds the commands that a state reports as recovered, undone, uncertain or inherited.
- **Test.** `TestLeavingAGroupUndoesNoCommandReportedBeforeTheUpgrade`.
- **Cost.** A pass over at most 64 reports for each consumer at the start.

## Why it stays open

Failed attempt: the fix above is kept, but the state has no report of a command that was over 24 hours old at the recovery, or that 64 later reports have displaced.
`TestLeavingAGroupUndoesNoUnreportedCommandRecoveredBeforeTheUpgrade` is the expected failure. Not tried, for lack of time: a new state version, so that the passed commands
of such a state are assessed once while its groups are unchanged.
