# C71: `rotation create` refuses a synchronized peer as recovering

**Found by** a failure of `TestRotationIsNotDraftedFromARecoveringPeer` under the race detector, on a busy machine.

**Symptom.** `status` showed the peer synchronized. The command then refused it, and advised waiting for that status.

**Cause.** The command reads the data directory, and the daemon reports the end of a recovery before it has saved it.

**Fix.** The command opens the directory again, for up to 10 s, while the running peer says that it is not recovering.

**Test.** `TestSealSourceIsOpenedAgainUntilItsCompletedRecoveryIsSaved`. With each sync delayed by 150 ms, the unchanged process test failed 6 of 6 runs without the fix, and none with it.

**Cost.** The refusal comes after 10 s if the peer cannot save that state.
