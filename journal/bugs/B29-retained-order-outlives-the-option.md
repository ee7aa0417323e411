# B29: after `--retain` was dropped, the broker kept a superseded order

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** Each new subscription got the retained "open" after "close" had been forwarded without `--retain`.
- **Cause.** A bridge without `--retain` never looked at the retained messages of its topics.
- **Fix.** It reads them at each connection. It deletes one before it forwards the next order of that subject, or once it is no longer current. Deleting all at once
  was rejected: a current one may not have reached any subscriber yet.
- **Test.** `TestBridgeWithoutRetainLeavesNoSupersededRetainedOrder`.
- **Cost.** One more subscription and 0.2 s at each connection. Bridges that share topics must agree on `--retain`. A subject that no bridge forwards any more keeps its retained order.
