# J22: a new consumer made a capped station fetch all pruned setpoints at once

**Found by** an independent tester (a model) of the storage fixes. A regression of [G23](G23-setpoint-pruned-before-it-is-due.md).

**How it showed.** With a cap of 1 MiB on a disk of 4 MiB and a slow handler, 75 pruned setpoints filled the disk, and a new order was over 60 s late.

**Cause.** Every awaited order was requested, and then kept, without regard to the cap.

**Fix.** One selection decides what is requested and which refetched orders are kept: a quarter of the cap, shared equally among the consumers. A flag in the record keeps that true
after a restart. Failed orders come last, and an unanswered request yields after a timeout that doubles. A change of the local set resets the residuals of reconciliation, since successive requests have the same difference in count.

**Wrong guess.** Counting only refetched orders left the log at 1.17 MB, since the new consumer also awaited all the unpruned ones. Those now count too.

**Cost.** A new record flag. Pruned setpoints follow a consumer's stored backlog, and one may be downloaded once for each consumer.

**Tests.** `TestPrunedSetpointsAreFetchedAgainWithinTheDiskCap` and `TestUnavailableAndFailedOrdersYieldToOtherPrunedOrders`.
