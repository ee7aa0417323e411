# An observer lost its unread commands at the upgrade

**Found** by an independent tester (a model), on real processes of 29166018. It got only the setpoints in force.

**Cause.** `isBacklog` applied to the upgrade's fence, which loses no record.

**Fix.** A migrated observer ignores that fence, until a real loss replaces it. A directory that 29166018 has converted has no such mark.

**Test.** `TestUpgradeContinuesEachConsumerAndRepeatsNothing`, whose observer now also gets the command "stop". It had asserted the loss.
