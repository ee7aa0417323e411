# E50: a reopened setpoint's `attempt` fell

- **Found by** an independent tester (a model) of the ordering and reopening fixes.
- **Symptom.** A failing setpoint had the attempts 1, 2, 3, 4, 2, 3 around a corrected clock.
- **Cause.** Passing an entry discards its count, and a reopening started at 2.
- **Fix.** The count is saved while the skip can be withdrawn: for an expiry, or for a successor that may be refused. A change of groups or a pin still starts at 2, as documented.
- **Test.** `TestAttemptRisesWhenALapsedSetpointIsReopened`.
- **Cost.** A few bytes of state for each such setpoint.
