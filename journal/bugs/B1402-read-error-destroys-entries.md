# A few seconds of read errors destroyed intact log entries

**Found** by an independent tester (a model), on real processes of 29166018. Reads failed during a pruning or the daily check. After the next restart, 14 orders were delivered again, or 64 entries were gone.

**Cause.** `restoreRedundancy` took unreadable blocks for absent records, and wrote both copies of the headers from that. The test of the fix showed the same at a start: `commitTail` wrote zeros over a file header that it could not read. `findRetired` took a failed read for "not retired".

**Fix.** After a read error, a segment is rewritten only if the merged records have no gap and reach the end of each file that failed. An order that may be retired is not stored while `log/retired` is unreadable; the others of its batch are. The cost: a segment with a header that is permanently unreadable in both copies is never pruned, which keeps up to 4 MiB.

**Test.** `TestTransientReadErrorsDestroyNoEntry`, `TestReadErrorsAtAStartRewriteNoSegment`, `TestUnreadableRetiredRecordsCauseNoSecondDelivery`.
