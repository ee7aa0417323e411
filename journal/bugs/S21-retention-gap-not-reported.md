# S21: after an interrupted catch-up, a retention gap was not reported

- **Found by** an independent tester (a model) of the data path.
- **Symptom.** A station that was briefly online between two long absences lacked an order for good, and reported no gap.
- **Cause.** A start took the newest held order for the time up to which the log was complete, although a catch-up fetches the newest first.
- **Fix.** That time is saved from the first order of a catch-up until the peer is synchronized.
- **Test.** `TestOnlyAnInterruptedCatchUpLeavesARetentionGap`, which fails without the fix.
- **Cost.** Two state writes for each catch-up.
