# T5: a relay that was left with one metered neighbor missed the next order

- **Found by** an independent tester (a model) of trust and ceremonies.
- **Symptom.** 1 to 4 of 10 such relays lacked the order after 120 s.
- **Cause.** The relay subscribes to the leaf only once its other links have timed out, and the leaf never offered what had come before.
- **Fix.** That of [N5](N5-order-stays-at-leaf.md), which needs no subscription.
- **Test.** `TestMeteredPeerFeedsARelayThatHasJustLostItsOtherPaths`, which fails without the fix.
