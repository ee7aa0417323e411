# I11: the dashboard showed a predecessor in force

**Found by.** An independent tester (a model) of the second clock and trust fixes.

**Symptom.** With slow witnesses, the page had "open" in force while the fleet executed "close".

**Cause.** The peer discounted both orders, but the dashboard kept the first effective time of "open".

**Fix.** A new order makes it read all listed setpoints of the subject again, if any of them is postdated.

**Test.** `TestDiscountedOrderRefreshesItsPredecessors`.

**Cost and limits.** One local request for each of those. A discount that changes without a new order shows only at the next one.
