# B77: the documented way to act exactly once skips a setpoint that is current again

**Found by** an independent tester (a model) of the clients and connectors, on real processes.

**Symptom.** A station with `examples/consumer.py` moved from north (0%) to south (100%) and back. The example found the ID of north's setpoint, did nothing and reported `applied`.

**Cause.** The manual told consumers to skip every ID that they have applied. That was right until the daemon began to hand out a setpoint that becomes current again.

**Fix.** The manual and the example apply a known ID again if it is a setpoint, its `attempt` is above 1, and another setpoint of its subject has been applied since.
Comparing only with the subject's last order was the first idea. A broker that repeats a setpoint and the command after it would then undo that command.

**Test.** `TestPythonConsumerExampleAppliesOnlyAReturningSetpointAgain`.

**Cost.** Programs that follow the earlier advice need the same exception; the changelog says so.
