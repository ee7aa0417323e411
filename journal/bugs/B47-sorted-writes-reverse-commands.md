# B47: sorting the writes of one subject reversed the commands of two

- **Found by** an independent tester (a model) of the clients and bridges.
- **Symptom.** "start-pump" ran before "open-valve", although they were issued and arrived in the other sequence.
- **Cause.** The fix of Y26 swapped a subject's writes across the command of another subject.
- **Fix.** The batch is ordered by the rule of the consumers: a command that moves ahead takes along the earlier commands that arrived before it.
- **Test.** `TestWritesKeepTheSequenceOfCommandsUnderRandomArrivals`. `TestWritesAreSortedOnlyWithinASubjectThatHasACommand` had expected this bug, and was corrected.
- **Cost.** Quadratic time in the commands of a batch that arrived newest first, with one comparison of integers for each pair.
