# D6: three messages of the dashboard named the wrong cause

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** A stopped dashboard was called a silent peer. An earlier draft was called a newer order. Two clicks on an order stopped the page from following new orders.
- **Cause.** Each text served two conditions, and the second click selected the order's batch.
- **Fix.** Each condition has its text, and the second click restores the previous selection.
- **Test.** `TestDashboardNamesTheCauseOfEachNotice`, whose three cases failed before the fix.
- **Cost.** None.
