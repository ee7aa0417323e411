# The example consumer lost a command of a second subject

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Its database was locked for 25 s, while two subjects got two commands each. The first command of the second subject never ran.

**Cause.** With `one_shot_retry` `"always"`, a failed command yielded by time alone. The example spent that wait in the first subject's retry, so the command never got the attempt in which it would have waited.

**Fix.** A command whose last failure certainly had no effect gets a last attempt before it yields, as it does without that option. So does one whose failure precedes the daemon's start.

**Test.** `TestCommandWithoutAnEffectGetsALastAttemptBeforeItYields`.

**Cost.** With that option, a higher command waits for one more attempt.
