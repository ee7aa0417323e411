# E44: two slow clocks revived a setpoint that had rightly expired

- **Found by** an independent tester (a model) of the delivery fixes. It was a regression of the fix of A44.
- **Symptom.** A station had skipped an expired setpoint. It and one witness rebooted 10 minutes slow, without the other witnesses, and the handler got the setpoint.
- **Cause.** Reopening required only that no known clock objected, and a restart forgets the clocks that do. The wrong guess was that a clock which stops at a power cut never resumes before an earlier skip; it can also be set wrong.
- **Fix.** Reopening takes three clocks that agree. So that a correction can reach that number, the round after one that went against the device's clock seeks three.
- **Tests.** `TestOnlyThreeClocksWithdrawAnExpiry`, which fails without either part, and `TestSetpointIsHandedOutOnceEveryClockWithdrawsItsExpiry`.
- **Cost.** A station that has the time of fewer than three set clocks reopens nothing. Its skip stays reported.
