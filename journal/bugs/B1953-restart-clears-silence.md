# A restart made silent stations up to date for 55 s

**Found** by an independent tester (a model), on real processes of 29166018. The page, the CSV and `dark_stations` agreed on that, and each station then alerted again.

**Cause.** Silence was only in memory.

**Fix.** The console restores it before it serves a request.

**Test.** `TestPageKeepsASilentStationOverARestartAndSaysWhenItAsks`.
