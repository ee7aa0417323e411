# Z11: a caught-up correction from a fast clock is skipped (open)

**Found by.** An independent tester (a model) of the third fixes of ranking and consumers. It is a regression from the fix of I2 to I7.

**Symptom.** A station held a postdated order, and was stopped for 10 s while the correction was published from a clock that was 45 s fast. It skipped the correction.

**Cause.** `isCorrection` gives a caught-up order no tolerance, although signers accept 5 minutes. The postdated order is raised above it, and stays there.

**Why it is open.** No fix was run. By reading, the tolerance would make a caught-up predecessor from a fast clock pass for a correction, so the station would execute an older order, as in I3.
The witnesses' stated discounts could tell the two apart, but the station would have to ask for them, and hold the order meanwhile.

**Test.** `TestCaughtUpCorrectionFromAFastClockIsExecuted` is the expected failure.
