# A consumer got an order that its new filter excludes

**Found** by the extended random histories; 29166018 has it too. An order was due when the consumer was opened with narrower `subjects`.

**Cause.** The scan skipped a watched subject that had a cursor and no longer matched, so it stayed in the queue.

**Fix.** The scan includes it.

**Test.** `TestNarrowedFilterWithdrawsADueOrder`.
