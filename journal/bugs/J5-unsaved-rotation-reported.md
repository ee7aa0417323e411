# J5: a peer went back from a generation that it had reported

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** With a full disk, `status` showed generation 2, and 1 after a restart.

**Cause.** The fix of S8 had one chain for relaying and for reporting.

**Fix.** Status and receipts name the chain on disk, so `coverage` shows the peer as lacking the rotation. The longer chain serves to verify and relay. Two flaws in the order of saves are fixed too: the new generation's amendments could be written before its chain, and a pinned chain before its list of abandoned orders.

**Test.** `TestPeerReportsOnlyTheGenerationOnItsDisk`, `TestChainIsNotUsedBeforeItIsOnDisk`, `TestSavesKeepTheirOrderWhileTheDiskFails`.

**Second find.** Another independent tester (a model) saw the rotation in `/v1/chain`, and not after a restart, in 2 of 2 runs. That endpoint, and so `chain export` and the
dashboard, now give the saved chain. `TestServedChainIsTheOneOnDisk` shows it.
## The head on a link

A gateway whose disk accepts no write must relay under a rotation ([S8](S8-full-disk-rotation.md)), and a restart must find the earlier generation. The first attempt concluded that no behavior meets both demands.
That was wrong: it took the chain in use and the chain on disk for one statement. The head now also counts the rotations that are unsaved, and is announced again once they are saved. A neighbor's list of links shows the saved generation.

The count is in five spare bits of the flags, because a varint could exceed the 36 bytes of a hello. Earlier releases ignore them. At 31, the receiver assumes generation 1.
Checkpoints still name the chain in use. They say what a station lacks, and the saved one would keep a station current without the rotation.

`TestHeadNamesTheGenerationThatSurvivesARestart` replaces the expected failure, which took the chain in use for the announcement. It reads the announcement at two neighbors, and compares it with the generation after a restart.
