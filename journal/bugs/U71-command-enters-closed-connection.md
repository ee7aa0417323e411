# U71: a command entered a connection that had ended at the marker of its deletion

- **Found by** an independent tester (a model) of the MQTT fixes.
- **Symptom.** With `--retain`, a command that was never sent failed as "may have arrived". The retries of B79 made that likely at a broker that refuses markers by disconnecting.
- **Cause.** `writeRetainedMarker` discards its error.
- **Fix.** The connection keeps the failure of any message, and the bridge checks it before it takes an order and before it sends a command. The command stays unstarted.
- **Test.** `TestCommandWaitsIfTheConnectionEndsAtTheMarkerOfItsDeletion`.
- **Cost.** None.
