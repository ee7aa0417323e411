# Z41: the upgrade kept the silent skip of a pruned setpoint

- **Found by** an independent tester (a model) of the operator's tools, as a lead. It was reproduced on real processes, for an order to every device and for one to a group.
- **Symptom.** Under f9d45ab, the cap pruned a setpoint while the consumer was down. After the upgrade the station was `healthy`, and never ran it.
- **Cause.** The refetch serves only orders that a consumer has not passed, and the old state had no report of the skip.
- **Fix.** The conversion of such a state reopens each current, pruned setpoint that was passed without a result. It is then fetched and handed out after the catch-up as attempt 2, or skipped and reported.
- **Test.** `TestUpgradeReopensSetpointThatWasSkippedAsPruned` fails without the fix.
- **Limit.** As in Z5, a consumer with `start_at_end` does not get one from before its first order.
