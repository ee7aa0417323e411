# T44: the upgrade deletes a current setpoint that the subscriber has failed

- **Found by** an independent tester (a model) of the MQTT markers and retries.
- **Symptom.** A repaired subscriber gets nothing. The failure stays reported.
- **Cause.** Since the fix of U43 and U45, a topic without a marker is taken to hold the predecessor of a failed order.
- **Test.** `TestUpgradeKeepsACurrentSetpointThatTheSubscriberHasFailed`, an expected failure.

## Why it stays open

No attempt was made, for lack of time. The bridge would have to know whether the failed order had reached the broker.
