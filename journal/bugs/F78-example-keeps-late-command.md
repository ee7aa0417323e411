# F78: the example consumer skipped a setpoint that returned after a late command

- **Found by** an independent tester (a model) of the delivery fixes, on real processes. It is the remainder of [B77](B77-example-skips-returning-setpoint.md).
- **Symptom.** A late command reversed a setpoint, and the station lost its store. The recovery repeated the setpoint; `examples/consumer.py` did nothing and reported `applied`.
- **Cause.** Only another setpoint made the example and the manual apply a known ID again.
- **Fix.** A command with an earlier issue time does so too. A later command still does not.
- **Test.** `TestPythonConsumerExampleAppliesOnlyAReturningSetpointAgain`.
- **Cost.** The example stores the issue time of each subject's setpoint.
