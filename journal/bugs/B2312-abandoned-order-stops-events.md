# An abandoned order stopped the console's events

**Found by** an independent tester (a model).

**Symptom.** No later order got `order.delivered`.

**Cause.** The peer cannot export that order's record, and the console retried for good.

**Fix.** An abandoned order has no signers.

**Test.** `TestAbandonedOrderHasNoSignersAndNoError`.

**Cost.** None.
