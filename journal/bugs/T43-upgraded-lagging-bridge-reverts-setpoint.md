# T43: the upgrade of a lagging station reverts a newer retained setpoint

- **Found by** an independent tester (a model) of the MQTT markers and retries.
- **Symptom.** Two stations share topics with `--retain`. The one that is cut off is upgraded, and publishes its older setpoint over the other's.
- **Cause.** Since the fix of U43 and U45, only a marker protects an order that the station lacks, and an earlier release writes none.
- **Fix.** Before a repair, the bridge reads the topic if its marker is missing or names another order, and corrects the marker. SUBSCRIBE and UNSUBSCRIBE go in one write, so a bridge that dies leaves no subscription (U43). A station that is not synchronized also no longer deletes an order that it lacks because its own has failed.
- **Guard.** The broker can serve another client between the two packets. So a command is not sent, and fails, if neither the deletion before it nor a second empty message had a subscriber. One read cannot cover two round trips. T72 has what remains.
- **Options rejected, by reasoning.** A wait for `synchronized` would keep a station that is cut off from restoring its setpoints at a broker that has lost them. Without a read, that broker and one with the newer order of an earlier release give the same answers.
- **Tests.** `TestUpgradeOfALaggingBridgeRevertsNoRetainedSetpoint`, `TestSubscriptionThatCoversOnlyACommandHidesNoMissingSubscriber`.
- **Changed test.** `TestSetpointThatALaggingBridgeRepeatsConcurrentlyIsReplaced` pauses the bridge after this read, which is now its last.
- **Cost.** A round trip for each such topic and 200 ms, once in a connection. If the broker refuses the subscription or drops its retained message, the bridge acts on the markers alone, as before.
