# A failure that `coverage` had saved caused no event

**Found** by an independent tester (a model), on real processes of 29166018. The console was down meanwhile.

**Cause.** It saved only a time, which it compared with state receipts.

**Fix.** Events are differences from the saved [reports](../record-of-results.md#the-reports).

**Test.** `TestResultThatIsSavedWhileTheConsoleIsDownIsReported`.
