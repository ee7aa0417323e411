# U7: `current` was silent about a retention gap

**Found by.** An independent tester (a model) of the recovery fixes.

**Symptom.** A station that had missed a setpoint of 35 days ago printed the earlier one, or none, without a remark.

**Cause.** The command checked only `synchronized`.

**Fix.** It names the gap too. Failing instead was rejected: the gap of a station that joins an old network never ends. The setpoint itself stays out of reach (K9), because peers refuse orders from before the window; no change of that was attempted.

**Test.** `TestCurrentNamesARetentionGap`, and the expected failure `TestWipedStationRegainsASetpointFromBeforeTheWindow`.

**Cost and limits.** A client of the API must read `gap_until` from the status.
