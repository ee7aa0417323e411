# Refetch tests that timed out under load

**Problem.** With the race detector on an overloaded host, two refetch tests once timed out with `successor_overdue`. That problem needs a header that the log lacks, so it arose in their setup, a burst of 24 orders of 64 KiB at 20% loss.

**Measured** on in-process daemons. The setup alone completed in all 1,466 runs that ended within the time limit of their batch: 1,130 without the race detector in at most 3.2 s, and 336 with it and 16 or 32 daemons on one thread, in up to 48 s.
In those, round trips reached 500 ms, and many requests got no response. In two, the last order then waited for its retry delay, which had grown to its limit of 10 s. No run stalled for good.

**A defect of the tests.** Their small setpoint could arrive after the large orders, and so lie in a segment that was never pruned. The setup now waits for it first.

**Left to try.** A source's next delivery could end the retry delays of its other orders.

**Mutants.** `TestPowerLossDuringARefetchKeepsEveryEntry` fails without the sync of an append, and without the flag of a refetched record. It passes without the directory sync of a new segment.
`TestUnavailableAndFailedOrdersYieldToOtherPrunedOrders` fails without the timeout, without its doubling, and if failed orders rank first.
