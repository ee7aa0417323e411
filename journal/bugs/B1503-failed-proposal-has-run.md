# The console said "nothing was published" of a command that had run

**Found by** an independent tester (a model).

**Symptom.** The peer's disk was full and it had relayed the order, or another console had published it.

**Cause.** The console inferred that from its peer's log.

**Fix.** It no longer makes that claim, and says to check `coverage`. Recording its attempts and requiring a synchronized peer was rejected: another console behind a partition refutes that too.

**Test.** `TestMissedDeadlineDoesNotClaimThatNothingWasPublished`.

**Cost.** The operator must check even if nothing has left the console.
