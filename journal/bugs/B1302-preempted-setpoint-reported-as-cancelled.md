# A written setpoint was reported as `cancelled`

**Found** by an independent tester (a model), on real processes of 29166018. It was cancelled while its valve travelled, and the valve opened fully.

**Cause.** A preemption ends the attempt as `interrupted`, which the receipt ignored as in [B1212](B1212-interrupted-setpoint-reported-as-cancelled.md).

**Fix.** The same.

**Test.** The case "preemption" of `TestSetpointIsUncertainAfterAnInterruptionButNotAfterAReturn`.
