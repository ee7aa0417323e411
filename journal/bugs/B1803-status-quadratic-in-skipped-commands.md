# The status was quadratic in the skipped commands

**Found** by an independent tester (a model), on real processes of 29166018. With 4,000 expired commands of one subject, it locked the core for 14 s.

**Cause.** Each report evaluated its subject, which lists every command above the cursor.

**Fix.** Each subject is evaluated once, with all its reports.

**Test.** `TestStatusReadsEachSkippedCommandOnce`.
