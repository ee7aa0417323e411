# Q75: the watchdog kept its locks for many seconds on a busy host

- **Found by** a failure of `TestUnkillableProcessOfAStoppedBridgeBlocksOnlyItsSubjectAtAnotherConsumer` on a loaded machine.
- **Symptom.** The orders of a subject still failed unstarted 15 s after its last process had ended.
- **Cause.** Each search of the watchdog started two `grep` processes for each process that was newer than itself.
- **Fix.** It starts one for each target. With 500 unrelated processes at a load of about 100, one measurement of a kill took 0.9 s instead of 11.5 s.
- **Wrong guess.** That the test's wait was too short for the backoff, which adds at most 15 s of its 30.
- **Test.** `TestWatchdogStartsOneGrepForEachTarget`.
- **Cost.** None.
