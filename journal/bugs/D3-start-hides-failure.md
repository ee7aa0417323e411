# D3: a start of the dashboard hid a failure that continued

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** After a restart, the page showed no warning, while a station kept failing an earlier order.
- **Cause.** A start surveys only the newest batch, and the summary ignored unsurveyed orders.
- **Fix.** The summary counts the other orders in force that have no survey.
- **Alternatives.** Surveying every order in force at each start would cost a leaf 8 bytes for each, against 2 kB for a whole survey. That was not built.
- **Test.** `TestDashboardReportsUnsurveyedOrdersAfterItsStart`, which failed before the fix.
- **Cost.** The operator has to survey those orders to see the failure.
