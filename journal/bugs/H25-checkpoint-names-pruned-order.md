# H25: a checkpoint named an order that nobody could serve

**Found by** an independent tester (a model) of the data path, as a lead. A simulation confirmed it.

**How it showed.** The witnesses pruned an order that their latest checkpoint named. A returning station was not current for 24 minutes. An order that had left the retention window blocked it too.

**Cause.** Ticks renew a checkpoint, with its names, until the set of orders changes, and pruning does not change that set.

**Fix.** A checkpoint names no pruned order, and is replaced once one that it names is pruned.

**Wrong guess.** An order outside the window does no harm by itself: the station fetches its header and refuses it.

**Test.** `TestCheckpointNamesNoOrderThatItsWitnessHasPruned`.

**Cost.** One more signature at the witness.
