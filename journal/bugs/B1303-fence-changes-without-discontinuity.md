# A subject's `fence` rose and fell with the targets of its orders

**Found** by an independent tester (a model), on real processes of 29166018. An MQTT subscriber discarded valid messages as from before a fence.

**Cause.** The value was the maximum over the orders of the present evaluation.

**Fix.** It depends only on the device, the actuator and the cursor.

**Test.** `TestFenceOfAHandoutDependsOnNoOrder`, and the random histories of changed views.
