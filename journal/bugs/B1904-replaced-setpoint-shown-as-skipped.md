# The page called an applied setpoint `superseded`

**Found** by an independent tester (a model), on real processes of 29166018. A setpoint was replaced before the console had its result. The page showed it as skipped, although `coverage` said `applied`.

**Cause.** `judgeReplacedOrder` turned an unknown result into `superseded`, and nothing asked for it.

**Fix.** Only the station's statement gives `superseded` or `cancelled`. The console surveys replaced orders of the last day, and reads what any survey has saved.

**Test.** `TestReplacedSetpointIsSkippedOnlyIfTheStationSaysSo`, `TestPageShowsReplacedSetpointsAsApplied`.

**Cost.** Further surveys of orders, within the existing budget.
