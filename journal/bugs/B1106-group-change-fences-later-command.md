# A change of groups fenced a command that was issued after it

**Found** by an independent tester (a model), on real processes of 29166018. The link was down for 15 s after the start, and a command of its twelfth second never ran.

**Cause.** A lowered cursor was dated by the first evaluation that knew the time.

**Fix.** It takes the date of the change.

**Test.** `TestChangeOfGroupsFencesNoCommandThatFollowsItsStart`.
