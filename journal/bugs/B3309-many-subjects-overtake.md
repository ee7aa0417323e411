# B3309: a batch for many subjects overtook itself

**Found by.** An independent tester (a model) of a fleet under load and faults, on real daemons.

**Symptom.** Of 3,200 commands for 40 subjects at 150 kbit/s and 20% loss, 661 and 792 never ran, without any fault. They were reported as `overtaken`.

**Cause.** Only an arrival in the same subject restarted the 10 s, and the link was often busy with the others for longer.

**Fix.** The wait lasts 5 minutes, and a command of any subject that is not newer than the batch restarts it.

**Test.** `TestBatchThatTakesLongerThanTheTimeoutRunsWhole` fails without the fix. The tester's script and its control pass.

**Cost.** A command whose predecessor is lost is 5 minutes late instead of 10 s. [One wait for a signed predecessor](../signed-predecessors.md) has the options and the limits.
