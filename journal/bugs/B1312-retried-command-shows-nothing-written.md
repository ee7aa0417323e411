# A command in progress read "nothing was written"

**Found** by an independent tester (a model), on real processes of 29166018. The first attempt had failed unwritten, and the retry was moving the valve.

**Cause.** The receipt returned the recorded failure before it looked for an attempt. The same text also outlived a later interruption and a restore.

**Fix.** A command with an attempt in progress is `pending`. `describeFailure` qualifies a failure without effect whenever another attempt may have acted.

**Test.** `TestFailureWithoutEffectDescribesOnlyItsOwnAttempt`.
