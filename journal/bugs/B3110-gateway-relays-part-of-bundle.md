# A station relayed a part of a bundle

**Found** by an independent tester (a model), on real processes. Its neighbor, which stayed in the group that the station left, went half, open, close.

**Cause.** Each phase was relayed at once, and the sequence suited only the station itself.

**Fix.** A bundle is now [one transaction](../bundle-transaction.md), which also states the cost.

**Test.** `TestNeighborGetsNoPartOfABundle`, `TestBaseBroadcastsNoPartOfABundle`.
