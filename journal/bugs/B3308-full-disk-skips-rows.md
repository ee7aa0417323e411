# B3308: a full disk skipped rows

**Found by.** An independent tester (a model) of a fleet under load and faults, on real daemons.

**Symptom.** With a disk that was full for 25 s in a batch of 120 commands, 26 to 47 never ran at each station. They were reported as `overtaken`.

**Cause.** The lower rows had arrived, so there was no gap, but they could not be appended. The journal's reserve still permitted the handout of a higher row after 10 s.

**Fix.** A predecessor that targets the station is missing until its write has succeeded.

**Test.** `TestCommandWaitsForAPredecessorThatCannotBeWritten` fails without the fix. The tester's script and its control pass.

**Cost.** A command whose predecessor is lost is 5 minutes late instead of 10 s. [One wait for a signed predecessor](../signed-predecessors.md) has the options and the limits.
