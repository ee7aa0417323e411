# F43: E43 remained at a station that recovered under 631e980

- **Found by** an independent tester (a model) of the delivery and witness fixes.
- **Symptom.** A north station was wiped under 631e980, and reported the command "close" as recovered. It was upgraded and moved to south, ran south's earlier setpoint "open", and was healthy.
- **Cause.** The fix of [E43](E43-leaving-group-undoes-recovered-command.md) added `UncertainCommands`, and filled it only for old states without a view. Those of 631e980 have one.
- **Fix.** The upgrade adds the commands that a state reports as recovered, undone, uncertain or inherited.
- **Test.** `TestLeavingAGroupUndoesNoCommandReportedBeforeTheUpgrade`.
- **Cost.** A pass over at most 64 reports for each consumer.

## Second fix

The state has no report of a command that was over 24 hours old at the recovery, or that 64 later reports have displaced.

- **Fix.** The upgrade to state version 3 stores the commands that the saved view matches and that were passed without a handout, as `UnassessedCommands`.
  Such a command counts as possibly run if the recovery snapshot, a lost state or an earlier name covers it. That is assessed on use, since the states are loaded before the core exists.
- **Rejected.** Counting all of them as uncertain: a command that merely expired would withhold a setpoint.
- **Tests.** `TestLeavingAGroupUndoesNoUnreportedCommandRecoveredBeforeTheUpgrade` fails without the fix. `TestCommandThatExpiredBeforeTheUpgradeWithholdsNoSetpoint` guards against the rejected form.
- **Cost.** One pass over the log's index for each consumer at the upgrade.
- **Limit.** If the station had already left the command's group under that build, neither its state nor its snapshot names the group any more. That is [G47](G47-command-of-former-group.md).
