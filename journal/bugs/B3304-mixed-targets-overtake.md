# B3304: rows with different targets overtook each other

**Found by.** An independent tester (a model) of a fleet under load and faults, on real daemons.

**Symptom.** In a batch that alternated between two overlapping groups, 7 and 8 of 900 commands never ran, without any fault. They were reported as `overtaken`.

**Cause.** A row's predecessor was a row for other stations. Once that header was known, nothing followed the chain on to the station's own previous row.

**Fix.** The station follows the chain over the orders of any targets. Drafting also chains the rows that do not overlap, if a later command must wait for each.

**Test.** `TestChainLeadsOverTheOrdersOfOtherStations` and `TestChainOfACommandPassesEachEarlierRowAtItsStations` fail without the fix. The tester's script and its control pass.

**Cost.** A command whose predecessor is lost is 5 minutes late instead of 10 s. [One wait for a signed predecessor](../signed-predecessors.md) has the options and the limits.
