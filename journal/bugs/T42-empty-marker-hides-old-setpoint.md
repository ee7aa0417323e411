# T42: the marker `none` hid a setpoint that an earlier release had retained

- **Found by** an independent tester (a model) of the MQTT markers and retries.
- **Symptom.** In a rolling upgrade with shared topics, an old bridge retained a setpoint after a new one had deleted it for a command. Every new subscription got it, for good.
- **Cause.** The fix of U43 and U45 trusted the marker, which an old bridge does not update.
- **Fix.** A bridge with `--retain` deletes the topic before every command of a subject that has a setpoint, and once in each connection if a command has followed the setpoint.
- **Test.** `TestSetpointThatAnEarlierReleaseRetainsAfterADeletionIsDeleted`.
- **Cost.** More empty messages.
