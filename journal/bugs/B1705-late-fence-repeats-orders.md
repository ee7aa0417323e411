# A late fence repeated orders that had run since the start (B1705, B1001)

**Found** by the promise check on migration seeds 9001 and 7111, and by a reviewer (a model) with tests. Setpoints repeated, and with `include_recovered` a command did. The seeds were not run again.

**Cause.** The cursor and the fence dated the same start with two estimates of the time.

**Fix.** A start's date is kept once its wait has ended, and rises only with a correction of the time.

**Test.** `TestLateFenceRepeatsNoSetpointThatWasIssuedAfterTheStart`, `TestLateFenceRepeatsNoCommandThatWasIssuedAfterTheStart`.
