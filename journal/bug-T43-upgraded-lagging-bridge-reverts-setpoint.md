# T43: the upgrade of a lagging station reverts a newer retained setpoint

- **Found by** an independent tester (a model) of the MQTT markers and retries.
- **Symptom.** Two stations share topics with `--retain`. The one that is cut off is upgraded, and publishes its older setpoint over the other's.
- **Cause.** Since the fix of U43 and U45, only a marker protects an order that the station lacks, and an earlier release writes none.
- **Test.** `TestUpgradeOfALaggingBridgeRevertsNoRetainedSetpoint`, an expected failure.

## Why it stays open

No attempt was made, for lack of time. A wait for `synchronized` alone would keep a station that is cut off from restoring its setpoints at a broker that has lost them.
