# `coverage` lacked the results of state surveys

**Found** by an independent tester (a model), on real processes of 29166018. A silent station with 5 heads had `no receipt` for a command that the console had shown as applied.

**Cause.** Only named heads were saved, and 8 in all.

**Fix.** The peer decodes every head into the [record of results](../record-of-results.md).

**Test.** `TestEveryHeadOfAStateIsSavedAsSoonAsItsOrderIsKnown`, `TestPageAndCoverageKeepACommandAfterManyOrdersAndARestart`.
