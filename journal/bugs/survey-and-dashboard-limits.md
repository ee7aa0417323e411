# Four limits of surveys and the dashboard changed an answer

- **Found by** an independent tester (a model) of the clients, for the API's slots, and by a model's review of the limits.
- **Symptom.** 256 idle event streams blocked every survey. A receipt with 250 bytes of reasons omitted `no consumer`, so the order passed. The dashboard's warning for a failed order vanished after 100 later batches, and the order itself after 2,000 later orders.
- **Cause.** Each table overflowed without regard for what it held.
- **Fix.** Surveys have their own slots. A receipt reserves room for the reason of a stored order. The dashboard keeps and lists the orders that need attention, and says when it has dropped older ones.
- **Test.** `TestIdleEventStreamsDoNotBlockASurvey`, `TestFullReceiptKeepsTheReasonOfAStoredOrder` and `TestDashboardLosesNoWarningToItsLimits`. Each failed before the fix.
- **Cost.** None measured. By reading, the overflow of a forwarder's other tables (offers, queues, inboxes, seen receipts, own receipts, recipients, history) costs only a round or bytes, and the limits of a request give an error.
