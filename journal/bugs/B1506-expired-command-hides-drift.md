# A command that never ran hid a drift

**Found** by an independent tester (a model), on real processes of 29166018. `coverage` had the alarm, but `state`, the webhook and the metrics did not.

**Cause.** The reader dropped the fault of any setpoint with a command above it.

**Fix.** Only the station decides that, since it knows whether the command ran.

**Test.** `TestCommandThatHasNotRunLeavesTheDriftOfItsSetpoint`.
