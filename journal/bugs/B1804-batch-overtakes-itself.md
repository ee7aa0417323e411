# B1804: a batch of commands overtook itself

**Found by.** An independent tester (a model) of overload, on real daemons.

**Symptom.** Of 200 commands for one subject, connected 4G stations reported 24% as `overtaken`.

**Cause.** A relay gets a burst out of order, and names only the lower orders that it holds. On a slow link, the wait of 10 s also ended long before the batch had arrived.

**Fix.** A command waits for the predecessor that its author has signed, which needs no trust in any relay. While that is unknown, the wait counts from the last arrival of a lower command, or of one that was issued within 5 s.

**Test.** `TestNoPathLetsACommandOvertakeItsSignedPredecessor` and `TestBatchOfCommandsForOneSubjectRunsWhole` fail without the fix. `TestLaterCommandsDoNotExtendTheWaitForAPredecessorThatNeverComes` bounds the wait.

The tester's script passed twice. With a load average of 190 to 375 on 32 cores, it and its control also reported commands that had not run yet; in the four such runs whose counts were read, none was `overtaken`.

**Cost.** A command whose predecessor was never published, or is slow to arrive, is 10 s late. Gaps were not saved until [B2804](B2804-restart-or-outage-in-batch.md). [The rules of a link on every path](../side-paths.md) has the options.

[One wait for a signed predecessor](../signed-predecessors.md) has since replaced the rules for the end of this wait.
