# T13: revoking a reporter hid an unsealed order

**Found by.** An independent tester (a model) of trust and ceremonies.

**Symptom.** The operator's peer listed no order to adopt, although two neighbors held one.

**Cause.** A peer keeps one report of each order, and did not ask again after it had deleted that one.

**Fix.** It repeats its subscriptions when it drops the report of an invalid certificate.

**Test.** `TestUnsealedOrderStaysReportedAfterItsFirstReporterIsRevoked`.

**Cost.** One more round of offers.
