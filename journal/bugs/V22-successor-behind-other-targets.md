# V22: a witness named no successor behind 64 later orders

**Found by** listing the [table limits](../table-limits.md).

**How it showed.** A publisher that had just reconnected got its confirmation before the order's successor, in 3 of 4 seeds, so `publish` could not say that the order was superseded.

**Cause.** A witness examined only the latest 64 orders of the subject, and a batch for other targets filled those.

**Fix.** Beyond 64, it still examines each order that shares a target, and stops at the first that covers them all.

**Cost.** One request can scan all later orders of its subject, in memory.

**Test.** `TestWitnessNamesASuccessorBehindManyOrdersForOtherTargets`.
