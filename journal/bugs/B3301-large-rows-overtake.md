# B3301: a batch of large commands overtook itself

**Found by.** An independent tester (a model) of a fleet under load and faults, on real daemons.

**Symptom.** Of 200 commands of 4 KB at 150 kbit/s and 20% loss, 27 never ran, without any fault. They were reported as `overtaken`.

**Cause.** Only an unknown header was a gap. Headers arrive early and bodies in any sequence, so a complete row waited just 10 s for the lower bodies.

**Fix.** A predecessor that targets the station is missing until it is on disk, also after a restart.

**Test.** `TestCommandWaitsForTheBodyOfItsPredecessor` fails without the fix. The tester's script and its control pass.

**Cost.** A command whose predecessor is lost is 5 minutes late instead of 10 s. [One wait for a signed predecessor](../signed-predecessors.md) has the options and the limits.
