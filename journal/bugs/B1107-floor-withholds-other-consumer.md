# One consumer's command withheld another's setpoint after a wipe (B1107, B1211)

**Found** by two independent testers (models), on real processes of 29166018. The station stayed in two groups, with one consumer for each.

**Cause.** The token's command of a present group became a floor of the whole device.

**Fix.** The token names the group of each such command, which binds only after the device or a consumer has left that group.

**Test.** `TestCommandOfOneGroupWithholdsNoSetpointOfAnotherConsumerAfterAWipe`.

**Cost.** A wipe together with a narrower `--group` is the same history, so the setpoint runs there too.
