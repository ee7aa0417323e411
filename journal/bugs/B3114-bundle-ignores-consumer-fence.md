# A bundle ran a setpoint below a command from before a consumer's fence

**Found** by an independent tester (a model), on real processes. A replaced consumer ran "open" and stayed there.

**Cause.** The courier knew no actuator's fence, and stored the command last while consumers ran.

**Fix.** A bundle is now [one transaction](../bundle-transaction.md), which also states the cost.

**Test.** `TestBundleRunsNoSetpointBelowAFencedCommand`, which now stores the commands last.
