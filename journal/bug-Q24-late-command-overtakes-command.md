# Q24: a command overtook an earlier command of another subject

**Found by** an independent tester (a model) of the fixes of U12 and Q11.

**How it showed.** "start-pump" ran before "open-valve", because a later setpoint of the pump preceded both in the log.

**Cause.** The late command took the setpoint's turn.

**Fix.** In that case the setpoint is postponed instead. If the later order is a command too, the log's sequence cannot hold for all three, and issue times decide.
A recent order that waits for an old late arrival also takes that one's priority, since a backlog of one subject delayed the new orders of others.

**Test.** `TestLateCommandOvertakesNoEarlierCommand` and `TestNewOrderDoesNotWaitForLateArrivalsOfAnotherSubject`.

**Cost.** None known.
