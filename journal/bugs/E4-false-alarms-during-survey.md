# E4: a rotation or an order during a survey raised false alarms

- **Found by** an independent tester (a model) of the core.
- **Symptom.** `old_generation` or `earlier_orders` was raised for every station that had answered early.
- **Cause.** Receipts were compared with the state of the operator's peer at the survey's end.
- **Fix.** `old_generation` compares with the generation at the start, and `earlier_orders` with every value that the peer had during the survey. A receipt of a newer generation refreshes the peer's status first.
- **Test.** `TestChangeAtTheOperatorAfterAReceiptRaisesNoAlarm`, which failed before the fix.
- **Cost.** A station that misses a rotation published during a survey gets its alarm in the next survey.
