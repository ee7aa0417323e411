# B3509: in a cell, a command waited for the body of another group's order

**Found by.** An independent tester (a model) of the wait for signed predecessors, on real daemons.

**Symptom.** At 9.6 kbit/s, a small command ran after 36 s behind a predecessor of 30 KB that targeted no station of the cell.

**Cause.** The base sent the header of such an order only with its body, in the last lane, and nothing promoted a signed predecessor.

**Fix.** The base sends that header separately. A command with a predecessor moves the queued envelopes of its subject to the backlog, which precedes all bodies.

**Test.** `TestCellCommandDoesNotWaitForTheBodyOfAnotherGroup` and `TestCellSendsASignedPredecessorAheadOfOtherEnvelopes` each fail without their part. The tester's script takes under 2 s. Simulated at 60 kbit/s behind 200 envelopes for other groups, with five seeds, the promotion reduces 61 to 64 s to 7 to 11 s.

**Cost.** Each order above 1 KiB that targets no station of the cell takes the air time of one more envelope.

**Limit.** By reading: nothing promotes a predecessor that reaches the base after its command, or that a later join adds to the replay.
