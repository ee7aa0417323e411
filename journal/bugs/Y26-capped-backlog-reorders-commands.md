# Y26: under a disk cap, the backlog of a failed disk ran its commands out of sequence

**Found by** an independent tester (a model) of the transport fixes.

**How it showed.** A station with `max_mib = 4` and a full disk caught up on 40 commands of one subject. Once the disk had room, the handler ran step 29 or 12, and then 0, 1, 2, in 3 of 4 runs.

**Cause.** The backlog was written in arrival order. Under a cap it becomes visible one part at a time, and a consumer waits for no unwritten order.

**Fix.** `TakeWrites` sorts the orders of each subject that has a one-shot command, within the indexes that they occupy in the batch. A sort of the whole batch would also move the commands of other subjects, which run in the log's sequence,
and would put current setpoints behind superseded ones on a disk with little room. The tester's script then passed in 4 of 4 runs on real processes.

[B47](B47-sorted-writes-reverse-commands.md) added the rule for the commands of other subjects.

**Wrong guess.** The first version broke a tie of issue times by the order ID, as supersession does. Consumers break it by the log's sequence, so the sort is stable instead.

**Cost.** One sort for each batch. By reading, commands that were evicted from a backlog above 12 MiB return by catch-up, and can still run late. That is the known issue U12.

**Tests.** `TestBacklogOfAFailedDiskRunsCommandsInSequenceUnderADiskCap`, which failed in 3 of 3 runs without the fix, and `TestWritesAreSortedOnlyWithinASubjectThatHasACommand`.
