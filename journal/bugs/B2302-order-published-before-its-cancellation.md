# The console published a command before its signed cancellation

**Found by** an independent tester (a model).

**Symptom.** Both waited for the peer, and the station ran the command.

**Cause.** Waiting proposals were published by ascending time, which suits only commands.

**Fix.** In each subject, proposals without a command go first, the highest first. A running attempt ends once another proposal precedes it.

**Test.** `TestCancellationIsPublishedBeforeTheOrderThatStillWaits`.

**Cost.** A batch with both kinds in one subject counts as commands. No cancellation is such a batch.
