# The supplement of a bundle released a command that the bundle cancels

**Found** by an independent tester (a model), on real processes. The station held the command as unsealed, and ran it.

**Cause.** The chain was imported before any order, and nothing held the consumers in between.

**Fix.** A bundle is now [one transaction](../bundle-transaction.md), which also states the cost.

**Test.** `TestConsumerGetsNoPartOfABundle`, `TestNeighborGetsACarriedRotationOnlyAfterTheBundle`.
