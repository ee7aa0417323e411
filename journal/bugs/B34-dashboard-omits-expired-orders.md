# B34: a start of the dashboard hid a failed command that had expired

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** The page showed no failure and no warning, while the station reported `order_failed`.
- **Cause.** The summary counted only the unsurveyed orders in force.
- **Fix.** It also counts those that expired in the last 24 hours.
- **Test.** `TestDashboardReportsAnUnsurveyedCommandThatHasExpired`, in a browser.
