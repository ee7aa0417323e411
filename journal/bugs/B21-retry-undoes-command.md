# B21: the retry of a failed setpoint undid a later command

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** "open" failed, the command "close" ran, and the retry opened the gate.

**Cause.** Only a successor or an expiry ended retries. The return of a setpoint after its successor's refusal had no check either.

**Fix.** The rule of U12. The order stays `failed`.

**Test.** `TestRetryUndoesNoLaterOrder` and `TestSetpointOfRefusedSuccessorUndoesNoCommand`.

**Cost.** Any later command of the subject ends the retries, also a harmless one.
