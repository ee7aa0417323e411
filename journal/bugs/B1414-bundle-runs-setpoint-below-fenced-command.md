# A bundle ran a setpoint that its own command had to withhold

**Found** by an independent tester (a model), on real processes of 29166018. The station had lost its disk.

**Cause.** Setpoints were stored before commands, which suits only commands that can run.

**Fix.** Commands from before the station's fence never run, so they are stored among the setpoints, by descending rank.

**Test.** `TestBundleRunsNoSetpointBelowAFencedCommand`, and those of [the transaction](../bundle-transaction.md), which has replaced this fix.
