# After its peer lost the store, the console published a command without its cancellation

**Found** by an independent tester (a model), on real processes. 29166018 has it too.

**Symptom.** The cut-off peer had stored five commands and their cancellations, and was wiped. The cancellations failed by their deadline, and the commands were published and ran.

**Cause.** The console never cleared its note that the peer had stored an order, and a stored order precedes no other.

**Fix.** Once the peer lacks any order that it had stored, every note is cleared. Each publishing proposal sets its own again from the log.

**Test.** `TestCancellationThatThePeerHasLostStopsItsOrder`.

**Cost.** After such a loss, an order waits one more round for its predecessors. A command that the peer had never stored can still pass in the moment before any proposal notices the loss.
