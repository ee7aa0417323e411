# The examples ignored a restated setpoint after the daemon had lowered a fence

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A fast clock dated a fence a day ahead. After its correction and a change of groups, the examples skipped the setpoint in force, and one reported it as applied.

**Cause.** They required a later fence for a lower rank, but the correction of a clock lowers the fence.

**Fix.** They require another fence, and the daemon's check refuses a message of an earlier one. The comment of `Delivery.Fence` still had the old rule, and is corrected.

**Test.** `TestPythonConsumerExampleAppliesOnlyAReturningSetpointAgain` ends with a lowered fence.

**Cost.** None.
