# J5: a peer went back from a generation that it had reported

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** With a full disk, `status` showed generation 2, and 1 after a restart.

**Cause.** The fix of S8 had one chain for relaying and for reporting.

**Fix.** Status and receipts name the chain on disk, so `coverage` shows the peer as lacking the rotation. The longer chain serves to verify and relay. Two flaws in the order of saves are fixed too: the new generation's amendments could be written before its chain, and a pinned chain before its list of abandoned orders.

**Test.** `TestPeerReportsOnlyTheGenerationOnItsDisk`, `TestChainIsNotUsedBeforeItIsOnDisk`, `TestSavesKeepTheirOrderWhileTheDiskFails`.

**Second find.** Another independent tester (a model) saw the rotation in `/v1/chain`, and not after a restart, in 2 of 2 runs. That endpoint, and so `chain export` and the
dashboard, now give the saved chain. `TestServedChainIsTheOneOnDisk` shows it. `TestAnnouncedChainSurvivesRestartWithFullDisk` is the expected failure.

## Why it stays open

Proof: a gateway whose disk accepts no write is a station's only path, and hears a rotation. If it announces and uses nothing that is unsaved, the station gets no order of the new
generation although its path is honest, which was [S8](bug-S8-full-disk-rotation.md) and breaks the brief, and the gateway goes on relaying orders of removed keys. If it does use the rotation, its disk
is still that of a peer that never heard it, so a restart must find the earlier generation. No behavior meets both demands, and the brief's comes first. The peer delivers
and confirms nothing under the unsaved chain. Only its head on a link and its checkpoints name it, and so a neighbor's list of links.
