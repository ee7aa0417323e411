# F47: after the upgrade, a command for a group that the station never had withholds its setpoint (open)

- **Found by** an independent tester (a model) of the delivery and witness fixes.
- **Symptom.** One subject had "close" for south and a later command for east. A north station deleted a trial consumer under the second release, was upgraded, and moved to south. It skipped and reported "close".
- **Cause.** The fix of [Z52](Z51-Z52-old-rename-hides-command.md) counts each command of any group up to a tombstone's position as one that may have run.
- **Test.** `TestUpgradeWithholdsNoSetpointForACommandThatNoDeletedNameGot` is the expected failure.

## Why it stays open

Proof: the second release keeps only the name and position of a deleted consumer, and its states record neither earlier groups nor when a consumer was created.
In one history the station was always in north, and "close" is owed. In the other it was in east, where the deleted name ran the command; it then moved to north, and the remaining
consumer was created and passed both orders. There "close" would undo the command. Both leave the same log, tombstone and consumer state.
A reported skip is the lesser harm, and the changelog has the upgrade step.
