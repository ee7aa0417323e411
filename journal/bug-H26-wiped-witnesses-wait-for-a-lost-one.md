# H26: wiped witnesses wait for one that never returns

**Found by** the developers, in 1 of 8 simulations of a [lead](leads-of-the-second-release.md) of the second release.

**How it shows.** All three witnesses lose their disks, and one stays down. In 18 of 18 simulations, with three arrangements of the witnesses' `bootstrap` lists, both others were still recovering after 11 minutes,
and a station that had every order was not `synchronized`. When the third went down within a second after its start instead, that happened in 4 of 6; in the other two, one witness recovered.

**Cause.** By reading, each recovery waits for the answer of the absent witness, and a recovering witness issues no checkpoint.

**Test.** `TestIntactStationIsSynchronizedWhenAllWitnessesAreWipedAndOneNeverReturns`, an expected failure. It requires that the station runs a new command meanwhile, and that closing both recoveries ends the stall.

## Why it stays open

No fix was attempted. The remaining witnesses cannot tell a lost witness from one that is cut off with an intact disk, and that holds confirmed orders which they lack.
A timeout would thus let them vouch for an incomplete set, so the operator decides with `recovery close`. This argument does not rule out a fix that uses the holdings of other peers.
