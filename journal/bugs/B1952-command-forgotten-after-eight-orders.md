# A command was forgotten after 8 later orders

**Found** by an independent tester (a model), on real processes of 29166018. After a restart of the console, the page, the CSV and `coverage` had `no receipt`.

**Cause.** A state had a history of 8 results.

**Fix.** The [record of results](../record-of-results.md) has no such limit.

**Test.** `TestPageAndCoverageKeepACommandAfterManyOrdersAndARestart`.
