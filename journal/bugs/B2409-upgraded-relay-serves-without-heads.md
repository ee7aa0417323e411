# An upgraded relay served as a witness without copying the heads

**Found** by an independent tester (a model), on real processes of 29166018. Its station ran a superseded setpoint.

**Cause.** The migration set `NeedsCopy` only during a recovery.

**Fix.** It is set unless the peer holds the counters of stations, as a witness of the third release does. A relay that 29166018 has converted cannot be told from such a witness that no station has named since, and is not repaired.

**Test.** `TestOnlyAPeerThatHasServedAsAWitnessNeedsNoCopyOfTheHeads`.
