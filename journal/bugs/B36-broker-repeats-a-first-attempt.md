# B36: an MQTT subscriber gets a command twice as `attempt` 1

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** The subscriber's acknowledgement was lost. After its reconnection, the broker sent the command again, unchanged.
- **Cause.** QoS 1 is at least once, and the bridge takes no part in the broker's repetition.
- **Test.** `TestSubscriberGetsNoSecondFirstAttemptOfACommand`, an expected failure.

## Why it stays open

Failed attempt: publishing with QoS 2. Mosquitto 2.0.11 then no longer says that a message has no subscriber, so a command that reached nobody counted as forwarded:
`TestMQTTBridgeLosesNothingWhileBrokerOrDaemonIsDown` and `TestMQTTBridgeRetriesUntilASubscriberArrives` failed. That silent loss is worse than a repetition that the
subscriber can recognize by its `id`. QoS 2 would also not help a subscriber at QoS 1, or one that crashes after it has acted.
