# Z5: a group change during the upgrade kept the wrong setpoint (partly open)

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** A station left a group while it was stopped for the upgrade, and kept that group's setpoint.

**Cause.** The earlier state has no view, and `upgradeState` assumed the present groups.

**Fix.** The assumed view also has the groups of each handed order that no longer targets the consumer.

**Open.** A joined group leaves no such evidence, and no fix was tried. A passed setpoint without a result may also have been skipped for a successor that is not in the log, so handing it out could revert an actuator.

**Test.** `TestConsumerEndsAtCurrentOrderAfterLeavingGroupDuringUpgrade`. `TestConsumerEndsAtCurrentOrderAfterJoiningGroupDuringUpgrade` is the expected failure.

**Cost.** The first start can hand out a setpoint that became current long before.
