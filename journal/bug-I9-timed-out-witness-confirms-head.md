# I9: a stale witness confirms its head after its own comparison has timed out

**Found by.** An independent tester (a model) of the second clock and trust fixes.

**Symptom.** A station that had missed a rotation ended its wait early, and ran a forged order.

**Cause.** `IsHeadUnconfirmed` turns false at the timeout.

**Open (K37); no fix was attempted.** The witness could stay unconfirmed until another one answers. While the others are down, every station's start would then take the full 10 to 20 s, and the forged order would still run after that.

**Test.** `TestWitnessWhoseComparisonTimedOutConfirmsNoHead`, an expected failure.
