# A withheld setpoint was reported as `applied`

**Found** by an independent tester (a model), on real processes of 29166018. The equipment was at an order of the station's former group.

**Cause.** The receipt returned the recorded result before it looked at the fence.

**Fix.** A setpoint that is withheld below a floor or a lowered cursor is `uncertain`: "fenced, but a consumer has applied it".

**Test.** `TestAppliedSetpointThatAFormerGroupHasUndoneIsNotReportedAsApplied`.
