# J2: the remedy for `pin_damaged` handed out an abandoned order

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** After `abandoned.state` was removed, the consumer got the false order, and never the true one.

**Cause.** Only leaving a branch built that list.

**Fix.** A start without the list rebuilds it if the peer is pinned or a state file was removed. It verifies every stored order above generation 1 against the saved chain, before consumers can read. Rebuilding it at the second pin would be too late, since consumers run from the restart on.

**Test.** `TestRemovalOfThePinsStatesRevivesNoAbandonedOrder`.

**Cost.** One verification of the log at that start. A pruned or damaged order has no signatures to check. It counts as abandoned only if its generation is unknown, or a later entry shows that the peer was still on the false branch. Otherwise it cannot be handed out, but may still supersede.
