# L1, L2, L3: discounts by two clocks ranked orders wrongly

**Found by.** An independent tester (a model) of the clock and witness fixes.

**Symptom.** After two slow clocks were corrected, a station executed a predecessor (L1). With right clocks, a postdated order outranked its correction for an hour (L2, L3).

**Cause.** Two clocks cannot tell a postdated order from their own error, but their discount was final.

**Fix.** It is provisional, and the next order of the subject revises it (`witness/provisional.go`). If the signed time has come, the discount ends. Otherwise an order that was issued after the arrival ranks above it. Ending every discount at its signed time was rejected: a station that returns after that time would skip the correction.

**Test.** `TestDiscountOfSlowClocksRevertsNoSetpoint`, `TestCorrectionSupersedesAnOrderThatTwoClocksCallPostdated`, `TestEntryPeerOfAPostdatedOrderExecutesItsCorrection`, `TestCorrectionThatIsCaughtUpAfterThePostdatedTimeIsExecuted`.

**Cost and limits.** A station with a provisional discount still skips a correction that it gets only after the signed time (S1).

The ranking has since been [replaced by two invariants](I2-I3-I4-I5-I6-I7-discount-invariants.md).
