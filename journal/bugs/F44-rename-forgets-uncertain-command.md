# F44: a new consumer name undid a recovered command of a former group

- **Found by** an independent tester (a model) of the delivery and witness fixes.
- **Symptom.** "Open" (south) was followed by the command "close" (north). The station was wiped, moved to south, and withheld "open". After a rename, or a deletion and reopening, it ran "open" and was healthy.
- **Cause.** A new name inherited only the commands that the earlier name was handed, not those that it had skipped because they may have run on a lost disk. Outside their group, the new name could not derive that again.
- **Fix.** `addHandedCommands` also passes on `UncertainCommands`, as attempts without a result.
- **Test.** `TestNewNameUndoesNoRecoveredCommandOfAFormerGroup`.
- **Cost.** If a deleted consumer had skipped a command that was probably but not provably new, a later name skips it too, as one "that another consumer was handed", unless it has `include_recovered`. A deletion before this fix left no such record.
