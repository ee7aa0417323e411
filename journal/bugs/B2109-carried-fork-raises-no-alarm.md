# A fork in a bundle raised no alarm

**Found** by an independent tester (a model), on real processes of 29166018. The bundle was refused, but the station stayed healthy and logged nothing.

**Cause.** `Import` compared the heads, and never called `examineFork`.

**Fix.** It passes the first contradicting rotation to `examineFork`, and the daemon logs each refused import.

**Test.** `TestImportedBranchRaisesTheForkAlarm`.
