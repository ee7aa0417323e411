# T81: a restarted bridge did not repeat a setpoint that the broker had lost

- **Found by** reading, during the fix of B71.
- **Symptom.** Without `--retain`, the broker lost a setpoint and its marker, and the bridge restarted too. The subscriber never got the setpoint, and the station was healthy.
- **Cause.** A missing marker counted only for a subject in the memory of the process.
- **Fix.** The bridge acknowledges a setpoint with a `marker`. The peer saves the first such entry, and lists the acknowledged setpoints from there on as `marked`. For those, a missing marker counts if the broker returns a probe.
- **Option rejected, by reasoning.** If every missing marker counted, the upgrade would repeat every setpoint, and a lagging station would revert another's (T43).
- **Tests.** `TestRestartedBridgeRepeatsASetpointOnlyIfTheBrokerHasLostIt`. `TestRestartAfterAnUpgradeRepeatsNoSetpoint` guards against the rejected option.
- **Cost.** One number in the consumer's state. A change of `--client-id` or `--topic-prefix` repeats the current setpoints once. A setpoint that an earlier release has forwarded is part of K17.
