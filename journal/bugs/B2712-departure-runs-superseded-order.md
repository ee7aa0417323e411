# A station that left a group ran a superseded setpoint (B2712)

**Found** by an independent tester (a model), on real processes. Stations left a group while they were off, and got the certificate before an older order of their remaining group. The valves went half, open, close.

**Cause.** Only a join waited for the heads. A departure also releases stored setpoints, for which no source has named the successors in the remaining groups.

**Fix.** Every change of groups waits for the heads of a majority. `Evidence.IsJoining` is true for a departure too.
Holding only the released setpoints was rejected by reasoning: a reader without a cursor has no record of what was superseded.

**Test.** `TestDepartureFromAGroupAwaitsTheHeadsOfTheRemainingOnes`, for an order and for an installation.

**Cost.** Without a majority of the witnesses, a departure holds the older orders that have not run, and `current`, until `recovery close`.
