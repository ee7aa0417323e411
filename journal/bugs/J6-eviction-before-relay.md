# J6: a gateway with a full disk evicted orders that it had not relayed

**Found by** an independent tester (a model), in the storage fixes.

**How it showed.** A station at 200 kbit/s lacked 4 of 10 orders that had been drafted early.

**Cause.** Eviction went by issue time, so each of those orders evicted another of them.

**Fix.** Eviction goes by arrival. Among the orders of a catch-up, which come newest first, the issue time still decides.

**Test.** `TestFailedDiskEvictsTheOrdersThatArrivedFirst`.

**Cost.** One index search for each queued order at an eviction.

**Two leads of the same tester.** An evicted order that no neighbor still had appeared in no count; it now stays in `unwritten_count` until a restart. A write failure outlasted its fault if a rotation revoked the only unwritten order; see `TestWriteFailureEndsWhenARotationRevokesTheOnlyUnwrittenOrder`.
