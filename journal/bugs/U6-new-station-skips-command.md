# U6: a new station skipped a command that only restarted witnesses dated

**Found by.** An independent tester (a model) of the recovery fixes.

**Symptom.** A station that had never run, and whose clock was 30 s slow or that ran the second release, skipped a command of 8 s after its start.

**Cause.** The witnesses marked that dating as one by the wall clock (H3), which such a station reads as undated.

**Fix.** A witness omits the mark for a device that has never run. It has no command to repeat, and a second copy of its directory is left to the counter.

**Test.** `TestNewStationRunsACommandThatOnlyRestartedWitnessesDate`.

**Cost and limits.** A wiped station still skips and reports such a command (E7), since it cannot tell which clock is wrong.
