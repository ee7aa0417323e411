# The example subscriber ran queued orders that the daemon held

**Found by** an independent tester (a model) of the bridges.

**Symptom.** After a power cut it applied an order that had been cancelled meanwhile, and after a rotation one that the seal omits.

**Cause.** The rules for a subscriber copied a part of the decision, without the holds.

**Fix.** The subscriber makes the [one check of a handout](../one-check-of-a-handout.md), and keeps a held message. That alone still failed 1 of 4 runs: the start's wait ended before the catch-up had brought the cancellation. That is [B2320](B2320-start-ends-before-catch-up.md).

**Test.** `TestExampleSubscriberKeepsQueuedOrdersWhileTheyAreHeld`, `TestCheckGivesTheDecisionOnAHandoutThatHasNotStarted` and `TestForwardedOrderFromBeforeAStartIsHeldLikeAnyOther`.

**Cost.** Such an order is up to 10 s later. Subscribers with the earlier rules keep the bug until they are changed.
