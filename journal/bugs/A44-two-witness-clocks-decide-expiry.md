# A44: a clock step at two witnesses made stations drop a valid setpoint for good

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Two witnesses stepped by 2 hours. 9 of 24 stations with right clocks ended the retries of a setpoint, were healthy, and never ran it after the clocks had been corrected.

## Two witnesses outvoted the device

- **Cause.** Only a start, an outage and an arrival sought a third clock. Any other round ended at two witnesses that agreed.
- **Fix.** The rule now depends on the samples, not on what began the round: while two witnesses alone outvote a set clock, the round asks a third, and only the orders that they judge otherwise wait.
  [A45](A45-samples-of-corrected-clocks.md) is the same rule for a third witness that answers later.
- **Test.** `TestTwoWitnessesOutvoteNoStationWhileAThirdAnswers` fails without the fix. On real processes, none of 24 stations misjudged the expiry after a step in either direction.
- **Cost.** A device whose clock is set and over 5 s wrong visits a third witness in each round. If that is down, the round lasts 10 to 20 s.
- **Remainder.** [E53](E53-unset-clock-keeps-stale-samples.md) extends the rule to a clock that is not set, and to witnesses that disagree.

## The skip was final

- **Cause.** An expiry by the clocks can be withdrawn, but nothing looked at a passed order again.
- **Fix.** A consumer keeps the setpoints that it passed as expired, until they are superseded, dismissed or a day past their expiry. It reopens one once three clocks agree and no known clock calls it expired.
  The first version accepted two, which caused [E44](E44-two-slow-clocks-revive-setpoint.md). A command stays skipped and reported, since an operator may have issued it again.
- **Tests.** `TestSetpointIsHandedOutOnceEveryClockWithdrawsItsExpiry` fails without the fix. `TestWithdrawnExpiryRevivesNoCommandAndNoSettledSetpoint` guards its limits.
- **Cost.** A rescan assesses those setpoints too. A reopened one comes as attempt 2.
- **Measured.** With this half alone, 2 of the 4 stations that had misjudged the expiry ran the setpoint. The other 2 still called it expired.
