# J5: a peer went back from a generation that it had reported

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** With a full disk, `status` showed generation 2, and 1 after a restart.

**Cause.** The fix of S8 had one chain for relaying and for reporting.

**Fix.** Status and receipts name the chain on disk, so `coverage` shows the peer as lacking the rotation. The longer chain serves to verify and relay. Two flaws in the order of saves are fixed too: the new generation's amendments could be written before its chain, and a pinned chain before its list of abandoned orders.

**Test.** `TestPeerReportsOnlyTheGenerationOnItsDisk`, `TestChainIsNotUsedBeforeItIsOnDisk`, `TestSavesKeepTheirOrderWhileTheDiskFails`.

**Cost.** The head on a link, checkpoints and `chain export` still name the longer chain: a station behind the peer fetches a rotation only from a head that names it. So a neighbor's list of links shows that generation. After a restart the peer is one that missed the rotation, as its status said.

**Open.** A second independent tester (a model) judged that this breaks the promise that a rotation is saved before it is used or announced: `/v1/chain` had the rotation, and lacked it after a restart, in 2 of 2 runs. Not using it would bring back S8. `TestServedChainSurvivesRestartWithFullDisk` is the expected failure.
