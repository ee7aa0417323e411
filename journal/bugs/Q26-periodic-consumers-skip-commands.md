# Q26: of two periodic consumers, the second never got a command

**Found by** an independent tester (a model) of the fixes of U12 and Q11.

**How it showed.** Two consumers that each open, read and exit took each other for renames, for good.

**Cause.** The fix of Q11.

**Fix.** That fix was removed.

**Test.** `TestPeriodicConsumersEachGetEveryCommand`.

**Cost.** Q11 is open again.
