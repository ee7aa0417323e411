# K27: a true order stayed superseded after a pin

**Found by.** Reading. An independent tester (a model) of the known bugs reproduced it.

**Symptom.** A station applied "open" and never "close".

**Cause.** Every order of the abandoned generations was listed for good, although an ID does not depend on the branch.

**Fix.** A pin verifies those orders against the pinned chain before it saves the list. An order leaves the list when the true branch
supplies the same header. The ninth pin no longer evicts the first list.

**Test.** `TestPinAbandonsNoOrderThatBothBranchesAuthorize` and `TestTrueOrderReplacesTheSameHeaderOfAnAbandonedBranch`.

**Cost.** A pin reads and verifies each order of the branch.
