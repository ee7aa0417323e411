# A backup from before a change of groups ran a superseded setpoint

**Found** by an independent tester (a model), on real processes of 29166018. After the restore, the station ran "open" and then "close-south" again.

**Cause.** The fence passed with the heads of the backup's groups, before the certificate order was applied.

**Fix.** A token with other groups makes every rank wait for all heads, also across a restart, and the join then opens the fence again.

**Test.** `TestNewDiskWithFormerGroupsAwaitsAllHeads`, `TestJoinDuringTheFenceOfAWipeRunsNoSupersededSetpoint`, `TestTokenWithOtherGroupsHidesThePassedRankAfterARestart`.

**Cost.** Such a station repeats its setpoints only after the whole comparison.
