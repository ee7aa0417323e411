# Z5: a group change during the upgrade kept the wrong setpoint (partly open)

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** A station left a group while it was stopped for the upgrade, and kept that group's setpoint.

**Cause.** The earlier state has no view, and `upgradeState` assumed the present groups.

**Fix.** The assumed view also has the groups of each handed order that no longer targets the consumer.

A group counts as joined if its current setpoint was passed without a result or a report, and no handout shows that the device had the group.

**Test.** `upgrade_test.go`.

**Cost.** The first start can hand out a setpoint that became current long before. In a group of which it never got an order, that may be one that it had skipped for a successor that is still missing; the wait of G24 covers most of these.

## Why it stays open

Proof: the earlier state records neither the groups nor the position at which a consumer with `start_at_end` began. Before its first handout, a setpoint that it was told to ignore and one that did not
target it leave the same state. So do a forgotten result and none. And between two handouts of a group, so do a setpoint that was skipped for a successor and one that was published while the station was in another group. `TestConsumerWithStartAtEndGetsOrderOfGroupJoinedDuringUpgrade` is the expected failure.
