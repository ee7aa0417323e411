# An interrupted setpoint was reported as `cancelled`

**Found** by an independent tester (a model), on real processes of 29166018. The bridge was killed after its handler had acted, and the setpoint was cancelled before the retry.

**Cause.** The receipt ignored `WasHandedOut` for a setpoint without an outcome.

**Fix.** Such an order is [`uncertain`](../uncertain-outcomes.md), with the cause "attempt interrupted".

**Test.** `TestSetpointIsUncertainAfterAnInterruptionButNotAfterAReturn`.
