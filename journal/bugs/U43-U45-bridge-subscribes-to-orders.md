# U43, U45: a bridge's subscription hid a missing subscriber, and the remedy failed delivered commands

- **Found by** an independent tester (a model) of the bridge fixes.
- **Symptom.** A bridge died during its read of the retained orders. For the 45 s until its keep-alive ended, other bridges' orders were accepted and lost (U43). A delivered command failed because another bridge connected (U45).
- **Cause.** The bridge subscribed to the orders, and trusted the PUBACK to say whether they have a subscriber. The first fix of B43 paused the other bridges, but no timeout covers a dead reader, and an overlap had to fail the order.
- **Fix.** No bridge subscribes to the orders, and the pausing is gone. Each change of a retained order is followed by a shared marker, which the broker saves with it. The marker of a deletion is removed before the next order, so that a crash between an order and its marker hides nothing.
- **Also fixed.** If a command has followed a setpoint and its topic has no marker, the bridge deletes the setpoint. Before, a bridge that may not subscribe left it retained after a broker's crash.
- **Option rejected, by reasoning.** SUBSCRIBE and UNSUBSCRIBE in one write survive the reader's death, but the broker can serve another client between them.
- **Tests.** `TestBridgeThatConnectsHidesNoMissingSubscriberFromAnother`, `TestCommandIsNotFailedWhileAnotherBridgeConnects`, `TestRetainedOrderWithoutItsMarkerUndoesNoCommand`, `TestBridgeThatMayNotSubscribeDeletesASetpointThatABrokerCrashRestores`.
- **Changed tests.** `TestLostPubackKeepsResultOfSubscriberAndRetainedOrder` now expects one repetition. `TestBridgeWithRestrictedAccessRepeatsNoSetpointAfterCommand` accepts a deletion.
- **Cost.** With `--retain`, one more message for each order and deletion. A setpoint without its marker is repeated once as `attempt` 2: after a lost PUBACK, and at the upgrade. `--retain` needs access to `quorumcast-bridge/#`.
- **Limits.** The bridge does not notice a retained message that another program, or an earlier release, changes. Two bridges whose orders and markers interleave can leave the newer marker with the older order, until the lagging station has caught up.
