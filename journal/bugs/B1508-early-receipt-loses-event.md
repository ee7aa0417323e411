# A receipt that preceded its order caused no event

**Found** by an independent tester (a model), on real processes of 29166018. The console showed `failed`, and never emitted `order.failed`.

**Cause.** Only one of the paths that change a row recorded the change.

**Fix.** Events are differences from the saved [reports](../record-of-results.md#the-reports).

**Test.** `TestResultThatPrecedesItsOrderIsReportedWithIt`.
