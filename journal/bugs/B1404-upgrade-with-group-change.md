# An upgrade together with a change of groups skipped the setpoint in force

**Found** by an independent tester (a model), on real processes of 29166018. It showed as `applied`.

**Cause.** The migration applied the present groups to a position that was reached under others, and ignored the groups that the third release had saved.

**Fix.** It converts the position under the saved groups, and stores them as the view, so the first start sees an ordinary change of groups. A directory that 29166018 has converted no longer has that evidence.

**Test.** `TestPositionCountsForTheGroupsUnderWhichItWasReached`.
