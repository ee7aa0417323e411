# K17, F13: an MQTT broker drops an order that it has acknowledged

- **Found by** `docs/integration.md` for a broker without persistence, and an independent tester (a model) of the clients and connectors for a full queue.
- **Symptom.** The subscriber never got the 1,001st order of its absence, and coverage passed.
- **Cause.** Mosquitto's PUBACK reports success although it drops the message. MQTT has no acknowledgement from a subscriber to a publisher.
- **Fix.** Partial: C13 restores current setpoints after a broker's crash, and the manual has the broker settings. For a full queue, the bridge sees the same
  packets as for a delivery, so it can neither report nor safely repeat the order. Only the subscriber's own acknowledgement shows it. An empty message is
  MQTT's only way to delete a retained one; it is now sent only if a predecessor can exist.
- **Test.** `TestOrderThatBrokerDropsIsReportedOrRepeated` is an expected failure.
- **Cost.** None.

## Crashes

An independent reviewer (a model) noted that a crash was silent only because commands had no marker. The bridge now retains a count after each command, and the peer saves it with the acknowledgement, so a power cut
of both loses nothing. A command above the broker's count fails without a retry. An applied one fails only if the broker has an earlier setpoint of its subject. A marker that is missing counts only
if the broker returns a probe, since an access list can withhold markers. The first version asked for the subject's state, which is pending during the holds after a start, and so missed an undone command in 1 of 10 runs of its test. A marker for each command would need an expiry, which looks like a loss.

A lagging station repeated its older setpoint last if its bridge reconnected last. It now reads the other bridges' markers first, and waits while it is not synchronized and lacks their order. Without the first condition,
the marker of a retired station would block a repair for good. Two bridges can both read before either writes, so each reads again 4 s after its repetitions.

- **Tests.** `TestCommandThatABrokerCrashMayHaveLostOrUndoneIsReported`, `TestFirstCommandThatABrokerCrashMayHaveLostIsReported`, `TestBrokerThatLosesNothingFailsNoCommand`,
  `TestLaggingBridgeThatReconnectsLastRevertsNoSetpointAfterBrokerCrash`, `TestSetpointThatALaggingBridgeRepeatsConcurrentlyIsReplaced`. `TestRetainedSetpointUndoesNoLaterCommand` now expects the failure of its command.
- **Cost.** One more message for each command. A broker that returns without its state fails the commands of the last 24 hours that have no result, although most were delivered.
- **Limits.** A lagging station still reverts a setpoint until it has caught up if it forwards its order for the first time, or if no current station's bridge is connected.

## Why it stays open

Proof: a broker that queues an order and one that drops it send the same PUBACK, and nothing else. The first history forbids a repetition of a command, and the second needs one.
Likewise, a broker that has lost a command in a crash and one that delivered it before the crash return with the same retained messages, so the command can only be reported.
A setpoint that an earlier release has forwarded has no marker, whether the broker has lost it or not. A loss needs a repetition, and otherwise a repetition by a lagging station reverts a newer setpoint (T43).
`TestSetpointThatAnEarlierReleaseHasForwardedIsRepeatedAfterABrokerCrash` is the expected failure.
