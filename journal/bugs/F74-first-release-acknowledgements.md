# F74: the upgrade from the first release reported acknowledged setpoints as skipped (partly open)

- **Found by** an independent tester (a model) of the delivery fixes, on real processes. It is a regression of [B80](B80-omitted-start-at-end.md).
- **Symptom.** A consumer had applied one setpoint, and acknowledged two without a result. After the upgrade both raised `command_skipped`.
- **Cause.** The first release stored no such acknowledgement, and the upgrade reports what a consumer has passed without a result.
- **Fix.** It reports none if the consumer was opened only once, since its filters then never changed. A consumer that never reported `applied` was not affected.
- **Test.** `TestUpgradeReportsNoAcknowledgementThatTheFirstReleaseDidNotStore`, which has the expected failure, listed under Q73.
- **Cost.** Coverage still shows those setpoints as `skipped`.

## Why it stays open

Proof: a state of the first release has the position 2, the applied entry 1, and two openings. In one history entry 2 was acknowledged without a result.
In the other, the filter of the first opening excluded it, and the actuator lacks it. The state is the same, and silence would hide the second.
