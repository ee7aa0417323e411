# `--start-at-end` ran pruned orders

**Found** by an independent tester (a model), on real processes of 29166018. A disk cap had pruned the heads. The new consumer had them fetched, and ran them.

**Cause.** A pruned order counted as one that had yet to arrive.

**Fix.** The cursors also start at a pruned order.

**Test.** `TestStartAtEndIgnoresAPrunedOrder`.
