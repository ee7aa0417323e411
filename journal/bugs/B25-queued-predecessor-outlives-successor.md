# B25: a returning MQTT subscriber gets only the superseded order

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A persistent subscriber was away while "open" and then "close" were forwarded. It returned after "close" had expired, and got only "open".
- **Cause.** The broker drops an expired message from the subscriber's queue, and keeps its predecessor.
- **Test.** `TestReturningSubscriberGetsNoPredecessorOfAnExpiredOrder`, an expected failure.

## Why it stays open

Proof: MQTT has no request that withdraws a queued message, and the broker's acknowledgement is the same whether the subscriber is connected or away.
When the bridge sends "open", it does not know of "close". If it limits the lifetime of "open", a subscriber that is away for longer loses a current order in the
history without "close". Repeating "open" to cover that makes a connected subscriber act again and again. So "open" stays queued. Then "close" either expires in
the queue, as here, or does not, and the subscriber acts on an expired order. Only a subscriber that asks the daemon can tell.
