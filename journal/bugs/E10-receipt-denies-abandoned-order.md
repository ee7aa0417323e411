# E10: after a pin, a receipt denied an order that the station had

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A station that had executed a command of a false branch answered that it lacked the order.
- **Cause.** Receipts looked only in the order set, from which a pin removes the abandoned orders.
- **Fix.** An order that the set lacks is also looked up among the abandoned ones.
- **Test.** `TestReceiptStatesAnOrderOfAnAbandonedBranch`, which failed before the fix.
- **Cost.** None measured.
