# The drift of another group's lower setpoint is hidden (open)

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A station had one bridge for each of two groups, with a common subject. The gate with the earlier setpoint was moved by hand, and neither `state --survey` nor the console showed it.

**Cause.** A state receipt has only the device's heads, and `interpretResult` drops the fault of any other order.

**Fix.** None. The receipt would have to state the heads of each consumer, and the operator's peer, which decodes it by a checksum, does not know a station's consumers. That is a change of the format. Keeping the fault alone would leave an alarm that no state receipt raises or ends.

**Test.** `TestDriftBelowTheSetpointOfAnotherGroupRaisesTheAlarm` is an expected failure. It covers the reader's half.
