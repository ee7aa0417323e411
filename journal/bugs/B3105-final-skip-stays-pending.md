# A final skip was reported as pending

**Found** by an independent tester (a model), on real processes. After the station had left the successor's group, or a seal had omitted the successor, `coverage` said `pending` for good.

**Cause.** The receipt required a durable successor among the orders that still count, although the synced cursor had made the skip final.

**Fix.** If no successor counts anymore, the synced rank suffices. It costs nothing.

**Test.** `TestFinalSkipIsReportedAfterItsSuccessorStopsCounting`.
