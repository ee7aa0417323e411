# The page's filters did not hold

**Found by** an independent tester (a model).

**Symptom.** "Unconfirmed" omitted a station with an older failure, an exact name bypassed the filter, and the CSV ignored it.

**Cause.** The filter saw only a station's worst order, and only in the list.

**Fix.** One function serves the list and the export. A state matches any order that counts, and the row shows that order.

**Test.** `TestDashboardFiltersHoldForEveryResultAndForTheExport`.

**Cost.** Each station's summary has its distinct states.
