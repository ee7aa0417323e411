# A restored or absent operator's peer claimed all heads

**Found** by an independent tester (a model), on real processes. On a slow link, its rotation sealed 2 to 14 of 42 orders.

**Cause.** The journal key that records a complete comparison outlasted a restore and an absence.

**Fix.** Each start and each gap removes it until the next comparison of all heads. The cost: an operator's peer that has restarted and reaches no witness drafts no rotation, and its bundles end no join. A witness is still judged by its own record, which an absence does not change.

**Test.** `TestPeerClaimsAllHeadsOnlyWhileItsCopyIsCurrent`.
