# B3306: after a power cut, a pump ran the cancelled orders that its neighbor had stored

**Found by.** An independent tester (a model), on real processes. 29166018 has it too.

**Symptom.** 8 of 8 pumps ran a superseded setpoint, and 6 a cancelled command, although every witness had the successors and was in reach.

**Cause.** An order that arrived after the start did not wait, since its source names its successors. That source was still catching up itself.

**Fix.** After a start or an outage, an order that was issued earlier and comes by catch-up waits until the station has every header of a witness's checkpoint, for at most 10 s. See [Evidence about successors after a wait](../outdated-successors.md).

**Test.** `TestCancelledOrderOfALaggingNeighborDoesNotRunAfterAStart` and `TestCancelledOrderOfALaggingNeighborDoesNotRunAfterAnOutage`. `TestOrderOfALaggingNeighborWaitsOnlyForALimitedTime` and `TestNewOrderDoesNotWaitForACheckpointAfterAStart` bound the wait.

**Cost.** Such an order waits for the headers of the whole backlog, or for the 10 s.
