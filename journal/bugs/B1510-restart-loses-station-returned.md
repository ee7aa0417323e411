# A restart lost `station.returned`

**Found** by an independent tester (a model), on real processes of 29166018. The webhook's alarm for a dark station never ended.

**Cause.** Silence was only in memory.

**Fix.** It is part of the saved [reports](../record-of-results.md#the-reports).

**Test.** `TestSilenceOutlastsARestartAndEndsWithOneChange`.
