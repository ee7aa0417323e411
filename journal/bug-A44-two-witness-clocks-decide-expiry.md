# A44: a clock step at two witnesses made stations drop a valid setpoint for good

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Two witnesses stepped by 2 hours. 9 of 24 stations with right clocks ended the retries of a setpoint, were healthy, and never ran it after the clocks had been corrected.

## The skip was final

- **Cause.** An expiry by the clocks can be withdrawn, but nothing looked at a passed order again.
- **Fix.** A consumer keeps the setpoints that it passed as expired, until they are superseded, dismissed or a day past their expiry. It reopens one once a majority calls it valid and no known clock calls it expired.
  A mere majority would let two slow witnesses revive a setpoint that has expired. A command stays skipped and reported, since an operator may have issued it again.
- **Tests.** `TestSetpointIsHandedOutOnceEveryClockWithdrawsItsExpiry` fails without the fix. `TestWithdrawnExpiryRevivesNoCommandAndNoSettledSetpoint` guards its limits.
- **Cost.** A rescan assesses those setpoints too. A reopened one comes as attempt 2.
