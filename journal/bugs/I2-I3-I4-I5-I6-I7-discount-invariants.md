# I2 to I7: discounts made stations execute predecessors

**Found by.** An independent tester (a model) of the second clock and trust fixes.

**Symptom.** A predecessor became current after a restart with slow witnesses (I2), a partition (I3), a catch-up on over 8 postdated orders (I4), or the upgrade (I5).
A postdated order outranked its correction again after a restart (I6) or a disk loss (I7).

**Cause.** The effective time was one of four guesses: 0, a stated time, or the arrival plus or minus an hour. Three patches then repaired the ranking from the sequence of arrival,
which a catch-up reverses. A restart took the start for the arrival, and withdrew single discounts.

**Fix.** `witness/discount.go` has two invariants instead. An effective time is never before a time at which the order was held. The signed sequence applies unless an order is a proven correction.
Provisional discounts, their state and all use of the sequence of arrival are gone. A restart withdraws no discount. A stated discount needs two witnesses, and also counts in the last hour before the signed time.

**Tests.** `peer/discount_invariants_test.go`. All six fail without the fix; one shows that L1 had remained with three slow clocks.

**I7, second fix.** The invariants let the signed times decide once the postdated time has come, since slow clocks that were corrected leave the same discount.
Witnesses now [state the corrections that they have proven](../postdated-ranking.md), which fixes the case of an outage: `TestCorrectionThatIsCaughtUpAfterThePostdatedTimeIsExecuted` and
`TestCorrectionsOfABatchAreExecutedAfterThePostdatedTime`.

**Cost and limits (S1).** An order that was drafted before the postdated one arrived no longer supersedes it. If the postdated one waited at a cut-off peer meanwhile, that peer ranks the two the other way.
While a station and most of its witnesses are over an hour slow, a late predecessor whose issue time their clocks are just passing looks like a correction.

**A test whose input was eased (S1).** This fix moved the correction of `TestLogWithPostdatedOrderAcceptsCurrentOrdersAgain` to after the restart. An independent tester (a model) found that the original input fails:
an order that was stored without a discount is dated by the restart, so a correction drafted before the restart loses. The original issue time is back as a subtest, an expected failure of S1.
The restart now comes at least 2 s after the start of the test, so the result does not depend on the host's speed.

## Why it stays open

Proof: (I7) a station gets both orders after the later signed time, and its witnesses state that the earlier one is a correction. In one history that is true. In the other, both orders were dated correctly, and the witnesses' keys
are stolen. The station sees the same bytes and clocks. The first history demands the earlier order, and the second forbids it, because a witness has no authority over orders. The station follows the signed times and reports
`ranking_disputed`. `TestCorrectionIsExecutedIfThePostdatedOrderArrivesAfterItsTime` is the expected failure, and asserts the report.
