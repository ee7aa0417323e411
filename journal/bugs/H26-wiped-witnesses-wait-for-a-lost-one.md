# H26: wiped witnesses wait for one that never returns

**Found by** the developers, in 1 of 8 simulations of a [lead](../leads-of-the-second-release.md) of the second release.

**How it shows.** All three witnesses lose their disks, and one stays down. In 18 of 18 simulations, with three arrangements of the witnesses' `bootstrap` lists, both others were still recovering after 11 minutes,
and a station that had every order was not `synchronized`. When the third went down within a second after its start instead, that happened in 4 of 6; in the other two, one witness recovered.

**Cause.** By reading, each recovery waits for the answer of the absent witness, and a recovering witness issues no checkpoint.

**Test.** `TestIntactStationIsSynchronizedWhenAllWitnessesAreWipedAndOneNeverReturns`, an expected failure. It requires that the station runs a new command meanwhile, and that closing both recoveries ends the stall.

## Why it stays open

Failed attempt: a recovering witness issued checkpoints after 2 minutes if it held the listings of a majority of the witnesses, itself included, and every order of its neighbors. The snapshot's quorum was unchanged.
In the simulation above, the station then became `synchronized`. But so did a station that lacked an order which all three witnesses had held, while the third was only cut off
(`TestWipedWitnessesVouchForNoLogThatLacksAnOrderOfTheAbsentOne`: 3 of 4 orders). The attempt was not kept, and that test guards against it.

The two tests also show that the holdings of other peers cannot help: every reachable peer holds the same three orders in both. Only the operator knows that the witness is gone, and says so with `recovery close`.
