# B51: a bridge that may not subscribe kept a setpoint retained after a command

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** After a restart of the station and its bridge, a command left the earlier setpoint retained. The next subscription got it again, and the station was healthy.
- **Cause.** The setpoint was held during the first repairs, so its topic stayed unknown, and the bridge took unknown for empty.
- **Fix.** Before a command, a bridge with `--retain` also deletes the message of an unknown topic, if the subject has a setpoint.
- **Test.** `TestBridgeThatMayNotSubscribeDeletesAHeldSetpointBeforeACommand`.
- **Cost.** At most one more empty message for each subject and connection.
- **Limits.** Such a bridge does not see a setpoint that a broker's crash brings back, or one that its own log lacks. Deleting blindly at each connection could remove another station's newer setpoint.
