# V4: only about 4,200 damaged orders were fetched again

**Found by** an independent tester (a model), in the design review.

**How it showed.** After the loss of a data file, thousands of entries stayed damaged at a `synchronized` peer.

**Cause.** The daemon reported damage by making the core read the order, and the core refuses more than 4,096 waiting reads.

**Fix.** The core takes the whole list from the store ([S7](S7-X1-transient-read-error.md)). On real processes, 7,637 orders were then fetched again in 7 s, in one run.

**Test.** `TestEveryEntryOfALargeDamagedLogIsFetchedAgain`.

**Cost.** None beyond that of S7.
