# Each start of a renamed bridge fenced a subject (B2701)

**Found** by an independent tester (a model), on real processes, in a review of the fixes since 29166018. The old name had run the setpoint of a group that the station then left. The new name repeated its setpoint at each start, and skipped a command from before that start.

**Cause.** `adoptCursors` moved the cursor to that setpoint at each `Open`. The cursor was then void, and was lowered with a new fence.

**Fix.** The adoption stores the setpoint's rank as the successor, and is not repeated once the cursor has been lowered from it. Ignoring such setpoints was rejected: a name that returns must still run its own setpoint again.

**Test.** `TestSetpointOfAFormerGroupFencesAnAliasOnlyOnce`.
