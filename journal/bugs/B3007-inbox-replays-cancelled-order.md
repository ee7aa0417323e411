# Inboxes sent a cancelled command to a console that returned

**Found by** an independent tester (a model).

**Symptom.** One console could not publish a command and its cancellation. A second one started, got the signatures of the command first, and published it.

**Cause.** An inbox repeated its answers oldest first.

**Fix.** An inbox defers the repetition while a superseding proposal has all its signatures only at other consoles. Sorting the answers would not suffice, since other administrators may have signed the cancellation.

**Test.** `TestInboxSendsNoCancelledOrderToAConsoleBeforeItsCancellation`.

**Cost.** If the successor's signers have left, or two batches supersede each other, the order waits for the first console's peer.
