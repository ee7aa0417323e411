# K17, F13: an MQTT broker drops an order that it has acknowledged

- **Found by** `docs/integration.md` for a broker without persistence, and an independent tester (a model) of the clients and connectors for a full queue.
- **Symptom.** The subscriber never got the 1,001st order of its absence, and coverage passed.
- **Cause.** Mosquitto's PUBACK reports success although it drops the message. MQTT has no acknowledgement from a subscriber to a publisher.
- **Fix.** Partial: C13 restores current setpoints after a broker's crash, and the manual has the broker settings. For a full queue, the bridge sees the same
  packets as for a delivery, so it can neither report nor safely repeat the order. Only the subscriber's own acknowledgement shows it. An empty message is
  MQTT's only way to delete a retained one; it is now sent only if a predecessor can exist.
- **Test.** `TestOrderThatBrokerDropsIsReportedOrRepeated` is an expected failure.
- **Cost.** None.

## Why it stays open

Proof: a broker that queues an order and one that drops it send the same PUBACK, and nothing else. The first history forbids a repetition of a command, and the second needs one.
Likewise, a broker that has lost a command in a crash and one that delivered it before the crash return with the same retained messages.
