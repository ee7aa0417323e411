# A failure that was being retried looked final

**Found** by an independent tester (a model), on real processes of 29166018. `coverage --wait --applied` exited with 1 within a second, and the setpoint was applied a few seconds later.

**Cause.** A receipt did not say whether another attempt was due.

**Fix.** The reason ends with `will be retried` while the order is open at the station. `--wait` still ends at the failure, since retries can go on without end, and the operator should learn of it at once.

**Test.** `TestReceiptTellsAFailureThatIsRetriedFromAFinalOne`.

**Cost.** Such a reason is cut to 103 bytes instead of 120.
