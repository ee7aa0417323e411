# Refetch tests that timed out under load

**Problem.** With the race detector on an overloaded host, two refetch tests once timed out with `successor_overdue`. That problem needs a header that the log lacks, so it arose in their setup, a burst of 24 orders of 64 KiB at 20% loss.

**Measured** on in-process daemons. The setup alone completed in all 1,466 runs that ended within the time limit of their batch: 1,130 without the race detector in at most 3.2 s, and 336 with it and 16 or 32 daemons on one thread, in up to 48 s.
In those, round trips reached 500 ms, and many requests got no response. In two, the last order then waited for its retry delay, which had grown to its limit of 10 s. No run stalled for good.

**A defect of the tests.** Their small setpoint could arrive after the large orders, and so lie in a segment that was never pruned. The setup now waits for it first.

**Left to try.** A source's next delivery could end the retry delays of its other orders.

**Mutants.** `TestPowerLossDuringARefetchKeepsEveryEntry` fails without the sync of an append, and without the flag of a refetched record. It passes without the directory sync of a new segment.
`TestUnavailableAndFailedOrdersYieldToOtherPrunedOrders` fails without the timeout, without its doubling, and if failed orders rank first.

## A body that stays behind on a saturated host

`TestBacklogOfAFailedDiskIsWrittenWithinTheDiskCap` failed once under the race detector at a load of 80: after 30 s, one of 64 large orders had only its header.
Under forced CPU pressure, 6 of 51 runs fail; 4abc533 failed 1 of 33 under a lighter load. The source's responses expire, and that order's retry delay grows towards 10 s. That is K63.

The shard cache lives exactly as long as the longest retry delay, so each retry can encode the body again and expire again. With a forced delay of 10 s and 400 ms of encoding,
both versions failed 5 of 5 runs, and with 5 s none. A cache of 15 s (1a970481) cut that to 1 of 5. It is not on main: it is a partial fix, and the simulator has not run with it.
The expiry itself was [fixed later](bugs/B1043-responses-expire-at-a-starved-source.md).
