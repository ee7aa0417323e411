# The console could draft a cancellation across a rotation

**Found by** a review of the code by a model.

**Symptom.** By reading: the log could be of a later generation than the draft's chain.

**Cause.** Only the command line compared the two.

**Fix.** `draftCancellation` calls `Log.CheckChain` too.

**Test.** `TestCancellationIsRefusedIfTheLogHasALaterGeneration`.

**Cost.** None.
