# One old command kept every peer from packing a bundle

**Found** by an independent tester (a model), on real processes of 29166018. The third release had pruned it.

**Cause.** `PackBundle` failed for any unreadable head.

**Fix.** At a witness or an operator's peer, a head from before the window that is pruned or in no seal is omitted and named. So is each lower order that it may supersede or withhold.

**Test.** `TestHeadsThatAnEarlierReleaseHasPrunedAreNamedAndBlockNoBundle`.
