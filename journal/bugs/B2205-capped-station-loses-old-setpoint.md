# A capped station waited a minute for a pruned old setpoint

**Found** by an independent tester (a model), on real processes of 29166018. A command overtook it meanwhile.

**Cause.** Only a comparison of heads supplies it, and that of the start had used up the interval.

**Fix.** A needed head has the exemption that a damaged one had: one comparison at once, and then one a minute.

**Test.** `TestCappedStationFetchesAPrunedOldSetpointJustAfterItsStart`.
