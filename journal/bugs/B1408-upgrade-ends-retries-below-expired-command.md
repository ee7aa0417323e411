# The upgrade ends the retries of a setpoint below an expired command

**Found** by an independent tester (a model), on real processes of 29166018. The setpoint stays reported as failed.

**Cause.** The migration puts the cursor at the highest passed order, also a skipped one.

**Open.** Leaving the cursor at the setpoint was tried, and does not help: the upgrade's fence covers the command, and moves the cursor there. A fix needs a fence that exempts a command which is known not to have run.

**Test.** `TestUpgradeKeepsRetryingASetpointBelowAnExpiredCommand`, an expected failure.
