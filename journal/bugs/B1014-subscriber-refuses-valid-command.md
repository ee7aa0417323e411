# The example subscriber refused a command that only another group superseded

**Found by** a review of the code (by a model).

**Symptom.** With `--group` at the bridge, and a higher setpoint for another group of the device, a valid command failed.

**Cause.** The flag `superseded` ignores the consumer's groups, and the subject's status could correct that only for a setpoint.

**Fix.** The [one check of a handout](../one-check-of-a-handout.md) uses the consumer's own decision.

**Test.** `TestForwardedCommandIsJudgedByTheGroupsOfItsConsumer`.

**Cost.** None.
