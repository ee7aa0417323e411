# A setpoint ran again as attempt 1 at the upgrade

**Found** by an independent tester (a model), on real processes of 29166018. It had run on a disk that was lost under the third release, whose recovery brought back only 30 days.

**Cause.** The migration took a finished recovery for "no record was lost".

**Fix.** If the disk is not the device's first, orders from before the window count as possibly run, and start at attempt 2. Making the whole fence a loss was rejected, since every standing setpoint would repeat.

**Test.** `TestOrdersFromBeforeTheWindowMayHaveRunOnAnEarlierLostDisk`, `TestSetpointThatAMigratedActuatorMayHaveRunStartsAtAttempt2`.
