# F45: a consumer that was deleted before the upgrade makes a new one skip valid orders (open)

- **Found by** an independent tester (a model) of the delivery and witness fixes.
- **Symptom.** A trial consumer for `test/*` was deleted under the second release. After the upgrade, the first consumer for `dosing/*` skipped and reported a valid command as handed to another consumer, and the setpoint before it.
- **Cause.** The fix of [E49](E49-rename-across-upgrade.md) counts each command up to an old tombstone's position as handed out.
- **Test.** `TestNewNameGetsCommandThatANameDeletedBeforeTheUpgradeFilteredOut` is the expected failure.

## Why it stays open

Proof: the second release removes a deleted consumer's state, and keeps only its name and position. Take the log "dose" (a command of `dosing/1`), "on" (`test/lamp`).
In one history the deleted consumer had the filter `test/*`, and "dose" is owed. In the other it had no filter and ran "dose", which must not be repeated.
Both leave the same log and the same tombstone. A reported skip is the lesser harm, and the changelog has the upgrade step.
