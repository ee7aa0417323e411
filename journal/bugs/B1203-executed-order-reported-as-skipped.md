# An executed command was reported as `cancelled`

**Found** by an independent tester (a model), on real processes of 29166018. After a wipe, a restore or a rename, `coverage --wait` exited with 0 for it.

**Cause.** `assessSkip` stated why the order would not run, although the record of whether it had was lost.

**Fix.** Every skip passes through `findPossibleEffect`, and is [`uncertain`](../uncertain-outcomes.md) if a record may be lost.

**Test.** `TestCancelledOrderIsSkippedOnlyIfNoRecordOfItCanBeLost`, `TestOrderThatMayHaveRunFailsTheGoalUnlessASetpointHasReplacedIt`, and `qualifySkips` in the promise check.
