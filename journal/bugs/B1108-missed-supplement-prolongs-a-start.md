# A missed supplement held a start for 20 s

**Found** by an independent tester (a model), on real processes of 29166018. A command with a lifetime of 12 s expired.

**Cause.** The wait for amendments prolonged the start's wait, but their arrival scheduled no evaluation.

**Fix.** It does, and the end of an unproven claim is polled.

**Test.** `TestMissedSupplementProlongsAStartOnlyUntilItArrives`.
