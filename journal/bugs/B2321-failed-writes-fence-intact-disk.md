# Two minutes of failed journal writes fenced an intact disk

**Found by** `TestStationKeepsItsPromisesInRandomHistories`, seed 12, once the fix of [B2320](B2320-start-ends-before-catch-up.md) had changed that history.

**Symptom.** After a later restart, the station repeated its setpoints as if its disk had been restored.

**Cause.** Each failed write of a token added its value to the 64 that a station knows as its own, every 2 s. They displaced the value that a witness still held, which then looked like another disk's.

**Fix.** The value of a failed write is removed, since no witness gets it.

**Test.** `TestManyFailedWritesCauseNoFence`.

**Cost.** None.
