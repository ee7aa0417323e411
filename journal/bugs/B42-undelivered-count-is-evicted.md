# B42: with over 64 failures, a command that reached nobody ended the retries of its setpoint

- **Found by** an independent tester (a model) of the clients and bridges.
- **Symptom.** After 20 s without a subscriber, 70 setpoints arrived, but not that of the subject that also had a command.
- **Cause.** The fix of Q22 stored its count with the reason of a failure, of which a consumer keeps 64.
- **Fix.** The results hold it: a count while an order is retried, and a set afterwards. Older states are converted. On real processes, all 71 setpoints now arrive.
- **Test.** `TestUndeliveredCommandEndsNoRetryBeyondTheReportLimit` and `TestUndeliveredCountOfAnOlderStateIsKept`.
- **Cost.** Two more fields in a consumer's state.
