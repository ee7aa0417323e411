# C16: an orderly stop failed a command that no handler had seen

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** 28 of 80 stops lost a command.
- **Cause.** The signal cancelled the request while the daemon saved the attempt. The MQTT bridge also abandoned its PUBLISH and its acknowledgement.
- **Fix.** `Consumer.Next` closes only its sending side, reads the answer, and returns an order with the new result `"unstarted"`. The daemon undoes a handout
  whose response header it cannot write. The MQTT bridge finishes its exchange.
- **Test.** `TestOrderThatIsHandedOutDuringCancellationIsReturnedUnstarted`, `TestUnstartedCommandIsFirstAttemptOfNextProcess`,
  `TestCommandThatCannotBeWrittenToClientStaysFirstAttempt` and `TestStopOfMQTTBridgeFailsNoCommand`. They fail at f9d45ab.
- **Cost.** With a hung daemon, `Next` returns up to 5 s after its context has ended.
