# D5: an older batch contradicted itself

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** "Nothing is known" stood above green counts without an age, and the CSV link failed silently.
- **Cause.** Only four surveys keep their receipts, but the orders keep their counts.
- **Fix.** The page gives the age of the counts, and disables the link.
- **Test.** `TestDashboardDatesTheCountsOfADiscardedSurvey`, which failed before the fix.
- **Cost.** None.
