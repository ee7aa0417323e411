# A rotation or a change of groups ran a cancelled order (B1201, B1205)

**Found** by an independent tester (a model), on real processes of 29166018. The receipt had said `cancelled`. Then a seal omitted the tombstone for a round trip, or the station left its group.

**Cause.** A skip did not move the cursor, so the order was due again whenever its successor stopped counting.

**Fix.** The cursor stores the successor's rank. A first consumer inherits it from the stored omitted orders. The receipt waits for that write.

**Test.** `TestSkippedCommandStaysSkippedWithoutItsSuccessor`, `TestReceiptCallsACommandSupersededOnlyOnceItsSkipIsOnDisk`.

**Cost.** One write of 88 bytes for each skip or tombstone.
