# The example consumer lost the first of two commands

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Its database was locked for 7 s, or it was killed twice before its commit. The second command ran, and the first never did.

**Cause.** With `one_shot_retry` `"always"`, a command yielded to a higher one after one failure, or after two interrupted attempts. The wait of [B1304](B1304-outage-drops-commands.md) covered only failures.

**Fix.** Interrupted attempts count towards the same 10 s. The example fails a command once, so that the operator is told, and then waits for its database, since no other order could run meanwhile.

**Test.** `TestInterruptedCommandThatMayRepeatYieldsOnlyAfterAWait`.

**Cost.** A command that crashes its consumer delays a higher one of its subject by 10 s. One that is interrupted repeatedly for longer still yields, and is reported.
