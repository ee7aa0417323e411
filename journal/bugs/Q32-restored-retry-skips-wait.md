# Q32: the retry of a restored setpoint did not wait for the backlog

**Found by** an independent tester (a model) of the consumer fixes.

**How it showed.** A backup was taken while "open" failed. After the restore, its retry undid the command "close".

**Cause.** The wait of B23 began when an entry was queued, and a retry is in no queue.

**Fix.** It begins when an entry is selected.

**Test.** `TestRetryOfRecoveredSetpointWaitsForBacklog`.

**Cost.** As for B23.
