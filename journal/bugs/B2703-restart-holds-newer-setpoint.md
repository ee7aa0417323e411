# After a restart, the wait of a join held newer orders (B2703)

**Found** by an independent tester (a model), on real processes. With two of three witnesses down, a setpoint that was issued 8 s after a join was held without a timeout once the daemon had restarted.

**Cause.** The wait also holds a postdated order that arrived before the change, and told that by monotonic times. After a restart, every stored order looks like one.

**Fix.** The record of the groups stores the highest issue time that the station knew at the change. An order with a later one cannot have arrived before it.

**Test.** `TestRestartAfterAJoinHoldsOnlyTheOrdersFromBeforeIt`. The exhaustive check had hidden the bug by `GroupsObservedAt = -1`, and now takes every order for a stored one.
It excuses a wait only above the passed rank, lets a decision change only `SuccessorRank` of a new handout's cursor, and judges `superseded` by a ghost variable. Three mutants cover the wait.

**Cost.** One number in the journal. If the station knew a postdated order at the change, a restart still holds the stored orders up to its issue time.
