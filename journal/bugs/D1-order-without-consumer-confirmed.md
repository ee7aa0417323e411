# D1: the dashboard confirmed an order that nothing acted on

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** The history was green for an order whose station had no consumer.
- **Cause.** The dashboard had its own rule for success, which read only the counts.
- **Fix.** It uses `Order.NeedsAttention`, the rule of `coverage --wait`.
- **Test.** `TestDashboardKeepsWarningOfAnOrderWithoutConsumer`, which failed before the fix.
- **Cost.** None measured.
