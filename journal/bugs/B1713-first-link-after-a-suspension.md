# After a suspension, the first link did not renew the wait

**Found** by a review of the code at 29166018 (by a model). A first link after 9 s left a wait of 1 s.

**Cause.** `Tracker.BeginStart` kept `hasLinked`.

**Fix.** It resets that.

**Test.** `TestFirstLinkAfterASuspensionRenewsTheWait`.
