# A75: the upgrade reports a reversal although the setpoint's retry ran last (open)

- **Found by** an independent tester (a model) of the MQTT and delivery fixes, on real processes. It is a regression of [Q82](Q82-reversal-before-the-upgrade.md).
- **Symptom.** Under the second release, a setpoint failed, a command with an earlier issue time ran, and the setpoint's retry was applied. The upgraded station had `order_reversed`, and coverage showed `failed`.
- **Cause.** `inferReversals` takes the sequence of the log for that of the handouts, which does not hold for a retry.
- **Mitigation.** The report causes no action ([A76](A76-upgrade-deletes-retained-setpoint.md)), and can be dismissed.
- **Test.** `TestUpgradeReportsNoReversalIfTheRetryOfTheSetpointRanLast` is the expected failure.

## Why it stays open

Proof: the second release removed the failure and the attempts of an entry once it was applied, and counted only final failures. So a state with both entries applied follows from two histories.
In one the retry ran last, and nothing is due. In the other the setpoint succeeded at once and the command undid it, which must be reported.
The inference stays, since without it the second history is a silent false `applied`.
