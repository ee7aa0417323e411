# T44: the upgrade deletes a current setpoint that the subscriber has failed

- **Found by** an independent tester (a model) of the MQTT markers and retries.
- **Symptom.** A repaired subscriber gets nothing. The failure stays reported.
- **Cause.** Since the fix of U43 and U45, a topic without a marker is taken to hold the predecessor of a failed order.
- **Fix.** The bridge reads the topic first; see T43.
- **Test.** `TestUpgradeKeepsACurrentSetpointThatTheSubscriberHasFailed`.
