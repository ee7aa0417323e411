# B71: the repetition of a lost setpoint was dropped if it had no subscriber

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** Without `--retain`, a broker lost its state, and the bridge reconnected before the subscriber. The subscriber never got the current setpoint, and the station was healthy.
- **Cause.** `repeatOrder` took a missing subscriber or a refusal for the end of the repair.
- **Fix.** It retries, with a delay of up to 15 s, while the setpoint is current and no command has followed. Before a retry it reads the other bridges' markers again, so that a lagging station does not follow a newer repetition.
- **Test.** `TestLostSetpointIsRepeatedUntilASubscriberArrives`.
- **Cost.** One message for each such subject and one read of the markers every 15 s, until a subscriber arrives.
- **Follow-up.** T81 extends the repetition to a bridge that has restarted.
