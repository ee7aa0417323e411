# D2: orders in force were labelled superseded

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** Of 300 orders of one subject for 300 devices, 299 were red.
- **Cause.** Any later order of the subject counted, whatever its targets.
- **Fix.** The roster resolves the targets. An order is in force, superseded at some of its stations, or superseded.
- **Test.** `TestDashboardComparesTheTargetsOfOrdersWithOneSubject`, which failed before the fix.
- **Cost.** Each view resolves the targets of the subjects that have orders with different targets.
