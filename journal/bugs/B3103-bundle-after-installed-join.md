# A bundle ran a withheld setpoint after an installed join

**Found** by an independent tester (a model), on real processes. The station ran "open" although a later command from before the join withholds it.

**Cause.** The courier guessed the fence from the status, knew no join, and stored the command last while consumers ran.

**Fix.** A bundle is now [one transaction](../bundle-transaction.md), which also states the cost.

**Test.** `TestBundleRunsNoSetpointBelowAFencedCommand`, which now stores the commands last.
