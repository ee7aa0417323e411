# B3508: a draft signed a predecessor that the seal omits

**Found by.** An independent tester (a model) of batches, bundles and consoles, on real daemons.

**Symptom.** A command that was drafted with `--data` and `--known` waited for an order that had missed the rotation's seal, and that no peer accepts.

**Cause.** Orders from files and consoles were not checked against the seal, even where the log of `--data` has it.

**Fix.** With `--data`, drafting ignores each such order that no seal or supplement lists, prints a warning, and signs the highest remaining one.

**Test.** `TestDraftSignsNoPredecessorThatTheSealOmits` fails without the fix. The tester's script and its control pass.

**Limit.** Without `--data` there is no seal to check, and the draft says so. It still signs the order: most are sealed, and a late command is better than one that overtakes its predecessor.
