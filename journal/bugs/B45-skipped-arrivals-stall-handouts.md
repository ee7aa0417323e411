# B45: skipped late arrivals made each handout take quadratic time

- **Found by** an independent tester (a model) of the clients and bridges.
- **Symptom.** Behind 9,000 expired commands of one subject, each valid one took 2.8 s of CPU.
- **Cause.** The fix of U21 searched for the earliest candidate again after each one that did not qualify.
- **Fix.** The candidates are sorted once if the first does not qualify.
- **Test.** `TestSkippedLateArrivalsCostAboutLinearTime`.
- **Cost.** Each handout still assesses those entries until the consumer has passed them.
