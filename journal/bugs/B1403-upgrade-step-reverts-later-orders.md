# The upgrade procedure undid later orders

**Found** by an independent tester (a model), on real processes of 29166018. `doctor` said to issue an old order for every device again, and the copy outranked a later order for one station.

**Cause.** It listed each head alone.

**Fix.** It advises the repair that keeps the rank, and names each later order that a copy would undo. The procedure says the same.

**Test.** `TestHeadsThatAnEarlierReleaseHasPrunedAreNamedAndBlockNoBundle`.
