# F15: no problem covered a setpoint that expired unapplied

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** The actuator stayed at the superseded order, without an alert.
- **Cause.** Only skipped commands were reported.
- **Fix.** A current setpoint that expired or was pruned raises `command_skipped`, which the existing alert covers, until it is superseded or dismissed, or for
  24 hours.
- **Test.** `TestSkippedSetpointIsProblemWhileItIsCurrent`. It fails at f9d45ab.
- **Cost.** A new station also reports the setpoints that expired in the day before its start.
