# `uncertain: earlier release` outlasted the station's upgrade

**Found** by an independent tester (a model), on real processes. The note said to upgrade the station, and stayed after that.

**Cause.** That cause counted as final, so no survey asked for the order again.

**Fix.** It is final only while the station's latest state lacks `FeatureEffects`, which receipts of the API now tell as `lacks_effects`.

**Test.** `TestUncertaintyOfAnEarlierReleaseIsRenewedAfterTheUpgrade`.
