# Applied orders of a cancelled sheet became `superseded`

**Found** by an independent tester (a model), on real processes of 29166018. Of 6 applied setpoints, the page showed 2 as skipped after their cancellation.

**Cause.** `resolveHeads` deleted the results of former heads, and the peer kept 8.

**Fix.** The [record of results](../record-of-results.md) keeps every result.

**Test.** `TestResultsOutlastLaterOrdersAndARestart`, `TestPageShowsReplacedSetpointsAsApplied`.
