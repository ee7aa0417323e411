# A wipe after the upgrade undid the command of a group that was left before it

**Found** by an independent tester (a model), on real processes, in a review of the fixes since 29166018. The station was healthy.

**Cause.** The migration converted only the orders of the last view.

**Fix.** A command with a recorded result that no longer targets the device becomes a floor. A directory that 29166018 has converted no longer has those results.

**Test.** `TestCommandThatHasRunForAFormerGroupGetsAFloor`.
