# G9: `doctor` called a killed consumer connected

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** It passed the check for up to 2 minutes after a kill during an attempt.
- **Cause.** `connected` includes a consumer that has an order and is silent.
- **Fix.** Only a waiting or very recent request passes, and 30 s of silence fail. `consumer exec` repeats `"running"` every 10 s, so that a live one is never that silent.
- **Other attempts and options.** The first version only warned, and so still exited with 0.
- **Test.** `TestOnlyAConnectedConsumerPasses` asserted the bug in its first case, which now expects the failure. `TestBridgeWithoutFreeSlotIsNotSilent` covers the bridge.
- **Cost.** One write every 10 s for each slow handler. Another consumer that works silently for 30 s fails `doctor`, unless it repeats `"running"` too.
