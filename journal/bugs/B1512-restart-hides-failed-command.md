# A restart hid a failed command

**Found** by an independent tester (a model), on real processes of 29166018. 16 later orders of its subject made the station `ok`.

**Cause.** The log was cut before any order had its counts.

**Fix.** Loading keeps each command of the last 24 hours, up to 1,000 of a subject and target.

**Test.** `TestFailedCommandOutlastsManySuccessorsAndARestart`.
