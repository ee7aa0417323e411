# Z8: one EIO during a compaction left the disk full

**Found by** an independent tester (a model), in the second storage and consumer fixes.

**How it showed.** 50 payloads were pruned, nothing was freed, and nothing was delivered in 60 s.

**Cause.** The sizes in memory changed before the truncation, which was never repeated.

**Fix.** The steps after the rename are `finishCompaction`, which each `Prune` repeats until it succeeds.

**Test.** `TestFailedCompactionFreesTheDiskWithoutARestart` fails each operation in turn.

**Cost.** No second compaction starts while one is unfinished.
