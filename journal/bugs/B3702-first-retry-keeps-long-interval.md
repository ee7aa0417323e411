# The first retry of a setpoint kept a long interval

**Found by** an independent tester (a model), on real processes.

**Symptom.** A setpoint had no result for 90 s, and the MQTT subscriber then asked for a retry and lost it. It was repeated after 122 s instead of 30.

**Cause.** The bridge recognized a retry by a higher attempt number. The repetitions of attempt 1 and the first retry both have the number 2.

**Fix.** The caller says whether a message is the bridge's own repetition. Each handout of the daemon restarts the interval.

**Test.** `TestFirstRetryOfASetpointRestartsTheIntervalOfItsRepetitions`.

**Cost.** None.
