# M42: short outages add up, and a station skips a setpoint that its gateway is about to fetch

**Found by** an independent tester (a model) of the refetch fixes, on real processes.

**Symptom.** A station waited for its capped gateway, and its link failed five times for 15 s. It skipped the setpoint, which the witnesses held.

**Cause.** The report of a witness was ignored while its link was unresponsive or closed. The station was still current for 30 s, so those seconds counted toward the minute without a source.

**Fix.** Silence retracts no report. The last one stands while the link is open, and for a minute after it closes; by then a station without another witness is not current, which resets the count.
An unanswered poll of a witness that has answered before no longer counts as "no source" either.

**Not chosen.** Resetting the count at each report of state 1. Capped witnesses take turns with the orders and report state 1 for the others, so by reading they would keep resetting each other.

**Test.** `TestPrunedOrderKeepsItsSourceDuringShortOutagesOfAWitness`.

**Cost.** A skip can come a minute later. A station that stays current by another witness still skips the setpoint if the one that sought it is away for over two minutes.
