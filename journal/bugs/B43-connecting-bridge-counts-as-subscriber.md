# B43: a bridge that connected made the broker accept another bridge's orders

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** Two bridges shared a broker, and the subscriber had no session. While the second connected, the first one's setpoints were acknowledged and lost. The station was healthy.
- **Cause.** To read the retained orders, a bridge subscribes to the whole prefix for at least 200 ms. The broker then no longer reports that a message has no subscriber.
- **Fix.** A bridge no longer subscribes to the orders; see U43. The rest of this file describes the first attempt, which caused U45 and was removed.
- **First attempt.** A bridge announces its read in a retained message, and waits 200 ms if another bridge listens. The others pause until the read ends. An order that overlaps a read anyway fails, and a setpoint is retried.
- **Options rejected, by reasoning.** Filters for the bridge's own subjects do not help if subjects overlap or a pattern is no topic filter. Unsubscribing at once only narrows the window, and a broker may then drop the retained messages.
- **Test.** `TestBridgeThatConnectsHidesNoMissingSubscriberFromAnother`.
- **Cost.** Each connection delays the other bridges' orders by about 0.5 s, and at most by 4 s.
- **Limits.** It needs retained messages, access to `quorumcast-bridge/#`, and upgraded bridges. A read counts as ended after 3 s. Any other client that subscribes to the topics also counts as a subscriber.
