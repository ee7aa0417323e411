# B3502: a command waits for a cancelled predecessor (open)

**Found by.** An independent tester (a model) of the wait for signed predecessors, on real daemons.

**Symptom.** "close" signed "flush", which was cancelled and never published. The station had the tombstone, and ran "close" after 301 s.

**Cause.** Without its header, the predecessor may rank anywhere below the command. A cancellation does not name the order that it cancels, so the station has the same records as when a row above the tombstone is delayed.

**Rejected fixes.** By reasoning; neither was built. A shorter wait above a tombstone would let a batch that follows a cancellation skip rows again. A cancellation that signs the cancelled order as its predecessor would end this wait, but would put the unpublished order into the chain of later commands, and so hold them for 5 minutes at stations that the cancellation does not target. A fix needs a signed field that names the cancelled orders.

**Bound.** The wait ends after 5 minutes without progress, or 10 s before the command expires. Publishing the cancelled order after its cancellation ends it at once.

**Test.** `TestCancellationOfAnUnpublishedPredecessorEndsTheWait` is an expected failure, and checks that the command runs after the 5 minutes.
