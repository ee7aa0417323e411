# J3: with a stopped consumer, a cap pruned the newest orders

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** Ten awaited orders of 6 bytes kept ten old segments, and five of seven new orders were pruned.

**Cause.** The fix of K20 kept whole segments, and counted them toward the half of the cap that remains for payloads.

**Fix.** The kept orders are appended again under their entry numbers, as a repair is, and their segment is pruned. A segment that is over half awaited stays, and no longer counts toward that half unless the disk is full.

**Test.** `TestAwaitedOldOrdersCostNoNewOrderItsPayload`.

**Cost.** An awaited order is written again each time its segment is pruned, with two syncs. That never writes more than it frees.
